# A draft declared a block that lacked one of its messages

**Who found it.** A model that was testing the clients.

**How it showed.** A draft had a log of a rebuilt block, and then a reappeared log with the old block's hash. Its declaration made the sealed block invalid, though both messages were valid.

**The cause.** The draft kept the last hash at the greatest height.

**The cure.** It declares no link to a chain if it was given two hashes at that height, or a message with none.

**Tests.** `TestDeclarationOfADraftWithAReappearedLogInvalidatesNothing`, `TestADraftDeclaresOnlyABlockThatHasAllItsHighestMessages`, and `sequencer.test.ts`.

**Cost.** Such a block falls with that source only once its receipts are read.
