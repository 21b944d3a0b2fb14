# A20, the validator's part: a cursor from a lost history

**How it showed.** Every disk went back, and notices were numbered again from there. A running sequencer's cursor was ahead. It got no error, and no notice until the numbers had passed it.

**The cause.** A cursor above the latest notice was refused only after a restore.

**The cure.** The snapshot is confirmed, so such a cursor is always from a lost history, and gets -32010. No subscription lasts from one history into another, since [its validator starts afresh](a19-readers-ahead.md).

**Tests.** The stories `TestNotice_ASequencerIsToldOfARebuildAfterEveryDiskWentBack`, `TestNotice_AChainIsToldToRebuildAfterEveryVoterCameBackOnAnOldDisk` and `TestNotice_ACursorThatIsAheadAfterEveryDiskWentBackGetsAnError`.

**Cost.** None.

A subscriber may return only when the new notices have reached its number: see [A20-bare-cursor](a20-bare-cursor.md).
