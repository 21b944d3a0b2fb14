# A starved cluster told a chain of its fall after 29 s

**Found** once, by a model that was timing `one-slow-link-at-peak.yaml` on a busy host. Chain 0 was told late, and `belay_block` called its fallen block live, at level `none`. The records were lost.

**Reproduced** with that workload at 46,000 messages a second, and all three validators on one core. Ten busy loops joined them there 3 s before a rollback.
The source's notice took 1.8 s. Its consumers were told over six notices, the smaller chains first. Chain 1 was told after 12.6 s, and chain 0 after 30.1 s, with the same two violations as before. With six loops it took 9.997 s.

**Cause.** A consumer is known only by its receipts, and chain 0 has the largest blocks. Nothing in the run points at the slow link. No check was answered wrongly: "live, with no level" is the late notice, as `belay_block` shows it.

**Tries that did not show it.** With the validators merely full, cascades took under 2 s. When they were starved long before the rollback, nothing became cross-unsafe, so no chain consumed the blocks that fell.

**Still open,** as `unread-consumer`. A block that is not read cannot be felled without a guess, so only speed would help. `TestCascade_AConsumerFallsInTimeThoughItIsSlowToBeRead` shows it with receipts that are held back.

**A lead.** On half a core, with one voter killed early, chain 0's second block took over a minute to be read, and no chain's cross-unsafe head passed it meanwhile. By reading, a large fetch stops counting against the limit after 2 s,
so a starved validator takes on ever more at once. That may be the collapse at ten times peak.
