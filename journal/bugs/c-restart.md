# C-restart: a restart or a pause begins a wait again (cured in part)

**Cause.** All that the gate has watched is in memory, and is timed by the process's own clock.

| How it showed | Cure | Test |
|---|---|---|
| After every validator restarted, checks got retry until settlement's next block, as nobody knew whether its nodes were frozen. With a missed slot, recovery took 23 s. | Each validator notes when each node last moved, by the clock that counts from the machine's boot. See `internal/validator/moves.go`. | `TestNode_AValidatorThatRestartsKnowsWhenTheNodesLastMoved`, and the scene `restart-missed-slot` |
| A chain had left a posted block, and every voter was down as settlement's next block came. The sending back waited for a further block: 23 s. The check of the promises met it in three storms, by their timelines. | The note also has each node's last head, and the waits for settlement's next block. The next process goes on with them, as a paused one would, if the agreed state is as it was. See [`resume.go`](../../internal/verdict/resume.go). | `TestConflict_ARestartWhileAChainIsOffItsPostedBlock`, and those of `resume_test.go` |
| A voter that was paused for 1.2 s in every 6 never found settlement unreached. | The time for which it has listened adds up across pauses. | `TestSettlement_ShortPausesPutOffAnOutage` |

**Cost.** A small file, `moves`, is written to the data folder twice a second, and never synced. It may be deleted. An earlier version's is ignored.

## Still open

| What is late | Why |
|---|---|
| A low head, if nobody watched it for over 1.25 s, or all who did were paused for 0.5 s. | Two worlds: it stayed low, or it rose and fell meanwhile. |
| Checks after every machine has rebooted. | Two worlds: settlement's nodes are between blocks, or frozen. |
| An outage, for a voter that never runs for a whole second. | A healthy node may take that long to answer. |
| A sending back or a conflict, if the note is four of settlement's block times old, or the chain's agreed state has changed since. | Settlement's nodes may have moved and then frozen, or the wait was for something else. |
| A sending back or a conflict, if no validator had watched it for a second and a half before settlement's next block, or all who had have lost their notes. | Two worlds in the first case: that block came after the cause, or before it and its nodes then froze. In the second, a record in the agreed log could serve instead of the note. |

## Tests that were replaced

`TestNode_AValidatorThatRestartsTakesAVotersWordThatNodesAreNotFrozen` demanded retry after a restart of every voter. It now deletes their notes first, as a reboot makes them useless, and asserts the same.
`TestAbandonedChainsFrozenNodeAnswersAgain` does so too. With its note the validator knows that the node is not frozen, and rightly takes the chain to have returned.
So do `TestAbandon_NoChainIsAbandonedBeforeSettlementIsSeenToMove`, `TestAbandon_ABlockThatAwaitsAChainsReturnFallsWithItsOtherSource` and the two stories of C-frozen-return, which are all about a validator that cannot tell.
The first failed whenever its validator had lived long enough to write a note.

## A validator that loses a source as its next block comes

History 101504 of the gate's model was late by 0.2 s. A validator that waited for settlement's next block was cut off just as it came. A first loan says nothing of when a node moved, so the wait was for one block more.
A lent head that differs from the borrower's own last reply now shows a move since that reply. No peer's clock comes into it. `TestAFirstRelayedReplyShowsAMoveSinceTheAskersOwnLastReply` shows it.

## The judges excuse less

The simulation and the gate's model went on excusing the cured case, so neither would have seen it come back. Both are now stricter. If a validator had waited for settlement's next block, and has its note, a restart excuses only the time to start again, and no further block.

- The model's validators had no note. They now keep one in two restarts of three. With `Gate.Resume` emptied, and all validators restarted every 11.9 s, history 133 fails on a late conflict. With it whole, that one passes.
- The simulation asks for 3.5 s of watching before the stop, with the same disk, and no reboot. With `Gate.Resume` emptied, one of 150 seeds aimed at restarts and batches fails. With it whole, none does.

With those aimed restarts, six of 150 histories fail on a dropped block that is up to 3 s late, with notes or without. One was read: a low head that every validator had to time again, which is this bug, though the model does not name it.
One more fails, with notes only, on a late consumer. It was not traced.
