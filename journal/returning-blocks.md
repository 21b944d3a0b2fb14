# Blocks that come back

With one node for each chain, a block that reappeared had simply returned. With replicas that is no longer so: after a sequencer announces a rewind, its
replicas still deliver the old branch's last blocks. And a chain that went back and forth between two blocks caused a notice each time, 16 a second.

**A rolled-back block returns only under a new block, or once it is posted.** After an announcement, the new block must be above the last one announced. A head
that shows only fallen blocks still rolls back what it displaces. So a flap between two blocks costs two notices, however long it lasts
(`TestAFlappingChainCausesTwoNoticesAndTouchesNoOther`).

The rule is in the core, and not in the watcher, because it needs to know which blocks a notice named, and that must survive a restart.

- **An announcement is kept as it came**, the last 64 for each chain. It names only its first and last block, and may name blocks that nobody has seen, so marking blocks would not do.
- **A chain that shows an invalid block again owes its rebuild again, with no new notice.** A notice each time would have let it flap for ever.
- **A long branch takes several records**, and the first may hold only fallen blocks. So a record that stops short names the real head.

A chain can still cause any number of notices by building a new block and dropping it, and so push older ones out: the last 4,096 are kept. Keeping each chain's own
notices for longer was not built. A sequencer does not need it, since `belay_gate` gives its rebuild and the last notice that touched its sources, with no cursor.
