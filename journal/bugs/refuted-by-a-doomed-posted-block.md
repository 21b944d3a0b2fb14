# A posted block that was itself invalid refuted the consumers of its replacement

**Who found it.** Models that were testing the core, and checking a record of clients' requests.

**How it showed.** B posted a block that was forged, or whose source had just rolled back, and replaced it at once. B was sent back to the doomed block, and a sound consumer of the replacement fell for ever.

**The cause.** Any posted block could refute a message or send its chain back. Checks asked only that it be cross-unsafe.

**The cure.** A posted block outranks its rival only once it is cross-unsafe and all that it rests on stands. Checks, refutations and the sending back share that test.

The first version hung when two chains had each left a posted block that named the other's: neither could prove sound. In that tie the batches count, as before, and the first to be judged falls. It now does so [only if the new branch lacks its log too](a-tie-undid-a-sound-block.md#reading-the-new-branch).

**It came back.** A model that was testing the gate stopped the source's sequencer's node just after its rewind. Once that node was unheard, its replicas were proof again. Its last reply now counts however old it is, until the replicas build on the block.

**Tests.** `TestAPostedBlockIsNoProofWhileItsSourcesSequencerWasLastSeenBelowIt`, `TestAPostedBlockIsProofAgainstItsRivalOnlyIfItIsSound`, `TestBatch_BatchesThatNeedEachOtherOrWhatTheyDisplaceStopNoChain`.

**Cost.** A sending back waits for the posted block's receipts, and for the next block of each unposted source. So does a refutation, if a source's sequencer's node came down and then died.
