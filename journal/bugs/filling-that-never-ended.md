# The archive, or a disk, was never filled

**Found by** a model that was testing replication and storage.

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| The archive stopped once the index had filled its file system. | The index left room to assemble an object only when it was over its budget. | With an archive it always does. | `TestAnIndexThatFillsItsFileSystemLeavesTheArchiverRoom` |
| A missing object was never written, if the store denied access to what it lacked. A model that was trying other systems' bugs found this one. | The archiver read the object first, and gave up at any error but its absence. | It writes unless that reading succeeds. | `TestAMissingObjectIsWrittenThoughTheStoreDeniesAccessToIt` |
| An old disk never became ready beside a dead chain. | All of the chain's bytes were held against the bound for segments that are not final. | Only those segments are. | `TestADeadChainsLastSegmentIsTakenAfterTheOthers` |
| The status never said `done` of a retired chain that had expired. | The walk ended only on a block that it had fetched. | It also ends at an expired one that nobody has. | `TestTheFillingOfAnExpiredChainEndsThoughNobodyHasABlock` |

**Cost.** With an archive, a file system that is smaller than the budget holds up to 1 GiB less of the index.
