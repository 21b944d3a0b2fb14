# B12: the 65th announcement let announced blocks return

**How it showed.** In the core alone. A sequencer announced that it had dropped A1 and A2, of which Belay had seen A1. After 64 more announcements, replicas that showed A2 brought A1 back.

**Cause.** The core keeps 64 announcements for a chain, and forgot all about the oldest.

**Cure.** When one is dropped, the gone blocks that it names are marked with its last height, and do not return without a block above that. So it lasts as long as they are remembered.
To drop first an announcement that caused no notice was tried, and fails once all 64 have caused one.

**Tests.** `TestAnAnnouncedRollbackIsNotUndoneByLaterAnnouncements` and `TestAnAnnouncedRollbackOutlastsAnyNumberOfOthers`.

**Cost.** One lookup for each new header, and an optional field in a checkpoint's block, `Announced`. An announcement none of whose blocks has been seen is still forgotten. No notice has named those,
so if they come they are followed, and rolled back in the ordinary way.
