# After a restore, the finalized one of two posted rivals could be voided

**Who found it.** A model that tested the operator's tools at 87178bba, on real processes, 3 times in 3. It found the second way by reading.

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| A posted block was voided after the backup, and its rival was finalized. The restore skipped that chain, and the status asked which had fallen. A void of the finalized one succeeded, though every index knew. | The indexes were asked only up to the height that they could give back at once. Where there are rivals, that is just below them. | They are asked wherever the core's own rule says that a block may have been final. | `TestRestore_TheRivalThatAnIndexShowsAsFinalizedIsNeverVoided` |
| In a story, a chain had left a finalized block. `belay restore` offered to void it, though the index beside it showed its finality. | That question asked no index. | It refuses if its own machine's index has the block's mark. | `TestRestore_ItsOwnQuestionVoidsNoBlockThatTheIndexShowsAsFinalized` |

Both tests failed before.

**Cost.** The void of the rival that did fall now needs every voter's answer too.

**What is left.** A restore cannot ask the other voters' indexes, as they are stopped. It warns that the block may have been finalized. `belay chains add` asks no index either.
