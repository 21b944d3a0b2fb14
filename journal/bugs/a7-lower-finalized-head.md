# A7: a restored cluster showed a lower finalized head

**How it showed.** The cluster took settlement for wholly read, and showed the backup's finalized heads, if a validator ran through the restore, or settlement's node had been behind, had refused a request, or was frozen.

**Cause.** The goal was what each node *first* called final in the life of the process. Any error counted as "nothing is final".

**Cure.** `internal/verdict/restored.go`. After the confirmation, a node must be seen to move, and is then asked what is final. An answer below the backup's does not count.
Only an answer that says so means that nothing is final (`ethrpc.NothingFinal`). No timer turns a refusal into one.

The same mistake had siblings:

- A notice gave the backup's finalized head in `old` and `new`. It is now null until the chain has caught up.
- `belay_exposure`, and `belay_block` for settlement or for a block that the backup holds rolled back, answered from the backup. They now say retry.
- A chain that was added after the confirmation, but before settlement was read, showed its anchor as finalized.
- A record that was judged in the lost log could count in the restored one. Revisions now go on from the notices' base.

**Tests.** `TestRestore_ARecoveryBesideARunningReaderShowsNoLowerFinalizedHead`, `TestRestoreShowsNoLowerFinalizedHeadWhateverSettlementsNodeSaidFirst`, `TestRestoreWaitsForAsLongAsSettlementsNodeWillNotSayWhatIsFinal`,
`TestSettlementIsWholeOnlyByANodeThatMovesAfterTheConfirmation`, `TestRestoredClusterReportsNothingOfWhatItHasYetToRead`, `TestNoConclusionOfALostLogCountsAfterARestore`, and the property of restores.

**Cost.** Catching up takes up to one block of settlement longer. If settlement has nothing final, and its nodes say so in words that Belay does not know, it waits until something is.

## What a separate model's review found

The audit had been made to accept a null finalized head after a restore. It does not hold such a record against that rule at all, so the exception was taken out again. The core's model says exactly when the head is null.
