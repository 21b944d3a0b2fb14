# One chain's long receipts starved the other chains' reads

**How it showed.** By reading, and then by two tests, each of which fails without its cure. Both break *isolation*.

| Cause | Cure | Test |
|---|---|---|
| Bulk workers take jobs in order, and a receipt is one job however long it is. Each of another block's hundreds of short jobs waited for a long one. One lying node was enough. | A job of over 512 KiB leaves the workers alone, and waits only for jobs of about its own size. | `TestLongReceiptsKeepNoOtherChainFromTheWorkers` |
| Each node may take half of the memory that is left. Seven nodes of one chain left another chain 2 MB of 512. | A chain's nodes and agent are a group, which leaves a quarter free. Another chain then gets 64 MB or more. | `TestOneChainsNodesLeaveMemoryForOtherChains` |

A plain limit for each chain was not built: its lying nodes would use that up, and starve its honest ones.

**Cost.** A block of long receipts is hashed on half of the cores. Beside a node that holds all that it may, a second node of that chain gets a sixth of the memory, and not a quarter.
