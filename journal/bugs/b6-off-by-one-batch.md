# B6: a batch that is off by one displaced sound blocks

**How it showed.** A batcher skipped a block while its chain's node restarted, or the node took 1.5 s over that header. The published blocks were rolled back, and their consumers were invalid for ever.

**Cause.** After a second, an error or a timeout counted as "no node has that header". So did the word of a node that was catching up. Sending a chain back had the same flaw.

**Cure.** `watch/place.go` asks every node until one serves the header. The batch is believed without it only on one of two facts.

- Every node that is heard has said that it lacks the block, a second after the batch was seen, and `agree` of them have caught up.
- Nodes that are heard have withheld it for 7 s. That time stops while too few are heard and have caught up, and begins again while they catch up. A run of misplaced batches shares it.

The second is a timer that leads to a notice. The promises demand it: a conflict's "10 s run from when it is on settlement, whether or not its blocks can be read".
It can still displace sound blocks, but only if every node that has the header withholds it for 7 s while it answers for its head, or if no node has it any more. The chain could undo the same blocks with a sound rival.

**Tests.** `TestBatch_NoFalseNoticeIfABatchIsOffByOneWhileItsChainsNodeRestarts`, `…AndItsHeaderIsSlow` and `…WhileItsChainsNodeCatchesUp`, `TestBatch_NoChainIsSentBackToAMisplacedBatchWhoseHeaderIsSlow`
and `TestBatch_OneNodesHeaderShowsThatABatchIsOffByOne`. `TestAConflictIsReportedThoughNodesThatAreHeardWithholdItsHeader` shows that the wait ends.

**Cost.** A conflict whose header is withheld, even by one node while the others lack it, takes 7 s and not 2. A stream of misplaced batches takes 7 s and not 4. A validator that does not hear a chain reports no conflict of it
unless it has the header.

## What a separate model's review found

A chain has no block time, and its only node comes back empty and stays so. An off-by-one batch displaced a sound block after 7.2 s, as that time ran while the node was heard.
But a node that is behind is not healthy, and the conflict's clock then stands still. So does the 7 s now (`TestBatch_NoFalseNoticeIfABatchIsOffByOneWhileItsChainsNodeStaysEmpty`).

A head that stays low for 8 s is a rollback whatever the truth, and the wait for a header must not hide that (`TestAConflictHidesNoRollbackThatALowHeadShows`).
At first its nodes then counted as caught up, and the batch was believed. If that was off by one, and no node had its header, it displaced the sound blocks under the low head too (B6-under-a-low-head).

The rule that this broke: a low head is a rollback by decree, and says nothing of its node. So the gate now reports a rollback that is ready before a conflict, which may yet wait for its header.
And a node whose head has a child that was rolled back with no announcement has not caught up, until it builds. The second timer of a low head, in `place.go`, is gone.
`TestBatchThatIsOffByOneDisplacesNothingUnderALowHead` shows it.

If the chain has indeed rewound, and the batch is a true rival whose header no node serves, the replies are the same. That conflict now waits for the chain's next block, and is listed under C-slow-chain:
`TestConflictIsReportedThoughItsChainHasRewoundAndBuildsNothing`.

**Cost.** A true conflict is not reported while its chain's nodes stay below the settled head and lack its header. Its blocks get retry meanwhile.

## Tests that were replaced

`TestAHeaderCanBeAskedOfAllNodesAtOnce` tested `HeaderAtOnce`, which is gone. `TestBatch_OneNodesHeaderShowsThatABatchIsOffByOne` has the same node that holds its reply, and one that denies the block too.
The guard for a denial after a restore now has its own story, `TestRestore_ADeniedHeaderUndoesNoFinalityAfterARestore`.

`TestAConflictHidesNoRollbackThatALowHeadShows` expected the notice of a conflict, on the word of a batch whose header no node serves. It now expects that of the rollback, which fells the same blocks.
If the batch is a true rival, the cause should be the conflict, and if it is misnumbered, the rollback. The replies are the same, and the blocks must fall in both. That is the open bug B6-wrong-cause.

## Cured after de916af3

No notice rests on a posted block until its header is read, and a low head under it waits too. See [doubts](../doubts.md).
