# After a restore, only one voter had the backup's undone blocks

**Found by** a model that was testing the record of transfers.

**How it showed.** After a rollback, a backup, the loss of all disks and a restore, the restored voter listed all 64 undone transactions. The other three validators listed 24, and called five blocks unavailable. When that voter lost its disk too, no validator had them.

**Cause.** The record followed only the notices since their numbers last leapt. A restore makes them leap, so nobody wanted the blocks of the saved notices. The story of [the earlier cure](undone-hashes-lost.md) had one validator, and its claim that the others copy the blocks was untested.

**Cure.** The record follows the former notices too.

**Test.** `TestTransfer_PeersCopyTheUndoneTransactionsOfARestore`.

**Cost.** A block of a former notice that nobody has is now asked of the peers and the nodes, as that of any other notice is.
