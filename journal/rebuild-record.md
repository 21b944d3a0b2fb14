# One agreed record for each rebuild

## The problem

A rebuild of a stock chain stops its sequencer, batcher and conductors for a minute or more. Up to 12f1ce31 each agent kept on its own disk what it had stopped, and guessed the rest. Four known issues had six marked tests, and every one was a wrong guess:

| Issue | The agent could not tell |
|---|---|
| `second-sequencer` | whether an operator had started another sequencer |
| `nobody-sequences` | a restarted op-node from one that an operator had stopped, or a lost host's pause from an operator's |
| `overtaken-by-itself` | its own sequencer's blocks from another's, after a restart |
| `batcher-restarts-in-failover` | a batcher that had restarted from one that another agent had started |

Each earlier cure added a guess, and [four of those caused new hangs](bugs/four-from-the-failover-cures.md).

## Options

| Option | Result |
|---|---|
| Enforce the plan in every pass, still on each agent's own disk | A reviewing model tried it on fakes. It cured `overtaken-by-itself`, and two of the three tests of `nobody-sequences`. It failed when no conductor led. To stop the batcher in every pass broke a sound test, as a standby cannot see that the chain has gone on. |
| Keep the record in the conductors' own Raft log | Not built. They serve no call for it, and many chains have none. |
| Have validators run the rebuild | Not built. They would need each chain's admin ports and Engine secrets. |
| **A record in the agreed log, which agents change by version** | All six tests' cases pass, and so do the rounds below. |

The core only stores the record, and orders its changes. The rules stay in the agent, so they can change with no new `Rules`. An agent takes no order from the record, so a chain's stolen key can stop that chain, but cannot have a sound block replaced.

Gone are `regainLead`, `standIn`, `undoNeedlessPause`, `overtaken`, the search of Belay's status for another node's replacement, and both timers of five minutes. The package is no shorter for that, as it now handles cases that it left to an operator.

## Choices within it

- **Who leads.** An agent does not know which conductor is its own, and a new setting could be wrong. op-node starts only if its conductor leads, so each agent tries, and the one that succeeds records itself. Its Engine guard lets no block begin before that.
- **A stop is not quick enough.** An agent looks every 100 ms, and a second sequencer can seal in less. So the guard refuses it, by the last record that the agent has seen or saved.
- **No enforcing from memory.** An agent that was cut off from Belay, and kept the batcher stopped by its old copy, would stop a chain that the others had repaired. So it touches nothing without a fresh reading.
- **Late stops.** A reading and a call cannot be one step. An agent that stops the batcher or pauses a conductor remembers that, and undoes it if its next reading shows the rebuild over. That is in memory only: a saved note would resume, a week later, what an operator had paused since.
  That was taken to be enough, and it was not. Nor was a wait of 5 s: see [the bug](bugs/late-stop-of-the-batcher.md).
- **Who stopped the batcher.** op-batcher has no call that shows its state and changes nothing. A lost reply used to leave it stopped for an operator. It is now started, since any kill of the agent at that step would otherwise end the posting.
- **A restarted batcher** shows only to the one agent whose stop finds it running. So that agent raises a count in the record, and all wait anew. If it dies between the two, the others miss the restart. One agent with a lease could close most of that window, at the cost of a heartbeat and a timer. That was not built. [The chain now waits for its first batch](bugs/late-batch.md), so a missed restart undoes only the replacement.
- **The block that is lost.** A first design called that "kept". A standby without the block and a leader with it would then have undone each other's change for ever. So the end of the wait and the building of the replacement are two changes.
- **A standby that is quicker.** In one of 20 runs on a busy machine, the standby's agent replaced the block before the sequencer's had got into the record. That op-node then died, and the record said that no sequencer had run. So the first stage now lasts until the record has one.
- **A restore** can lose a record, or bring back an open one. An agent whose copy has a higher version puts that back. At first the copy took the whole record's place. But a standby with an older copy could have stopped the batcher meanwhile, and a closed copy then left it so: `TestWhatAnAgentStopsByAnOldCopyOfTheRecordIsStartedAgain`. The copy now keeps what the other had stopped.

## Across a restore, and beside 12f1ce31

All of these had real validators, agents and go-ethereum.

