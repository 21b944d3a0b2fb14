# A-ignored-batch: a restore counted a batch that had been ignored

**How it showed.** `TestARestoredClusterFinalizesWhatWasFinalized` draws new histories at each run, and failed in one of about ten.
Just after a restore the core took a block for posted, and the model did not. So a restored cluster could have finalized a block in the place of one that was final before.

**The cause.** While a block may be reprieved, the core keeps the batch that posted the finalized head, and cuts it down to what is above that head.
If that batch had been dropped already, it did the same to the next. That one may have been ignored, for beginning with a block that was final. Cut down, it began on the settled head.

**The cure.** Such a batch is dropped, as it is when no block may be reprieved. It costs nothing, and changes no format.

**The test** is the script `restores/ignored-batch-stays-ignored`.

## What a separate model's review found

The cure dropped too much. Once a chain has 8,192 hashes that settle nothing, one note stands for a run of its ignored batches. That note was dropped if the run began with such a batch, though a later one in it might have the block to be reprieved.
A restored cluster would not have read that batch again, and could have shown a lower finalized head than another restore. Such a note is never cut down, so it is now kept.
The test is `TestAReprievedBlocksBatchIsReadAgainThoughItWasShedWithAnIgnoredOne`.
