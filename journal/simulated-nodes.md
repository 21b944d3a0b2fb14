# Simulated nodes

**Problem.** Belay now follows each chain through several nodes, so the simulator needs replicas, and nodes that mislead. `real-scale.yaml` has 363 nodes and
1.2 million logs a second, each in a transaction of its own, which is 1.3 GB a second as JSON. The simulator must carry that with room to spare, or its own delays are charged to Belay.

All figures are from a busy shared machine, in one or two runs each.

## What a replica copies

| Option | Cost for the hottest block of `real-peak.yaml`, with 77,000 logs | |
|---|---|---|
| A second listener in the sequencer's process | None | It would die with the sequencer, and could not be paused or cut off by itself. |
| Copy the receipts | 80 MB to each replica | Far more than 30 ms of lag between machines, and twice Belay's own traffic on the same links. |
| Ask the sequencer's node when asked | None until asked | A dead or paused sequencer takes its replicas' receipts with it, which is the very case under test. |
| **Copy the compact body, and make the receipts** | About 360 kB, and 0.35 s of CPU if anyone asks | |

Only the last was built: the first three fail by their nature, not by their numbers. The replica reads its primary's journal as a stream. A block is in that journal before it is
published, so the replica has it in hand when its lag is over.

Making receipts only on request would make a replica some 150 ms slower than a real one, and would flatter any design that reads from the sequencer's node alone.
Making them always would double the simulator's cost, even if nobody asked. So a replica prepares them as blocks arrive, but only while validators have asked it for new ones in the last 10 s.

Replaying the journal has a trap. A replica that was away would pass through every branch that its chain had tried meanwhile, and two that did so together would show Belay a rollback that never was.
The primary therefore leaves out moves that are over 500 ms old and have been replaced.

## What a node shows

Freezes, lags, lies and restarts overlap in a chaos run, and a frozen node may be killed. So each is one line in the node's journal, and what the node shows is a pure
function of those lines, its past heads and the time (`past.look`). A freeze is that same function at an earlier moment. No event has code to undo it, and none is lost in a restart.

A fork's blocks follow from its base alone, so liars need not talk to each other to agree. They stay out of the journal, or a lying sequencer's node would hand them to its honest replicas.

## A transaction for each log

| For the hottest block of `real-scale.yaml`, with 213,000 transactions | Before | Now |
|---|---|---|
| Signing | 39 µs each, so 8 s | Nothing: all carry one signature, which is valid for any transaction and gives each its own sender |
| The receipts' root | 610 to 630 ms, on one core (`types.DeriveSha`) | 80 ms, on several (`trieRoot`) |
| The list of hashes | Stored with the block | Made when someone asks for the whole block |

`BenchmarkReceiptRoot` and `BenchmarkSignATransaction` repeat these. The hottest block of `real-peak.yaml` takes 165 to 190 ms to build, and 0.74 s of CPU, of which 56% is Keccak.
With 32 transactions it takes 150 ms.

A chain that is catching up used to check a large block's messages, then build it, and only then check the next. It now checks the next while it builds.

## A wrong guess

The anchors bear the run's start, so validators first see them some seconds early. That seemed harmless. But Belay dates a node's first head by its timestamp, and took one
from the future to say nothing, so settlement counted as frozen until its first block. The first run of `node-faults.yaml` answered nothing from 4 s to 12 s.
A real chain can be configured before its launch too, so the fix was Belay's: a final head that is stamped up to a day ahead is not frozen until after that time.