| Case | Result |
|---|---|
| Every validator is killed in mid-rebuild, and restored from before the record | An agent put its copy back, and the rebuild ended. But in every run one node stayed on the invalid block. Its agent waited for Belay to give the order or to agree on the replacement, and Belay waited for both nodes to agree. The first guess, that only the last look before adopting was refused, cured none of four runs. If Belay calls the block invalid, the record's replacement now does. |
| Both agents of 12f1ce31, with and without conductors | Three rebuilds each passed. |
| A standby of 12f1ce31, beside a new leader | The same. |
| A leader of 12f1ce31, beside a new standby | The chain went on, but the standby kept the batcher stopped until the leader was upgraded. It also took the old agent's pause of the conductors for an operator's. So the manual now upgrades the leader's first. |
| Both are upgraded in mid-rebuild, before each of eight steps | All passed. |

## Costs

- A rebuild needs a quorum from its start to its end. 12f1ce31 needed none after the replacement, if the chain had conductors.
- It needs the chain's key, and makes about 15 small records.
- A leader whose op-node dies for good, while its conductor lives, now waits for an operator to pass the lead on. 12f1ce31 resumed the conductors after five minutes, and they then started no sequencer below their record of the head.

## Three leads about the Engine API

- **`exp`.** The API defines only `iat`, and has nodes ignore other claims. So a token that is to last 2 s is dated 58 s back. go-ethereum refuses it after that: `TestAnAgentThatIsHeldUpUndoesNoSoundBlock`. No other node was run.
- **Zero hashes.** The API allows them only until a block is finalized. The agent now repeats the node's own tags, for two more reads before each of its forkchoices.
- **`--l2.follow.source`.** Such an op-node derives nothing, and the specs do not say what a reset then does. Nothing shows it beforehand. See [the bug](bugs/reset-ignored.md).

## What no agent can close

A forkchoice names no expected head. Take an agent that has read the head H, and sent a forkchoice. In one history nothing else happens. In the other, something with the node's secret makes a new block the head while the call is on its way. The agent has had the same replies in both, and the node gets the same call. So it undoes that block in the second, or the first never gets its rebuild. The premise is that only the agent moves the head: `round-the-agent`.

A second model looked for a cure after the fact: to keep the newest head that the node has shown, and choose it again. But the agent need never have seen the block, and the Engine API lists no block that has left the branch.
Where it has seen it, its second call is as blind as its first. So none is left to try.

To sign a sequencer's calls again, with a token of 2 s, would shorten their window and not close it. It was not built: a node that was slow for 2 s would then stop the chain, and not only a rebuild.
A third window could be closed. A call that had waited at a paused agent passed for new if its sequencer's clock was ahead: `TestACallThatHasWaitedUndoesNoBlockThoughItsSequencersClockIsAhead`.

## The rounds

`make rebuild-faults` has two sequencers on go-ethereum, their agents and three validators as real processes, and fakes of op-node, the conductors and the batcher. It pauses and kills each of 10 programs before each of 17 steps.

| Run | Result |
|---|---|
| First | Ended early, for a change of the agent. One round failed: a paused agent never woke, just as the shell that had started the run ended. Later runs had a session of their own. |
| Second, 335 rounds | One found [a bug](bugs/late-stop-of-the-batcher.md). One failed in the harness, which served a killed node no block that had come during the kill. |
| Third, with that bug cured | Nine programs passed all 34 of their rounds. The leader's node met the same fault of the harness. |
| The leader's node, with the harness mended | All 34 passed. |
| Fourth, at a load average of 700 | One of 339 failed, with [a bug](bugs/too-deep-for-geth.md). |
| Fifth, with an 18th step | Two failed in the harness. Its op-node published a block after it was deposed, and a clean restart lost a node's newest block. |
| Sixth | One found [a bug](bugs/batcher-taken-for-mute.md). |
| Seventh, with that cured | All 360 passed, at a load average of 300 to 500. |

A round takes about 5 s on shared cores. There was no load of messages, and each order came from a void.

## A second model's try at the late batch

It held back the first batch, and then killed or paused each of the ten programs just before the flush. With each pause, the rollup nodes also ignored the reset.
In 18 cases nothing was built on the unposted replacement, and the chain went on from the old branch once that was posted. The two with a lost host could not be played, as their harness demands that the standby goes on.
