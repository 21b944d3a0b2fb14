# A new disk said `done` before it had the blocks that were not final

**Who found it.** A model that tested the operator's tools saw the early `done`. Another showed the loss on real processes, 2 times in 2.

**How it showed.** Finality trailed by 1,200 blocks, and little history was final. Each of three voters got an empty disk as soon as the last was ready and `done`. That took 1 to 4 s each, with as little as a sixth of the pages.
The chain then died, or its node had dropped those receipts. The blocks were finalized, as they were [entrusted](a-voter-left-with-blocks-that-were-not-yet-final.md), and got retry. With 450 blocks nothing was lost.

**Cause.** `done` went by final blocks. The others come by the digester's refill, eight at a time.

**Cure.** Until a validator that has started takes its share of the work, a chain is not `done` while the index lacks one of its entrusted blocks. The same changes then took 4 to 5 s each, and lost nothing, 2 times in 2.

**What is left.** That wait ends after 90 s, as nobody may have those blocks. A disk that needs longer for them, and has all its final history by then, still says `done` early. That was not run. Readiness does not wait for them.

**Test.** `TestMember_ADiskIsNotDoneWithoutTheBlocksThatAreNotYetFinal`, which failed before.
