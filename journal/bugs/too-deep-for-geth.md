# A rebuild of over 32 blocks left go-ethereum's chain stopped

**Who found it.** `make rebuild-faults`, on a machine so busy that a void came over 32 blocks late. Every release with `plain_geth` had it, and the manual gave it as a limit.

**How it showed.** The node said "Too deep reorg" to each rewind, after the agent had stopped the sequencer and the batcher.

**The cure.** The agent goes halfway first, as often as it must. Each step looks at the order and the head afresh.

**Test.** `TestARebuildGoesBackFurtherThanGethDoesInOneCall`.
