# Elections with no deadline

**The problem.** In the simulation of whole clusters, a connected majority had no leader for 9 to 11 s, at an election timeout of 500 ms. A cascade has 10 s.
The promise is now that a quorum has a leader within ten timeouts, whatever came before.

The cause was three things together. A voter whose log was too short to win still stood. Each failed election lengthened everyone's wait, by four timeouts, up to twenty.
And raft asks for votes only once, so one lost message was a failed election. The growing wait was there for slow links, where any fixed wait elects nobody.

**The rule** (`internal/raftlog/protocol/election.go`). No election has a deadline, so no wait need grow.

1. A voter that hears no leader says in its heartbeat which voter it *backs*: one that is standing and may still win, or else the one with the best log that could win.
2. A voter stands once a quorum backs it.
3. It asks for the votes five times a timeout, in the same term. It stands again only when the heartbeats show that too many of this term's votes are spent.

Heartbeats also carry each voter's term, so that nobody stands in an old one.

**The other way** was to keep the waits, and add a check of logs before standing, and repeated requests. That confirmed the cause, and was not measured further.
By its constants it cannot keep the bound: a voter still waits twenty timeouts after five failures, and three for each voter with a better log. Raft's own pre-vote needs
raft's election timer, which [never runs](raft.md#choices).

## Measured

In the engine's simulation, with a timeout of 100 ms and links of 1 ms. The time is from the end of the faults until an append is committed.

| | Before (aadf8e7) | Now |
|---|---|---|
| After 4 s of pauses, partitions and losses, 1,400 storms: p99; worst | 808 ms; 1,826 ms | 30 ms; 47 ms |
| Two voters left, after requests for votes were lost for up to 10 s: worst | 1,959 ms | under 100 ms, which the test demands |

`go test ./internal/raftlog/protocol -run AfterAStorm -seeds 467` runs those storms. The two columns' storms are drawn alike, but are not the same ones.
A killed leader is still replaced within 15 ms there, and a paused one within 125 (`TestFailover`, unchanged). Failover between real processes was not timed again.

The [full simulation](returning-voter.md#the-simulation) times every stretch in which a quorum has no leader, while other faults go on, and fails at ten timeouts.
The longest in 3,000 seeds was 950 ms. That is close. In that seed, 2366, the leader was paused three times in a row, and a voter had just woken from a pause of its own.
A link that loses a fifth of its messages counts as down.

## What else stood in the way of the bound

- **Patience.** An overloaded validator is given longer before it counts as lost. That was up to ten timeouts, which left no time to elect. It is now seven.
  So a validator that stalls for eight timeouts is now replaced, where it used to be waited for.
- **A promotion that only one voter had heard of.** The leader commits a rejoining voter's promotion, tells that voter, and dies. The other survivor has the longer log, but
  still counts on the dead leader's vote, and not on the new one's. Neither could ever win. We found this by reading, and no seed has drawn it. A voter now commits a roster that it holds when another says that it is committed.
- **Repeated heartbeats.** One seed in 6,000 broke the bound, as a leader that was cut off kept receiving copies of old heartbeats. They are now numbered. Only the simulated network repeats messages.
- **A lost hand-over.** Raft takes no proposals for ten timeouts while it waits for one. The leader now calls it off after two.
- **A removed leader.** It votes until another leads and demotes it. If its hand-over failed, it tried again only after 50 timeouts, and now does after four.
  Until then the others may still need its vote, and `belay members remove` does not return. A fault in that moment can still leave the remaining voters without a leader.

## The price

Voters wait for the best of them to notice the loss too. With five voters, three used to be enough. And raft has no call for "take this term" or "this is committed",
so the engine steps it with a reply and a heartbeat that nobody sent.
