# Trying to break resignations and the cures for overload

A model that wrote none of them read the changes since 62735a4c, and tried them on real processes for about a quarter of an hour. The machine was crowded, so the times are rough.
It found no wrong answer and no loss.

## What broke

**After a resignation, the next leader could stay on a narrow link, and for longer than at 62735a4c.** Any lag within 12 s passed for proof that all links are narrow, even after seconds of keeping up. Its author knew that.
But a leader whose streams are backed up now also tries no hand-over, which had been the way out.

In these runs the leader's uplink narrows and heals, and 5 s after it has lost the lead the next one's narrows. A hand-over often comes in time, so near voters show it only by chance.

| | 62735a4c | Before the cure | After it |
|---|---|---|---|
| Near voters, 1.5 Mbit/s: the slowest block, until cross-unsafe at the other two | 2.3 and 6.4 s | 16.1, 1.7 and 0.6 s | 0.7, 0.6 and 0.5 s |
| 100 ms apart, 2 Mbit/s: for how long the second leads | not run | 12.5 and 6.5 s | 3 s |
| The same: needless retries; freshness p99 | not run | 825 and 616; 7.3 and 5.6 s | 263; 3.4 s |

Four more runs are left out, two of each build, as 21 validators then shared six cores. They took 2.9 and 7.0 s before the cure, and 2.7 and 3.0 s after it.

**The cure.** The next leader is sent the very records that had waited, so its trial takes 3 s. Only after a second resignation in a minute does it take 12 s.
**Cost.** On links that are barely too narrow, there may be two resignations in a row where there was one. That was not measured.
**Test.** `TestASecondLeaderWhoseLinkNarrowsSoonAfterTheFirstResignsToo` has lost its mark, and its demand is the same. A third leader still stays, and has a marked test.

## What is still late

- The first finder's case with near voters had 3 rounds of 6 over 2 s before this cure, and the worst took 4.6 s.
- Its worst case with distant voters had 11 needless retries after the cure, and every notice was in time.

## What held

- Five voters, whose leader narrowed three times, with forgeries and a halt: no violation, though Isolation was set aside for 3,607 checks.
- Three links that were all narrow for about 85 s: three resignations in each of two runs, one of each build. Both were level again at once. On those starved cores there were also about 20 candidacies, which were not traced.
- Two narrow followers: the leader did not resign, and the log was quick again once one of them was wide.
- One voter of 12f1ce31 beside two new ones, for eight rounds. In one of them the leader resigned and another voter was killed at once: there was a leader again within 0.3 s.

## What was only read

- A reply that is given up is never counted against its node, and a rival wins only by matching the header's root. So a liar costs time.
- A node that is gone passes for present for at most 3 s, where that was 1 s.
- A compressed answer is bounded at 64 MB once unpacked. 12f1ce31 asks for none, and drops the fields of a status that it does not know.

## Leads

- With the leader dead and one of the other two on a narrow link, an election took 1.7, 3.4 and 8.6 s. In the one that was traced, the narrow voter stood twice. 62735a4c was not tried.
- Not tried: a resignation during a change of members, a liar that leads and then drips, and links that lose packets at random.

## The replaced tests

| Test | Is it as strict? |
|---|---|
| The strict rule P8 | It allows more, but only what the promises already said at 62735a4c. The block must be truly invalid, in a batch, and first named by a later notice within 10 s. |
| `TestOnlyLateBlocksOfSeveralChainsTakeAllOfATightLink`, `TestBatchesWithSlowChecksKeepNoOtherFromLeaving`, `TestAtPeakASlowLinkCausesNoRetryAfterARollback`, `TestIsolationOfNodesFromChecksWhoeverAsks`, `TestBatchesThatStayBehindAreRefusedUnlessTheyAreASequencers` | Yes. |
| `TestCheckOfAForgeryIsQuickJustAfterASpareNodeDies` | Stricter about waits. It no longer times work, as its author says. |
| `TestTheKernelHoldsNoMoreForAClientThanIsCounted` | No: it bounds a client after some counts, and not each connection from the start. The old test was marked, and never passed. |
| `TestAHaltPassesABacklogOfRecords` | Unchanged. But it shows that there is no election only for the 10 s after a start. |
