# A late batch undid the whole of a rebuilt branch

**Who found it.** The author of the rebuild's record, by reading. Every release with an agent had it.

**How it showed.** A batch of the old branch landed after the sequencer had gone on. op-node derived the invalid block again, and dropped every sound block since. That took a batch slower than `obey.batch_wait`. Or it took a restart of op-batcher, whose only witness was an agent that died before it had recorded that.

**The cause.** The rebuild took a wait for proof that no batch could come.

| Option | Result |
|---|---|
| A lease, so that only one agent looks at the batcher | Not built. It misses the slow batch, and a former holder's late stop still hides a restart. |
| Record each stop before it is made | Not built. op-batcher shows that it runs only by being stopped, so each look would need two records. It too misses the slow batch. |
| Read the batcher's pending nonce | Not built. One node's pool does not show every transaction that may land. |
| **Build nothing on the replacement until that is posted** | Both cases pass. |

**The cure.** Settlement orders the two batches, and op-node drops the later. The sequencer is started, as a batcher with several URLs reads only from an active one, but its agent refuses its calls to build. If the old batch wins, only the replacement goes, and that has no transaction which the old block lacks.

**The cost.** The chain stands still for one more `batcher.hold`, and for a batch to land and be derived. On Ethereum that should be about a minute; no real batcher was run. A batcher that an operator had stopped now holds the chain up, until it is started or the wait is waived. `obey.batch_wait` now guards only the replacement, so a chain may shorten it to win that time back.

**Tests.** `TestABatchThatOutlastsTheWaitUndoesNoSoundBlock`, `TestARestartOfTheBatcherThatNoAgentRecordsUndoesNoSoundBlock`, and on real processes `TestABatchThatLandsAfterTheSequencersStartUndoesNoSoundBlock`.
