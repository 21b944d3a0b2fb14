# C-slow-settlement: a conflict waits for settlement's next block (open)

**How it shows.** A batch differs from the published blocks, the chain ignores it, and settlement's next block is over 7 s away. The notice is late.

**The two worlds.** The batch stands, and a notice is due. Or settlement dropped it, and its nodes froze just before. A notice must be true of one moment after every block that it names, so it is false if any came after that.

**Checked,** by a separate model's review.

- It holds for a notice that names a block, or a consumer, which is newer than the batch's arrival less a second. A frozen node answers every request as a healthy one does, until the next block is due.
- It holds after a restart, as nobody saw the batch arrive.
- It does not hold if every block named is older. A node that was watched to move is at most a second behind, or counts as lying. So the batch stood when those blocks existed, and the notice is right in both worlds.
  That would help an idle chain. For one that goes on building it would take two notices, of which the first leaves the chain's newer blocks on a displaced one.
- It does not hold for a rollback beside a node that is back on a dropped block. Either the node is stuck, and settlement is unreached, or settlement has gone back. If that branch has no batch of the block, it counts as unposted in both.

**Tests.** Those of its row in the README.
