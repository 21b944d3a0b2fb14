# Saying what is wrong

**Problem.** With one chain dead and nine held up behind it, `belay status` said `ok` for the nine. It said the same for ten chains that had stopped
finalizing, and exited 0. The alert for that took an hour. The command, the console and the alert rules each had their own idea of trouble, and none remembered anything.

**The validator makes one diagnosis,** in `internal/diagnosis`, and `belay_status` carries it. The command and the console only print it, and the metrics behind
the alerts for stalls come from it. Making it in the command was simpler, but a command sees one moment, and so cannot say "since when", or "late". The package is
passive: it is shown a survey once a second, and its tests play hours in milliseconds.

## When is a chain stalled, and by whom?

The first rule timed each chain's cross-unsafe head, and asked the core what its next block waited for. [Two hours of attack](hostile-rounds.md) got past it in eight ways. Any rise restarted
the clock. A block that was cross-unsafe but in doubt was not timed at all. A source was blamed for being named. And any other trouble of a chain hid the one command that would have helped.

**Time the block that waits.** Once a second, a validator notes for each chain the blocks that it cannot vouch for as cross-unsafe, and the chain at the root of that. A chain is stalled
once one of its blocks has been held by the same chain at 11 of the last 60 looks. They need not be in a row, and it does not matter how many causes that chain has made meanwhile.

**Blame a chain only for its own fault.** The trace follows a block's links to a block that lacks something itself. Any chain can name any block of another, so if that block waits for a source,
the source is blamed only if the named block is unread, in doubt or kept out, or the source has a problem. Otherwise the block that names it is. A look counts only if the block now at fault existed by then:
the first version lacked that, and blamed a healthy chain whose every new block was awaited for the 200 ms that it took to read.

**Advise one command, which must work.** A void fells all that links to a block. An abandon fells all that waits for a chain's unread or unposted blocks. So the trace's last step decides
which to advise. If the root is abandoned already, it is a void of the block that waits. No forced abandon is advised until somebody has waited for 10 s: it used to come with every rebuild that was owed.
The first version advised a plain abandon if the root looked silent. A node that answered, but uselessly, got that refused for ever, so the way out is now always one that cannot be refused.

| Option | Why not |
|---|---|
| Try each command on a copy of the state, and advise the first that works. | Not built. It needs no reasoning about the core, but a trial undoes up to 262,144 blocks, each second, at a hostile chain's choice. |
| Always advise a forced abandon of the root. | It frees nobody if the root's block is posted and waits for a third chain. |
| Keep a stall on show for a few seconds after it lets go. | Its advice would then be to undo blocks that are well. The price is that a stall which comes and goes also does so in `belay status`. |

[`diagnosis_advice_test.go`](../test/stories/diagnosis_advice_test.go) has a story for each attack. In each, the operator runs only the command that is advised, and any command against another chain fails the test.

It leaves some things out. A chain that holds others up for under 10 s in each minute is not named. Nor is one that runs ahead of a source whose blocks take longer to read than to build. If a chain shows a block to another's sequencer but never to its own nodes, the consumer's block is the one
to be voided: the two cases look alike. And a validator that is catching up cannot tell that from a node that is slow, so the advice says to rule it out first. One that is overloaded, or [cannot see settlement](bugs/d5-blind-advice.md), advises no such command.

## When is a batch late?

| Option | Why not |
|---|---|
| a fixed limit, which the alert had | An hour suits a chain that posts each half hour. A chain that posts each 10 s has by then held up everyone for 360 batches. |
| a setting for each chain | One more number to look up for 120 chains, and to keep true. |
| **three times the longest of the last eight waits, and at least a minute** | Chosen. |

A wait ends once all the blocks that were unposted at its start are posted. At first any batch ended it, and a chain that posted one block every 4 s was never late.

The clock runs only while something waits, so an idle chain is never late. Settlement's finality is judged in the same way. In a simulated network with a batch
each 10 s, one chain stopped posting. When `status` was asked 75 s later, it named that chain and the eleven that it held up.

An outage would teach the rule that hours are normal, so a wait counts only up to the limit that was in force. Each outage still triples the limit, for the next eight batches.
A validator that has seen fewer than two waits allows 30 minutes. So one that restarts during a stall takes that long to notice it, and a chain that posts
hourly is called late twice after each restart.

## What counts as wrong?

Everything, including one node of three that is behind, or a validator that is down. Those are marked as warnings and listed last, but `status` exits 5 for them too.
The price is that a script sees brief troubles: with 120 chains on a badly overloaded machine, 1 call in 100 caught a head that the validator could not vouch for just then.
The alerts wait 30 s or more.

## Measuring a block time

A node is frozen after four block times, so a block time that is too short stops a chain, and none at all lets a frozen node be believed. `belay init` takes the
median of the last 100 gaps, and gives none if a gap, or the time since the head, is over three times that.

One outage among those blocks would leave a real chain with none, so the longest of twenty or more gaps is ignored.

A wrong guess: on the demo, `init` found no steady pace for any chain. I blamed a first block dated before the launch, and ignored the oldest gap too. The timestamps
were in fact even. The chains were seconds old, with fewer than the four blocks that are needed. That rule is gone again, and `init` now says why a chain may get none. A chain that makes blocks on demand can still pass for steady if it has been busy
throughout. `belay doctor` measures again, and warns of a difference.
