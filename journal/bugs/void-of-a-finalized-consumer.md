# After a restore, a void undid a block that every index showed as finalized

**Who found it.** A model that tested the operator's tools at 62735a4c, on real processes.

**How it showed.** A log and its consumer were finalized after the backup, and the agreed log was lost. A void of the consumer was accepted before the confirmation. So it was afterwards, while the consumer waited for its dead source. Its chain's finalized head went back.

**Cause.** [The earlier cure](void-at-a-new-disk.md) asked the indexes only about a block that the log had, that was unread, and that an index could give back at once. It mixed up "was finalized" with "can be finalized again now".

**Cure.** Until its chain has caught up, a void asks every voter whether its index has marked the block, or one above it, as final. The block's number comes from the core, or else from the chain's nodes.
Only a block whose batch is known not to be final needs no question.

**Cost.** More voids after a restore get retry while a voter is down, those of derived chains among them. A finalized block whose sources nobody has waits, and no void ends that wait.

**That cure asked only the indexes.** A second model emptied every data folder, and the void was accepted again before the confirmation, 2 times in 2. So until then it is also refused if the chain's nodes show the block as finalized.
A node may have no such tag, so their silence refuses nothing, and costs such a void up to 2 s. The test is `TestRestore_NoBlockThatItsNodesShowAsFinalizedIsVoidedBeforeTheConfirmation`.

**What is left.** An index that is lost, or is a drill's, shows nothing. A block that neither the saved log nor any node has [gets retry](void-while-the-node-is-behind.md).

**Test.** `TestRestore_AConsumerThatAnIndexShowsAsFinalizedIsNeverVoided`.
