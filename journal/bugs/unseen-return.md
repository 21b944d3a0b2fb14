# A safe head from before a short cut vouched for its block

**Who found it.** A model that was testing other cures, with simulated seed 1000000000008. The rule is older than those cures, which only changed what that seed draws. It was not shown on real processes.

**How it showed.** Every validator was cut off from a derived chain for 0.77 s. Meanwhile the chain replaced a safe block, and came back to it, so that it was no longer posted. A question that came 0.55 s later got a cross-safe head that rested on that block.

**The cause.** A cross-safe answer needs a reading of the chain's head from after the question. But the safe head may be older, if the head has been watched since. Only a gap of over 1 s broke that watch, and a safe head from up to 1 s before the gap's end still counted.

**The cure.** One missed poll, which is a gap of 500 ms, now breaks it. The safe head must have been asked for after the gap's end. `TestASafeHeadFromBeforeAMissedPollVouchesForNothing` fails without that.

**Cost.** After such a gap, a cross-safe check of a derived chain waits for one reading of its op-nodes. If those are silent, it gets retry until they answer. That took a gap of 1 s before.

**What is left** is `unseen-return`: a return within a shorter gap. The cure would be a safe head from after each question. It was not tried. It would add up to 50 ms, the pace of those readings, to each such check, and none would be valid while the op-nodes are silent.
