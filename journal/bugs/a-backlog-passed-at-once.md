# A whole backlog of second hashings began at once

**Who found it.** A model that [timed the target](../the-target-after-the-stalls.md) at 87178bba. Another [traced it](../the-target-at-the-end.md). It came with [the cure for slow chains](slow-chains-held-up-the-others.md).

**How it showed.** A validator took 4.9 to 5.6 GB, where 62735a4c took 3.8. Blocks were late again just after a deep rollback had been cleared.

**The cause.** While the link seems to be the limit, a quick chain's second hashings get a pass, and needed no turn at all. After a burst the workers have no published block, but replies still wait for them, so the link seems full.
All 120 chains are quick. Up to 2,326 second hashings then began within a second, each with a connection and up to 2 MB of buffers. After half a second they ranked with published blocks.

**The cure.** Work with a pass has turns of its own, two for each worker, of 250 ms at most. It begins only while no job of any class waits for a worker.

**Cost.** None was seen. The case with slow chains held in both runs, and its slowest forged check took 0.9 s, against 2.2 s in one run of 87178bba.

**Test.** `TestABacklogWithPassesBeginsAFewAtATime`.
