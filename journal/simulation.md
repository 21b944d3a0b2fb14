# Simulating whole clusters

## The problem

Only the core, the verdicts, the log's protocol, the read barrier and the digest planner were passive. The code that joins them has
goroutines, 22 `select` statements and about 100 calls to the clock. It could be tested only with real processes, at 75 s a seed, and a
failure could not be replayed. Yet half of the guards that matter are in that code: that a halt is confirmed before it is acknowledged, for one.

## The options

| Option | For | Against |
|---|---|---|
| Make the rest passive too, and write a second shell for the simulation | It is how raft and TigerBeetle do it. | About 2,500 lines become state machines. "Fetch, wait for agreement, compare, read again, report" is clearer as it stands. And the real shell, with whatever is left in it, is still not simulated. |
| `testing/synctest` | It is in the standard library. | It does not replay: `select` and equal timers are random. It has one clock, and cannot pause or kill some goroutines. |
| Pass a clock and a scheduler to everything | It needs no tool. | Every `select` becomes a call through an interface, on the path of a check too. |
| **Rewrite the source as it is compiled** | The product does not change and pays nothing. Its goroutines are simulated too. | A tool of 310 lines, and some Go that the product may not use. |

Only the last was built, so the others have no numbers. [gosim](https://github.com/jellevandenhooff/gosim) has the same idea, and applies it to
the whole standard library. Here 15 packages are rewritten, by syntax alone.

## How it works

`test/simulation/build` gives the compiler an overlay, in which `go`, `select`, channel operations, timers, contexts and random numbers call
`test/simulation/sched`. That runs each goroutine as a coroutine, one at a time, in an order drawn from the seed. Each process has its own clock.
Lines keep their numbers, so a panic points into the real source.

A function with a namesake in `build/_standins` gives way to it. Those are all that is imitated:

| Stand-in | So this is not simulated |
|---|---|
| `peer` | TCP, TLS and the mesh's queues. The handlers, and HTTP between validators, are real. |
| `ethrpc` | JSON-RPC, and the checking of hashes and receipt roots. Old final headers are found by their parent links, and not by a vote of the nodes. The choice of a node and the hedging are real. |
| `store` | The log's file format. |
| `logindex` | The index's files, its pacing and the archive. A restart always finds it empty. |
| `validator.Serve` | The listeners, with their limits and `wait`. Clients call the validator's methods. |
| `cluster`, `bulk` | Checkpoints come every 8 KB, and bulk work has no threads of its own. |

The log's own simulation stays, for it changes the voters and scripts scenarios. This one runs the log's real shell, and shares with it only the
idea of a disk, and the premise under which one may be swapped.

## What it costs the product

Under `internal`, do not range over a channel, pass arguments in a `go` statement, or wait while holding a mutex. The second fails the build. The
other two hang the simulation. Work takes no simulated time, and a goroutine is interrupted only where it waits, so data races are left to the race detector.

## Speed

The first version ran 87 to 100 simulated seconds for each second of a core, on a busy shared machine. The log's heartbeats took about 40% of that,
mostly to decode RLP. With an election timeout of 500 ms in five seeds out of six, and the default of 100 ms in the sixth, it runs 120 to 140.

## The model of the truth

It keeps whole blocks and single messages, and is small because no log is emitted twice and no chain returns to a branch that it has left. So
neither of those is simulated, nor are abandons, added chains, changes of voters, or blocks that share a timestamp on one chain. It judges wrong
answers, notices, halts, the time of a cascade and recovery, but not whether a retry was needed. Meridian covers these.

A notice may trail the truth by the nodes' lag. While settlement's nodes still show a batch that it has dropped, a notice can rightly replace a sound block, and
fallen blocks can return. The model cannot follow that. It stops the run, and counts it as cut short.

## Wrong guesses

- The first fault that spoiled a validator's state added a key, and nobody noticed: the fingerprint left keys out. That was a bug in Belay.
- The fault could then spoil two validators in the same way. They outvoted the third, rightly. It now spoils one at a time.
- Until that was mended, one defect of `scripts/simulated-defects.sh` seemed to be found, and was not. Read what the table says was broken.
- The judge at first excused, as trailing, a rollback of blocks that Belay knew only from a dropped batch. A second reader refused that: the chain had
  never dropped them. It was a bug in Belay.
- 4,500 seeds with one failure seemed to say that one bug was left. 100,000 gave 27 failures, of at least six kinds. Seven were false rollbacks
  from a limit that we had written down as harmless: a starting validator assumed that a lone node had shown every agreed block, and a batch can
  bring blocks that no node has shown. The rule's own model missed it because it has no batches.

[Testing](../docs/testing.md) has the results, and the bugs that it found.
