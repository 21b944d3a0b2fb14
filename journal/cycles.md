# Cycles

Blocks of one timestamp may consume from each other. That is sound if their *logs* can be put in an order
in which each comes after the one before it in its block, and after the one that it consumes. If they cannot,
the blocks are invalid. A test that is too coarse invalidates sound rings, and none at all lets a message pay for itself.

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
invalidated for the cycle. The others fall in the ordinary cascade, which gives each its path back to the circle.

## Blocks that share a timestamp

The replay above had one cursor for each block, and knew a source block by its chain. Once a chain may have several blocks at one timestamp, a circle can run
through two of them: A1 needs B1, which needs A2, which comes after A1. So an edge now names its source block, and a cursor runs along a chain.

It is also driven by demand. It starts at the block that has just gained edges, and replays another chain only as far as a log is needed. It never looks at
that block's own ancestors, since a cycle through them would have been there before. Edges to earlier logs of the same chain, or to cross-unsafe blocks, are not kept at all.
So one chain alone cannot make the search long, and the 450,000 edges that once overflowed a record are dropped before they are sent. Others go in pieces of 32,768.

Two chains together still can: if they hand messages to and fro over many blocks of one timestamp, none of which can rise, each digest replays them all. That took
10 µs at 200 blocks and 40 µs at 2,000 (`-bench Tangle`), so the total is quadratic, in small steps. Blocks with very many edges also became dearer:
18, 20, 31 and 154 µs in the better of two runs, where the old code took 14, 18, 29 and 86 on the same busy machine. The table below is from before.
The search has since learnt to [skip most of such a tangle](bugs/d-tangle.md).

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
