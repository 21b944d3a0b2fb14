# D1: one chain's backlog slowed every record

**How it showed.** One chain was retired. Another published 250,000 blocks, served no receipts, and announced rewinds of made-up blocks at the pace
of its ration. After 20 s a halt was not acknowledged in 30 s, and a third chain's rollback was not reported.

**Cause.** To find the first block that needs some other, the core read every block above `Matched`, of every chain. While any chain was abandoned it did
so after every record, at 30 ms a time. Every cascade did too, with no abandon, so a chain could do the same harm by really rolling back its top block.

**Cure.** Each chain has an index of its blocks above `Matched` (`internal/safety/unmatched.go`): an immutable trie in which each node has the highest
block that anything under it links to, or waits for. Each such search now follows one path down it. To skip the chains that a record has not changed was tried first. It leaves
the scan in every cascade, and in each of the chain's own records.

A sibling: two chains can tie many blocks of one timestamp into a *tangle*, each consuming from the other's next. If the last cannot rise, finding a level takes a step for each
block, and did so after every record. The core now remembers how it last found each level, and leaves alone the chains that cannot have risen since (`stuck.go`).

Another: an announcement that waited for a batch had all its chain's waiting batches searched after every record. That is now done only when they change (`TestNoOtherRecordSearchesTheBatchesThatAnAnnouncementWaitsFor`).

A digest that adds to a tangle still read all of it. That is [D-tangle](d-tangle.md).

**Tests.** `TestNoOtherRecordReadsATangleOfTwoChains`. `TestNoRecordReadsAChainsBacklog` makes a backlog unreadable, and applies eight kinds of record. It does not depend on the machine's speed. The audit of invariants holds the index against the branch after every record.
`TestAnnouncement_AChainWithALongBacklogStallsNobodyByItsAnnouncements` is the first case, with real validators. It is built only without the tag `invariants`, whose audit reads every block.

**Cost.** About 200 bytes for each block that is digested but not matched, and about a fifth more allocations for each block in `BenchmarkCore`. No format changes: the index is rebuilt from a checkpoint.
