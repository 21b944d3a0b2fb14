# A-paused-reader: a confirmation passed over the one reader that knew of a lost chain

**How it showed.** A model that tested the operator's tools found it. Every voter's machine was lost, so only a reader had the note of a chain that was added after the backup.
It was paused during `belay chains confirm`, which succeeded. A finalized consumer of that chain became invalid for ever.

**Cause.** The confirmation waited for every voter's word, but took a silent reader for one that knew nothing.

**Cure.** It waits for every member of the restored cluster: the voters, and the readers that have joined since the restore.

**Test.** `TestRestore_AConfirmationWaitsForAReaderThatIsPaused`. `TestAConfirmationNeedsTheWordOfEveryMember` replaces `…EveryVoter`, and now demands the reader's word too.

**Cost.** A reader that joins and then dies holds up `chains confirm` and `chains add` until it is started or revoked. One that has not joined is unknown, so the operator must still start every validator first.
