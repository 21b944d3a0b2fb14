# A node that was briefly behind bore out an abandon that had ended

**How it showed.** A model that tested the operator's tools took a backup in which an abandon had rolled A1 back. A1 then returned, and B1 consumed it. After the restore and the readmit, A's nodes stood at A1's parent for 3 s. B1 became invalid for ever.

**Cause.** Nodes that stand just where a rollback left their chain may only have restarted, so they prove that a log is gone only once they have stayed there for 8 s. That rule left out the blocks that an abandon had rolled back.

**Cure.** `Chain.RewoundTo` counts those too. It is only a query, so the core's records and its model are unchanged.

**Test.** `TestRestore_ANodeThatIsBrieflyBehindAfterARestoreDoesNotBearOutAnEndedAbandon`.

**Cost.** If a readmitted chain has really lost those blocks and builds nothing, a late consumer of them may take 8 s to fall. Nodes that stay at that very block for 8 s are still believed, as in the known issue B9: their replies are those of such a chain.
