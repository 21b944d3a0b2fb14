# The graph's shape

Every question that the core answers is the largest consistent cut under some ceiling. What a block
must hold for that was the first decision. The budget, with 15 minutes of blocks not yet final and every
chain consuming from every other: 50 µs for a block and 1 ms for a 5-block cascade at 12 chains; 1 ms
and 10 ms at 120. Neither should grow when finality stalls.

## Three shapes

- **Messages.** Keep every message, and walk them.
- **Links**, the first design. Keep each block's highest source on each chain. A block's links say
  nothing of its ancestors', so a chain is scanned up from the last consistent cut. A chain whose turn comes
  before its source has been lowered is scanned to the top for nothing, and again on the next pass.
- **Reach.** Keep the highest source that the block *or any ancestor* has on each chain. That never falls
  along a branch, so one look at the top clears a chain, and otherwise bisection finds the place.

One 5-block cascade, with each shape stripped to its loop over plain slices
(`go test ./internal/safety -run xxx -bench Shapes`; one run, on a busy 32-core Xeon):

| Chains | Not final | Messages (6,667 a block) | Links | **Reach** |
|---|---|---|---|---|
| 12 | 15 min | 88 ms | 118 µs | **1.7 µs** |
| 12 | 12 h | 3.4 s | 7.8 ms | **2.3 µs** |
| 120 | 15 min | 500 ms | 15.5 ms | **149 µs** |
| 120 | 12 h | 29 s | 459 ms | **218 µs** |

Links miss the budget at 120 chains, and at 12 once finality stalls, which is just when an operator least
needs another problem. Scanning links downward, stopping by timestamp, might do for a cascade; it was not
tried. It would not do for cross-safe when one chain withholds its batches, as that cut lies far below its ceiling.

Reach costs 8 bytes for each chain in each block, however few sources the block has.

## What follows from it

- **A reach holds heights, not hashes.** A link's hash is checked when it arrives, and dropped. That is safe
  because everything that reaches a height falls before the height is used again.
- **A state is a persistent value.** `Apply` shares what it does not change, so a snapshot costs nothing more,
  and `Apply` doubles as a dry run: of a record that might be worth appending, and of an exposure.

## The core itself

`go test ./internal/safety -run xxx -bench Core -cpu 4`. A block is its head and its digest, snapshots
included; all blocks of a timestamp are one ring, with an edge from each to each. Microseconds, three runs,
on a machine with a load average near 40:

| Chains | Not final | Block | with one chain not posting | Cascade | Heap | Checkpoint |
|---|---|---|---|---|---|---|
| 12 | 15 min | 15, 15, 16 | 21, 20, 20 | 46, 45, 43 | 1.6 MB | 0.6 MB |
| 12 | 12 h | 19, 19, 18 | 29, 30, 29 | 48, 46, 46 | 76 MB | 32 MB |
| 120 | 15 min | 128, 117, 121 | 268, 248, 280 | 571, 645, 594 | 66 MB | 19 MB |
| 120 | 12 h | 138 (one run, `-longstall`) | not run | 950 | 3.2 GB | 1.2 GB |

With the load average at 100, the worst of three runs were 43 µs and 104 µs at 12 chains, and 250 µs and
1.0 ms at 120. Messages from earlier timestamps cost nothing, as the core never sees one. For those of the block's
own timestamp, see [cycles](cycles.md).

**Time is not quite flat.** A stall 48 times as long makes a block a quarter to a half dearer at 12 chains: bisection and the persistent
lists are logarithmic. **Memory is not flat at all.** A stall of 12 hours is harmless at 12 chains, where a checkpoint then takes
0.5 s to encode. At 120 it takes 13 s, and is far larger than the agreed log should carry. Saving each reach as its
difference from the parent's would shrink it; that has not been done.

At first a block kept its same-timestamp edges until it was final. They are of no use once it is cross-unsafe,
and dropping them then took the heap from 113 to 76 MB in the second row, and from 149 to 66 MB in the third.

## Many blocks at once

Each new link was passed on to all of a block's descendants. With 20,000 blocks arriving at once, each consuming its parent's log, that was 200 million
updates, and no cascade or halt got through for 30 s. The benchmarks had missed it because they digest each block before the next arrives.

Now a block takes on its ancestors' reach only once it and they are matched, after which it never changes. Above that a block holds just its own links,
and a cut scans those. The price is that scan, on a chain that has many blocks waiting. All figures are from a busy shared machine:

| | |
|---|---|
| All 20,000 digests (`-bench BurstInTheCore`, 12 chains) | 200 and 215 ms; the slowest record 4 ms |
| An unrelated cascade, with 10,000 still undigested | 0.3 and 0.4 ms |
| A halt, likewise | 7 µs |
| Three real validators (`go test ./test/stories -run xxx -bench Burst`), three runs | worst cascade 153, 150 and 148 ms, of 120; worst halt 36, 20 and 42 ms |

The last row's cascades include the 50 ms for which a rival must stand, and up to 100 ms until the next poll. With this, disputes and shared timestamps, an ordinary
block at 12 chains went from 16 or 17 µs to 20 or 21, and a cascade from 43 or 46 µs to 52. At 120 chains the difference was within the noise.
