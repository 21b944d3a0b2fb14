# A reader kept blocks out of the archive, and so stopped finality

**Who found it.** A model that tested the operator's tools at 87178bba, on real processes, 2 times in 3.

**How it showed.** Every voter's disk was low, the archive worked, and a reader had room. No chain's finalized head moved, and the status said to mend the archive.

**Cause.** [An earlier cure](last-copies-left-with-a-member.md) let no reader's disk count for finality. The archiver still left out any block that a peer's disk had, a reader's too.

**Cure.** It asks only voters.

**Cost.** A reader whose own disk is low asks the voters, as before. Blocks that only readers have now cost an object each.

**Test.** `TestArchive_AReadersDiskKeepsNoBlockOutOfTheArchive`, which failed before.
