# Two reviews of the tests

Both are from before baa0000. [The list of replaced tests](tests-replaced.md) has the later ones.

## An independent review

Someone who made none of the changes read these, up to 36bcdee: the tests that were changed or deleted since aadf8e7, and the rules and allowances of the judge, the audit, the simulation,
the gate's model and the core's properties. Not read: most of how the judge and the audit work out the truth, the core's model and scripts apart from their latest changes, and `spec/`.

No property sets a history aside, and the slack that an earlier review had found is gone. Each reproduction of a wrong answer, stall or flood is a test here or has a replacement; those that are timed
run only in `make floods`. Of 32 stories that were run against aadf8e7, 29 fail by their defect. One is older than that, and passes. The stories of restores fail there for want of `--yes`, so they were run again without that flag, and without their list of voids.
In `TestARestoreDoesNotUndo…` a finalized block then gets the notice `invalid-message`. In `TestFollowRebuildsMisses…` notice 1 is used twice, and the chain is never told. `TestAReplayFromABackup…` fails only by showing a lower finalized head:
given 8 s, aadf8e7 guesses its seven histories right. The guess goes wrong in `TestASecondBatchUndoesNoSettledBlock…`, where a settled block is rolled back.

| Where | What was too wide, and is now narrowed |
|---|---|
| The simulation | One chain's trailing excused an `invalid` about any chain. A dead node earned a frozen one's four block times, and so did a consumer's nodes. |
| | Every cascade's clock stopped without settlement. A late consumer waited for its source's next block. A forced abandon could take any posted block. |
| | Its test no longer demanded a bootstrap. |
| | Its clock counted only an unbroken stretch, stopped during any fault of any validator, and began again for a whole chain when blocks returned. |
| | A rollback that was taken back could stand after its blocks were posted. A reorganization that posted the same batches again was given a moment without them. |
| The judge | A posted block could be called rolled back for 2 s, though settlement was in reach. A chain that never had the posted block earned the wait for settlement's next. |
| The gate's model | Four of its gaps excused more than their argument covers. Two hid real breaches: [a false conflict, and a late refutation](nodes.md#how-it-is-checked). |
| The agreed log's simulation | No disk was lost unless another held its promise. Durability has no such premise. 300 seeds pass without it. |
| | The voters changed only while all had a log, and a disk was spared if a pending list of voters needed it. 800 seeds pass without either. |
| The front door | A test of probes from many addresses had been deleted, and its bug had returned: a sequencer took 5 s to connect, and not 5 ms. Both are mended. |

## A second one

Someone else, who had made none of the changes either, read every change to a test or a judge from 36bcdee to 5749a27, and [the promises](../docs/promises.md) sentence by sentence. They also read, whole, the simulation's judge, how Meridian's judge and
the audit work out the truth, the core's model, and `spec/changing_voters.pml`. Not read: the judge's rules on halts, statuses and floods and its model of the network, `spec/returning_voter.pml`, and most tests that were only added.

The edits to the digester's tests change no assertion, and those to the audit make it stricter or are [listed](tests-replaced.md#in-the-audit-since-aadf8e7). The restores' property leaves out only backups whose notices a chain has since gone back on,
which takes an earlier restore. With the loss of every disk at its old weight, 150 seeds of the log's simulation pass, so the new weight hides no failure there.

| Where | What was too wide, and is now narrowed |
|---|---|
| The simulation | No clock ran in a life of under 15 s. Now only its last 5 s are left out, which is what a proof may take. |
| | A low head was timed afresh whenever any validator was down. Now a validator must have restarted, and either the clock have stopped or all have restarted together. |
| | A conflict whose batch was dropped could name displaced blocks that were built since. A consumer of a block that an astray chain still showed had no clock. |
| All but the audit | A chain that never took a posted block earned the wait for settlement's next. The promises give none, so it is left only where settlement is slow, and two worlds look alike. |
| The judge | That wait also let a check stay valid, where the promises say retry. |
| The gate's model | A sequencer's node that stayed low excused a refutation, though enough healthy nodes showed the new block. |
| The promises | That third wait had been written into them, and five of their sentences had been left out. |

What remains wider than the promises:

- **[What no design can do.](gate.md#what-no-design-can-do)** The review agrees wherever frozen or unwatched nodes look like healthy ones for all of the 10 s.
- **Choices, and so breaches,** which the simulation and the gate's model allow. A wait of 1 s would spare a block that was just posted, and one that was built after its conflicting batch was dropped.
  With blocks of 5 to 7 s, a sign of life would come in time. A misplaced batch may displace sound blocks if its header takes 0.5 s, where the promises leave 10 s.
- **[The open failures](failures-at-baa0000.md)** are breaches too. The review's own changes to the judges were checked by nobody else, but for one correction.
- **The simulation** counts a validator as rejoined from its first answer, and leaves the 15 s to the judge and the audit. It gives the wait for settlement to every message from a chain that is astray, even one that names a block below the fork.
  A rival that ends a low head which was timed afresh gets a whole 10 s. While settlement is out of reach, a batch that a reorganization posts again counts as not seen. The promises permit that reading, but do not force it.
