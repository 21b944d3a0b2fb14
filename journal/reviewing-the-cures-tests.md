# A review of the tests that the cures changed

A second model, which wrote none of them, checked [the changes since 12f1ce31](tests-replaced.md#since-12f1ce31) at 31ae61a1,
and the later changes to the simulation up to c307c696. It found no change to a judge that hides a wrong answer. It found
two promises that got weaker, and late notices whose tests were changed and not marked. It changed no test.

## What was read

- Every change to the judges and worlds of the simulation, the audit, Meridian, the strict scenes and the gate's model.
- Every change to `docs/guarantees/promises.md` and `meridian/strict/promises-checked.md`.
- The names of all 116 tests that are gone, against the rows. About 15 replacements were read, most beside their old tests.
- About 25 of the 124 files of the move to live chains.

Not read: the replacements in `logindex`, most of those in `obey` and `test/e2e`, the harness of the fake clock, Meridian's
cheaper logs, and the rows under "Two hashings".

## What should change

| Finding | Verdict |
|---|---|
| The premise on clocks is now "over 1 s slow", in the promises and in `slow-clocks`. The contract's is "right within 2 s". The simulation begins no trailing fault beside two clocks that are over 1 s slow, even readers'. | Weaker, and about wrong answers: nothing tests the second between. Meet 2 s, or amend the contract. |
| A *healthy* node must now be *current* too. So a chain whose own timestamps trail, or run ahead, is not *reached*, and its cascade's clock stops. | Weaker than the contract, in which that clock runs and the late notice is a bug. Take *current* out of *healthy*. |
| `lost-chain-as-new` finalizes an invalid block. It is marked, and is not among the limits that were accepted. | A known wrong answer. Accept it as a limit, or cure it. |
| `conflict-followed` now keeps settlement's slots. The old scene was played once on the new rules, on a busy machine: no wrong answer, and a notice after 11.76 s. | The premise of a least gap is for nodes that trail, and none does here. Keep the old scene too, marked. `settlement-overdue` should not say that a shared timestamp costs "up to 2 s", as it can cost a whole slot. |
| `TestSettlementIsQuickAndTooFarAway` passes with a `block_time` of 12 s, on a chain that builds twice a second. | Not as strict. The case with a true block time is in `settlement-overdue`, and needs a marked test. |
| Stories' rollups have a block time of an hour, and some stories' settlement too (`settlesRarely`). | No weaker than no block time was. But no node of theirs is ever stale, so only stories that set their own test that rule. The row should say so. |
| The audit stops the clock from an unmarked low head to its rival. That holds for every cascade that concerns the chain, and for how old a notice may be. | Wider than the contract, which only starts that rollback's clock later. Move the start of that one debt. |
| `members` sleeps for a second after its halt. | Fair: durability needs one disk that held the halt. A wait until the third voter has it would not depend on the machine's speed. |
| `meridian/strict/promises-checked.md` still has the old P76, in which a crash waits for the dead voter. Nor does its table say that only a marked node's low head counts, or that a notice waits for the store. | Add those rows, as later checks go by that list. |

## What stands

| Change | Why |
|---|---|
| The audit's three allowances for `settlement-overdue` | They move two deadlines, and one ban on retry. No rule that forbids valid or invalid reads them. |
| An operator sets wrong clocks | `timely` stops only the clocks of notices. Valid after a rollback, and a notice's age, are judged without it. |
| `childless-rival` and `sole-voter` | They excuse only lateness. The model also gained a rule against a rollback whose rival has no child. |
| `idledUntilFinal`, `isFirm` | A rollup keeps a final block. Three stories still demand the halt if one does not. |
| `derivedFrom` names a block's second batch | It took settlement's head for "none found", which made every node lie. |
| Meridian judges a notice without later abandons | It takes away an excuse as well as a false blame, and each has a pair of stories. |
| A later abandon keeps no block from coming back | `agree` nodes must still show a new block on top. The judge keeps only a chain's last abandon, so during an earlier one it now allows a return too. No story has two. |

## Does the simulation notice a node that trails?

Its judge lets an answer trail by the lag of the new faults, so they might have excused what they are there to find. Two
defects were planted, and run with only the faults of trailing, forgery and rollback. Each seed passes with the other defect.

| Defect | Found |
|---|---|
| No node is ever stale | In 1 of 20 seeds: valid too long after a rollback |
| An old block is a sign of life | In 1 of 80 seeds: a notice that is true of no moment |

So the judge sees both. The usual mix was run with the first defect, and ran out of time with no result.

## Changes that had no row

| Change | Verdict |
|---|---|
| `TestAConductorThatMissedThePauseIsNoSignOfAResume` and `TestAVoterThatCrashesBesideADeadOneIsServedAgain` were renamed. | Their bodies are the same. |
| The cases with meaningless timestamps of two stories lost their marks, and one became a story of its own. | They demand retry, and then the right answer. |
| The model lets a reorganization wait for a sign of life, if a validator started within a second of it. | Wider on time only. |
| The simulation's `sole-voter` also excuses a cluster of any size while its voters change. | Wider on time only, and more than the known issue says. |
| In the simulation, setting a wall clock also corrects the readings from before, and every crash is a reboot. | It tests neither a reading from before a step of the clock, nor a voter that comes back from a crash by itself. |
| A false declaration draws two distinct chains. | More faults, though each seed draws anew. |
| The stock node of `meridian/strict` has no finalized block. | Narrower. A test of `obey` has a node with one. |
