# After a restore, a void undid a finalized block that its node had yet to catch up with

**Who found it.** A model that tested the operator's tools at 87178bba, on real processes, 2 times in 2.

**How it showed.** A block was finalized after the backup, and every agreed log was lost. Its chain's node then restarted behind, with the backup's finalized head, and without that block.
A void of it was accepted before the confirmation. The node caught up, and the chain's finalized head stayed at 98, where it had been 103.

**Cause.** Nodes that had the saved finalized head, and lacked a block, were taken to prove that it was not final. That holds only for what the saved log has finalized. With no number for the block, no index was asked either.

**Cure.** That branch is deleted, so the void gets retry, as the manual already said. It was considered to have each voter search its index for the hash. That reads up to a week of records, and proves nothing once the indexes are lost.

**Cost.** A block that neither the saved log nor any node has can be voided only after the confirmation, once its batch has been read. With no node to serve it, it cannot rise meanwhile.

**Test.** `TestRestore_NoBlockIsVoidedBecauseANodeThatIsBehindLacksIt`, which failed before.
