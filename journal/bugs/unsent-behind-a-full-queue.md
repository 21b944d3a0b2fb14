# An unsent announcement was refused while 64 others waited

**Who found it.** A model that was reviewing the late notices.

**How it showed.** With silent rollup nodes, a chain's announcements piled up. Saying `unsent`, which is the remedy, was then refused too.

**The cause.** It took a place in the queue before it fell.

**The cure.** Under rules 3, one that falls whole and at once needs no place.

**Tests.** `TestAnUnsentAnnouncementIsTakenThoughTheQueueIsFull`.

**Cost.** None.
