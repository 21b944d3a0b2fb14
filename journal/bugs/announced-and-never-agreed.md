# The consumers of an announced block that was never agreed took 4 s to fall

**How it showed.** At half the target, two of four announced rollbacks, 200 ms after their block was published, took 4.4 s to their first notice.
The announcement was applied within 15 ms, and made no notice.

**The cause.** The block had yet to be agreed, so the announcement only kept it out. Blocks of the same timestamp had consumed from it, and had declared that.
But a declared link invalidated its block only once a notice had undone the source, and none ever did. So each consumer needed a refutation, which waits for the source's second new block.
The notice then called the consumer's message invalid, and so blamed the wrong chain.

It needs no load. Replicas that trail by 300 ms show it every time:

```yaml
name: unagreed
seed: 7
duration: 40s
network: {chains: 4, block_time: 2s, nodes: {per_chain: 3, settlement: 3, lag: 300ms}, announce_rewinds: true}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 24s}
cluster: {voters: 3, entry_points: 1}
traffic: {messages_per_second: 100, same_timestamp_share: 0.3}
checks: {per_second: 100}
events:
  - {at: 6.2s, do: rollback, chain: 0, depth: 1}
  - {at: 14.2s, do: rollback, chain: 1, depth: 1}
  - {at: 22.2s, do: rollback, chain: 2, depth: 1}
  - {at: 28.2s, do: rollback, chain: 3, depth: 2}
```

**The cure.** By rules 4, an `unsent` announcement marks the declared links to its first and last block, if no notice is to undo those. A block with such a link is invalid as soon as it is live, unless the source has come back.
That is sound because the link was recorded before the announcement, so the consumer cannot have drawn on a rival. `TestAnnouncement_AConsumerFallsAtOnceWithADeclaredBlockThatWasNeverAgreed` shows it, and the core's model draws such consumers.

One run each, side by side on busy cores. Both were valid, with no violation. What is left is the replicas' lag in showing the consumers.

| | Before | After |
|---|---|---|
| The three shallow cascades, ms | 4,162; 4,224; 4,187 | 154; 157; 161 |
| Blocks undone by each | 10 | 4 |
| Notices for each | 1 | 3, one as each consumer was agreed |
| Check p99, ms | 2,537 | 27 |

| Not chosen | Why |
|---|---|
| A notice for the announced block itself, so that `nextNotice` applies | It would often name no chain, and any made-up block would make one. |
| Holding the announcement until its block is agreed | The nodes may never show that block again. |
| Marking links that are declared after the announcement | The chain may have gone back to the block by then, unseen. |

**Still slow.** A refutation is needed if the consumer declares nothing, gives no `nextNotice`, or declares after the announcement. So it is if the announcement does not say `unsent`, or if the source lies between its first and last block.

**Testing.** The core's model agreed in 28,000 histories, in which about one in 45 has such a fall. The simulation's fixed seeds passed, and so did 530 new ones. It does not count this path, so it may seldom take it.
An earlier run of those fixed seeds, with 7% of a core for each, had five that reached the limit of five minutes. So did one new seed. All passed on quieter cores.
