# Cycles

Blocks of one timestamp may consume from each other. That is sound if their *logs* can be put in an order
in which each comes after the one before it in its block, and after the one that it consumes. If they cannot,
the blocks are invalid. A test that is too coarse fells sound rings, and none at all lets a message pay for itself.

## Options

| | What it does with the scripts in `internal/safety/testdata/scripts` |
|---|---|
| No test | 7 fail: circular blocks rise |
| A cycle test on blocks | 5 fail: sound rings fall |
| A search over every log | Right, and it is what the naive model does. It needs every message, and its depth is the number of logs. |
| **Replay, with a cursor for each block** | Right, with no recursion, and needs only the edges that raise the highest log wanted from a source. |

The first two are among the breakages of `make mutants`.

Replay moves each cursor until it meets an edge whose source log has not been passed, and parks it on that source.
There was no cycle before the latest digest, so only what that block reaches is replayed. A block that has no digest
yet holds nobody up, so a late member is waited for and never refuted. Edges count as soon as they are known: a circle is
found even while one of its blocks waits for some other source.

**Rising together needs no code.** A ring's blocks are a consistent cut only all at once, at every level.

**Who is at fault.** Whatever is stuck waits for exactly one other cursor. Only blocks on a circle of such waits are
condemned for the cycle. The others fall in the ordinary cascade, which gives each its path back to the circle.

## Cost

A block of a 12-chain ring in which each has edges to each (`-bench Ring`; one run on a busy machine):

| Edges to each source | 0 | 1 | 10 | 100 |
|---|---|---|---|---|
| µs for a block | 13 | 18 | 30 | 100 |

So the 50 µs budget holds to some 300 edges in a block. Messages in random order leave few edges, about the logarithm of
their number for each source; messages consumed in the order of their emission leave one each. Each member's digest replays
all that it reaches, so a ring's cost is its members times its edges. Keeping cursors between records would save that, at
the price of more state to undo in a rollback, and was not tried.

`TestLongRing` winds one path through all 100,000 logs of 10 chains. Sound and circular together take 0.09 s.
