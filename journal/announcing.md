# Announcing a rewind, and abandoning a dead chain

[The rule for several nodes](nodes.md) makes Belay wait in two places: for a rival block before it believes a rollback, and for a
dead chain to return. Each wait has a way out. This entry measures what they are worth.

All runs are at 15d3f0b, each on one virtual machine of 8 cores that also ran the simulator, with 12 chains and three nodes a chain.
Every run was valid, with no violation. The load is a quarter of peak or less, and the machines' speeds differ by up to a factor of two.

## Announcing

A sequencer knows of its rewind first. With its key it can say so, and that is proof at once: it could have rolled the block back
anyway, so no new trust is needed. [`announcing.yaml`](../workloads/announcing.yaml) has 14 rollbacks. Some fall between blocks, some
while their consumers are being digested, and some 80 ms before the next blocks are sealed. Chains rebuild after 100 ms.

| | Cascade p50, max | Notices for one rollback, at most | Blocks built on doomed messages | Blocks undone | Messages kept a second |
|---|---|---|---|---|---|
| Announced | 15 ms, 23 ms | 1 | 0 | 433 | 8,016 |
| | 13 ms, 17 ms | 1 | 0 | 433 | 7,986 |
| Not announced | 1,276 ms, 1,496 ms | 4 | 63 | 508 | 7,819 |
| | 1,307 ms, 1,432 ms | 3 | 63 | 510 | 7,806 |

Three earlier runs, at 48fdea1, gave worst cascades of 21 and 49 ms announced (the latter in 9 notices), and 1,534 ms not.

**The wrong guess** was that not announcing would cost about 180 ms: 100 for the rebuild, 30 for a replica and 50 for the rival to
last. That is right for a rollback between blocks. But in those 180 ms the old branch still stands on the replicas, so other chains
seal blocks on it. Those blocks arrive around the notice, and each needs a refutation, which waits a second for trailing nodes.
So the window costs little, and what is built during it costs seven times as much.

## Waiting against abandoning

When a chain dies, its unposted blocks are in doubt, and within seconds so is every block that depends on them. In
[`dead-chain.yaml`](../workloads/dead-chain.yaml) the smallest of 12 chains dies with all its nodes, 15 s after its last batch.
4,000 messages a second are offered. Each run is 60 s longer than the outage, and abandoning is after 3 s of silence. One run each.

| Dead for | | Messages kept, of those offered | Blocks undone | Checks that waited at most 1 s | The others' new messages valid again |
|---|---|---|---|---|---|
| 10 s | wait | 93.9% | 0 | 96.7% | when the chain returns |
| | abandon | 93.5% | 93 | 100% | 0.5 s after the notice |
| 60 s | wait | 55.9% | 0 | 56.4% | when the chain returns |
| | abandon | 95.2% | 94 | 100% | 0.6 s after the notice |
| 10 minutes | wait | 12.5% | 0 | 10.2% | when the chain returns |
| | abandon | 97.0% | 93 | 100% | 0.6 s after the notice |

Abandoning has a fixed price: whatever depends on the blocks that the chain had not posted. Here that is half a batch interval of
every chain, and it can be a whole one. Waiting costs nearly all messages for as long as it lasts. The two break even at about 10 s.

**`abandon_after` is still off by default.** The table counts an undone message and a delayed one alike, and users do not: an undone
block takes back transfers that they had seen succeed. A network that posts every ten minutes, and not every 30 s, would undo twenty
times as much. An operator who knows the batch interval can set it to a few times that.

While it waited for ten minutes, the busiest validator used 1.4 cores against 0.7, since nearly every check was held and asked again.
