# What the core's model and the mutants did not see

[The record of runs](../test-runs-to-de916af3.md#the-cores-model-the-mutants-and-the-model-of-the-log-since-400eac2) has the runs. They found no wrong answer of the core. Only tests changed, so nothing cost speed, availability, format or protocol.

## The model was too narrow

It drew no `Announce` with `Doubt` or `Was`, and no `Lapse`. Nor did it look at what waits for the gate: `Announcements`, `Unsettled` and `AwaitsFall`. It now draws the first three and compares the others after every record.
Eleven new mutants break those rules. The random histories catch ten, and `TestADoubtEndsWithItsCauseAndInvalidatesNothing` the other.

## Planted defects that no test noticed

| Defect | Why not | Now noticed by |
|---|---|---|
| An announcement of a posted block says nothing of the rest | Random histories seldom have one, and no test of the core did. | `TestAnAnnouncementWhoseFirstBlockIsPostedGoesOnWaitingForTheRest` |
| An abandoned chain loses blocks that an unread batch has | The model chose when to send that fall, and never asked the core whether it was due. | The model, and `nodes/abandoned-chain-is-posted-again` |
| A chain behind frozen nodes is sent back twice | A weaker guard beside it asks for a move in the two seconds before. No test had such a move. | `TestAChainIsNotSentBackAgainForAMoveFromBeforeItsFirstNotice` |

Two entries of the scripts had also gone wrong, which `test/lint` cannot see, as it only looks for the quoted text. One guard no longer compiled. One mutant's text had come to match an earlier line, so it planted another defect than it named.

## Tests that were replaced

The model disagreed with the core in three ways. Twice the model was changed to follow the core, and once the core was mended.

| How it showed | The cause | The change |
|---|---|---|
| The core refused a held refutation, and the model took it. | The block that it named had been announced meanwhile. The core is right to refuse: that block may fall, and another bring the log. | The model refuses it too. `rollbacks/refutation-against-an-announced-block` fails with the old one. |
| The core kept an announcement that the model had dropped. | Announcements were reviewed in one pass, oldest first. If a chain built on two at once, the later still hid the new block from the older, whose blocks were retry until the next record with news. | The core was wrong, and now reviews them until no more change. So does the model. `TestAnnouncementsThatAreBuiltUponAtOnceEndAtOnce` shows it, in place of a script that pinned the wait. Until now the model did not compare announcements at all. |
| After a restore, a notice had the finalized head where the model left it out. | A chain caught up, and lost blocks, in one record. The core draws all consequences again whenever a chain catches up. The model did so only if an abandon then felled something, and so in another order. The blocks that fell were the same. | The model draws them as the core does. It has no script: seed 14178528730395527744 showed it at bc5c8bc. |

## Links that count again one record later

After the cures of restores, one history in about 100,000 disagreed, which would have failed CI now and then. An abandon made a posted block invalid, so a later batch counted, and brought back a block whose links were set aside.
The core gives such links back with the next record that has news. The model did so on a record that the core refuses, as it has none. The block is undigested until then, so it cannot rise, and its digest is such a record.
The model now waits for news too. It has no script: seed 4499515295454042671 showed it.
