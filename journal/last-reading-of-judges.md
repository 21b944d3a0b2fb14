# The last reading of the judges

A model that had made none of them read the changes from de916af3 to 679346de in the judges, the models, the workloads and the existing tests, beside the contract.
It compared tests function by function, so that no move or new name could hide a change. All is as strict as it was, but for what follows.

- **Workloads:** no standard one has changed its load, events or seed.
- **`make test`** runs every kind of test that it ran. The core and the log's protocol have lost the race detector, and start no goroutine.
- **Deleted tests and mutants** went with their code, or have [a replacement](tests-replaced.md#since-de916af3). That list omits `TestALookAtHeldChecksIsDueHoweverTheCallsFall`, whose function is gone.

## Looser than the contract, and now tightened

| Where | It allowed | Now |
|---|---|---|
| The simulation | A block that had once been judged afresh could be valid after any notice, even a void. | Not once it is voided, nor if it has been unsound ever since its notice. |
| | A block that a rival had un-posted counted as posted until the notice, so its chain need not be heard. | Only while its nodes may trail, or its chain is back on it. |
| | Any derived chain let cross-safe wait for further blocks. | Only one that has just the `safe` tag, as the known issues say. |
| | With derived chains, a restored cluster had settlement's finality delay for anything, even to answer. | Only for its heads. |
| `TestAnEmptyValidatorAnswersFromTheArchiveAlone` | Its node had come to serve headers. | It also asks a validator whose node serves nothing. |

In 430 seeds with derived chains, no narrowed rule was broken. Two seeds broke an older rule, of support, at 8e9758ad:

- **1000000700118** is a wrong answer. A chain that was abandoned by force replaced a safe block, which kept its level. That has since been cured.
- **1000000700319** gave cross-safe 1.4 s after a rival, while the source's only node was frozen. The contract allows that, so the judge is probably wrong. It is not mended.

No planted defect has shown that the four narrower rules can fire. A second model read them, and found that each only allows less than before.

## Looser than the contract, and left so

| What | Why it stays |
|---|---|
| The simulation gives derived chains longer to recover, and to refute a message. It counts such seeds as clean. | Belay misses those bounds, as [the known issues](../docs/guarantees/known-issues.md#derived-chains-are-slower) say. |
| It posts nothing for a derived chain that is dark or abandoned, and no reorganization posts such a block again. | Its truth cannot tell which blocks the nodes would call safe. Only stories try those cases. |
| A break after a low head was seen leaves only a doubt. The contract says so only of a break between the two heads. | Belay is late then. That is C-restart. |
| No test pins this release's checkpoint, as `TestCheckpointFormatIsPinned` did. | [Its data must be saved](../docs/internals/formats.md#saved-data) once it is released. |
| `TestCheck_AValidatorThatIsReadyAnswersForOldMessages` runs only on 16 cores. | It is timed. At de916af3 it was expected to fail. |

## Looser as far as a sentence allows

| The judges and tests now allow | The sentence |
|---|---|
| Nodes freeze later. | "four configured block times, and at least 8 s" |
| A low head after a break gets no notice. | "its blocks are then only in doubt" |
| Nor does a return, or a sibling. | "the blocks that replaced them are in doubt"; "a sibling of `rebuildOn` is likewise only a doubt" |
| A conflict waits for its header. | "Its 10 s run from when it is on settlement and a node serves the header of its first differing block." |
| Throttling stops the clock. | "refusals as too many leave fewer than `agree` of its nodes serving any validator" |
| Retry beside healthy replicas. | "once the sequencer's node has been unheard, and the chain has shown no new block, for 8 s" |
| A notice names newer blocks, and counts fewer messages. | "but for blocks built since on those that it replaces"; "in the blocks that were read" |
| A withdrawn or false word fells blocks. | "even if it is taken back"; "even if that word is false" |
| An abandoned chain's consumer waits. | "A block that needs its posted logs waits for them, or for a void." |
| A chain that was forced out is told of a block that had returned only once it is readmitted. | "If it returns, it is told of any of its blocks that consumed what fell." |
| After a restore, a block waits, and so does the sync status. | "a block whose sources' logs nobody has waits for an operator"; "`supervisor_syncStatus` may say retry" |
| A finalized log is retry while settlement is unread. | "They say nothing valid, and open no gate, from 10 s after the takeover is posted" |
| A derived chain's finality comes later. | "credited to a settlement block no earlier than the one that they were derived from" |
| Formats from before de916af3 are refused. | "What de916af3 or a later release stored opens whole" |
| A late consumer's clock waits for its source's next block. | "A consumer that is published after the notice is retry until its source builds a new block or is abandoned" |

The last sentence is one of the Rules, to which the contract refers. The contract's own clock starts at the consumer's publication, so the case is listed as C-idle-source.

## Changes that were tried

- **a7558ba1** takes a second start out of four stories, and no assertion. Each sets its fault just after the validator is ready, which could be a race. All four pass with a pause of 3 s there.
- **`TestAReplyOfAnEarlierGenerationSecuresNothing`** wants three answers, where it wanted two. It still fails if the barrier keeps an earlier generation's replies.

dae1df5e only adds an assertion, and ends the backfill that had undone its set-up.

## Three later changes to the simulation

These were read before they were merged, and stand.

- **`leftAsItBecameSafe`** allows invalid for a derived block that was dropped within a second of its batch. "An answer or a notice may trail the truth by the lag of `agree` healthy nodes". It does not ask whether a validator had in fact heard that the block was safe.
- **`hasShownRivalSince`** takes an invalid rival for a new block. Only "blocks that a notice rolled back" return as a mere doubt.
- **`resetDerivation`** no longer has a chain's only node lie. The promises hold "as long as fewer than `agree` lie".

The second model also read two later changes, which stand. Three tests of the commands give their rollbacks a rival, as after a stall a low head is only a doubt. `TestSimulation` runs its groups side by side, with the same seeds and assertions.

## What was not read

- Tests that are new since de916af3, but for their changes after 252b0497. The replacements in the list were mostly taken by name.
- The strict check's new scenes and its rules for the new features, and `spec/skipped_voter.pml`.
- The simulation's stand-in for the log index, and most of Meridian's chains, runner and sequencers.

The mutants' scripts were read, and not run.
