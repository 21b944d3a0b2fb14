# Chains whose nodes send slowly held up the other chains' finality

**Who found it.** A model that tested 62735a4c. It came with [the rules for a full link](../lateness-is-not-loss.md).

**How it showed.** Four chains had blocks of 1.6 MB, and nodes that sent 500 kB/s. On two other chains, forged checks got retry for up to 22 s, and finality was up to 17 s late. The validators' links and cores were idle. With those four dead, nothing was late.

**The cause.** Steady slow senders make a link look full. Work that can wait then goes one piece at a time, and the slow chains' pieces each took 10 s. The quick chains' second hashings took a millisecond, and stood in the same line.

**The cure.** A chain whose own blocks come within 250 ms, and that is level, stands in no such line. It still waits for the CPU. In one run of the same case, no forged check got retry, and finality took at most 0.2 s.

**Cost.** On a link that is really full, such chains' second hashings take their share. Their blocks are small. At first a chain that was behind was spared too, and up to six hashings ran beside an outage's backlog.

**Tests.** `TestAQuickChainsSecondHashingsWaitForNoOtherChainsNodes`, `TestWorkWithAPassWaitsBehindNoOtherOnATightLink`.

**What is left.** A chain whose nodes are distant, so that its blocks take over 250 ms, is not spared. Nor is any until the validator has fetched one of its blocks on the narrow link.
