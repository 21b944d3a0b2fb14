# The status advised abandoning a derived chain

**Found by** a model that was [trying to break the wait for a disk](../breaking-saved-logs-and-keys.md), by reading and then with a real validator.

**How it showed.** No disk took a derived chain's block, the validator restarted, and the chain's nodes were gone. The status said `awaits-disk`, and advised an abandon. That was refused. A retirement was accepted, and the block and its consumer were then finalized.

**Cause.** The advice was the same for every chain, and a derived one cannot be abandoned.

**Cure.** The advice gives the command that the chain allows, and says that it gives the logs up.

**Test.** `TestTheWayOutOfAWaitForLostLogsIsOneThatItsChainAllows`.
