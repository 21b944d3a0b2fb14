# Trying to break ties, fading and late nodes

A model that wrote none of them read the cures of `left-tie`, `early-freeze` and a dead spare node, and ran three voters as real processes beside mock chains.

## What broke

| Find | Now |
|---|---|
| [A tie undid a sound block,](bugs/a-tie-undid-a-sound-block.md) in four cases. Two came with the cure of `left-tie`. | Those are cured. What is left is `left-tie` again. |
| [A poll's error left no break,](bugs/quick-restart-was-a-rollback.md) as the head was at once asked for in another form. | Cured. If only one validator gets the error, it is `low-head-returns`, and the promise no longer claims more. |

## What held

| What | How much |
|---|---|
| A halt or an announcement while checks wait for fading nodes, with a spare node of the chain or of settlement hung in two rounds of three | 12 rounds and 9,700 checks. Of those, 2,600 were held across the act, and none of them was valid. Nor was any of the 2,700 that were sent after it. It held again beside a voter of 12f1ce31. |
| Load with kills, pauses, cuts, and old and empty disks, after the cures | Two runs, one beside a voter of 12f1ce31: 139,000 checks and 45 notices |
| Simulated tangles, after the cures | 100 seeds with only those faults, and 60 with all faults. All were clean. |

## Only read

- **The deletion of `mayBeSibling`.** A drop now needs a rival's child, a posted rival or a long stay, and an order to rebuild weakens none of them. A voter of 12f1ce31 still sets the flag, and the core heeds it.
- **A wait that is cut short** only hastens a decision. A round that begins again asks the quorum again.
- **A sole voter's second hashing** gives a reader 0.9 s, and any hashing that differs by then wins.
- **A refutation's first concurrence** skips the wait for settlement only in a call that returns no proof.
- **Overtaking** and **the Go client's batches** change who reads and when a check leaves, and no answer.

A fade can last 2.25 s, and the Go client's timeout is 2 s. So a check may then get an error in place of retry. That was [run later](bugs/early-freeze.md).

## The tests that were changed

| Test | As strict? |
|---|---|
| The two of `early-freeze` | They give up invalid just before the freeze, as they say, and demand the rest. |
| `TestBatch_ALeftBlockThatNamesALaterOneOfItsLeftConsumerFalls` | Yes. Its 10 s begin a second later, once both sources can be read. |
| `TestCheckOfAForgeryIsQuickJustAfterASpareNodeDies` | Its limit is five times tighter, and it adds settlement and a key. It is now on the fake clock, so it times only waits. |
| `TestBatchesWithSlowChecksKeepNoOtherFromLeaving` | Yes. The old test is its first case. |
| `TestAVerySlowValidatorDelaysABacklogNoMoreThanADeadOne` | The same, with its helper moved out |
| The strict check's rule for `rebuildOn` | **It is wider.** A conflict may send a chain to a posted block that a later notice, within 10 s, finds invalid. The promises allow that, and four cases show that it allows no more. |
| The strict check's names of known issues | They excuse nothing. They go by a notice's time alone, so "only by" is a guess, and a new bug can carry an old name. |

[The two histories](two-histories.md#what-a-second-reading-found) and [the simulation's links](tests-replaced.md#overload-and-speed) were read too.
