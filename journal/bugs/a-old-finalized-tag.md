# A-old-tag: nodes that gave an old finalized tag in turn made a restored cluster show a lower head

**How it showed.** Settlement had three nodes, and one was down. After a restore the first showed new blocks with an old finalized tag, and then recovered. Three seconds later the second did the same.
The cluster took settlement for wholly read, and showed the backup's finalized heads. It could then also have [felled a block that was final](b13-restore.md).

**The cause.** [Each node was asked once](a7-lower-finalized-head.md) what is final, and its answer was kept for ever. So two lies counted together, however far apart they were.

**The cure.** Each time that a node first answers, every node is asked once more, and its higher answer is its goal. Lies then count together only if each is told again after the others, as Nodes allows.
A node answers first only once, so the goals stop rising.

**Test.** `TestOldFinalizedTagsThatComeInTurnDoNotMakeSettlementWhole`. The case was also staged with a real validator, before and after the cure.

**Cost.** With several nodes, catching up takes half a second longer, or that much for each node that comes late.

## If `agree` nodes keep an old tag

They are believed: staged with a lone node, the cluster shows a lower finalized head. That is outside the promises, as a node that keeps moving over 1 s behind counts as lying. Nor could any rule do better. Take one backup, and a final batch after it.

1. The tag is old, and the lost cluster had finalized that batch. No head may be shown.
2. Settlement's finality has stalled just there, and the batch was never final. Recovery wants the heads shown within 20 s.

The backup and every reply are the same in both.
