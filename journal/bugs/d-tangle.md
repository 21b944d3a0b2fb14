# D-tangle: each digest read the whole tangle that it added to

**How it showed.** Two chains tie many blocks of one timestamp into a *tangle*, each consuming from the other's next, so that none can rise before the last. Each further digest read them all, and every other record waited.

**Cause.** Two searches began afresh each time. The search for a level came down the tangle a block at a time. The search for a cycle replayed every edge of the timestamp.

**Cure.**

- **Levels** (`stuck.go`). The last result was used only before a search, and only for chains whose top had not changed. It is now tried after each pass, so a search ends once it has come down to the blocks that
  were searched before. A check at local-unsafe, which made the same search, uses it too.
- **Cycles** (`cycle.go`, `furthest.go`). Of the edges that a chain passes at one go, only the furthest into each source is followed, as it needs all that the others do. A second trie has those for any run of blocks.
- A declaration that has edges is now refused. No validator makes one, and its edges could have outlived their source.

With 520,000 blocks in the tangle, a digest took 16 µs on average.

**Tests.** `TestADigestDoesNotReadTheWholeTangleThatItAddsTo`, `TestNoShapeOfTangleIsReadByADigestThatAddsToIt`, `TestVouchingDoesNotReadATangleThatCannotRise` and `TestADeclarationHasNoEdges` fail without the cure.
`TestLongTanglesHaveTheCyclesAndLevelsThatAPlainSearchFinds` holds both searches against plain ones, and passes before and after. The audit of invariants checks the new trie after every record.

**Cost.** In single runs on a busy machine, a block of `BenchmarkCore` took 37 µs against 32, and one with 100 edges to each source 340 against 236. The trie takes a few hundred bytes for each block that has edges and is not cross-unsafe.
Where a block closes several cycles at once, the notice may name another of them as its ring. The same blocks fall. No format changes.

## What a separate model's review found

Both searches are right. `TestTanglesThatFallReturnAndAreRestoredHaveWhatAPlainSearchFinds` adds rollbacks, returns, pieces, finality, checkpoints, restores and new chains. Once, 2,500 of its histories, with 12,000 cycles, were also held against the old searches.

But a log of baa0000 is replayed after an upgrade, and a notice that had been served could then name another ring, and another block as its fault. For such a record a cycle is now named by the old search
(`TestAnEarlierLogsNoticeNamesTheCycleThatItNamedThen`). That search was once run beside baa0000's own code, on 1,000 such histories, and named the same ring every time. A checkpoint holds its notices whole.
A log that was written between baa0000 and a9fea35 gets no such care, and no move from one is promised.

## What stays open

Both were measured with 520,000 blocks, on a busy machine.

- The record that lets a tangle rise drops each block's edges, which took 2.2 s. That happens once for each block. `TestTheDigestThatLetsATangleRiseDoesNotReadIt` is expected to fail.
- If the top of a tangle that has risen is in doubt, finding what can be vouched for comes down all of it, which took 0.3 s, and checks wait for that. `TestVouchingDoesNotReadATangleWhoseTopIsInDoubt` is expected to fail.

A cure needs the core to keep a tangle as one piece, and to spread one record's work over several. That is a large change to it, and was not tried.

## Since closed

Neither needed the tangle kept as one piece, as neither needs to be exact (`tangle.go`).

- **Edges are dropped only to save room.** If over 64 blocks of a chain rise at once, they leave the index at one go, and keep their edges until they are final. That is no more than they held before they rose.
- **A smaller cut is only a retry.** When vouching has lowered a chain 64 times within one timestamp, that chain goes straight to its floor. An honest chain has no such run of blocks, so it loses only what rests on the colluders.

A rollback of a tangle's top still comes down all of it, exactly, as does the warning before it. Its notice must count those blocks anyway.
