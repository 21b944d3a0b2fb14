# B9: nodes that had just frozen caused a false notice

**How it showed.** In four ways, each with a source whose blocks take over 7 s, or that had rewound and built nothing.

**Cause.** Where the next block would come too late for the cascade's 10 s, Belay did not wait for it.

**Cure.** Rule 6 of [the gate's rules](../read-or-unreached.md). A conflict waits for a block of settlement that comes a second after it was seen, unless the chain's own nodes show the posted block.

A source that has rewound and built nothing was left open at first, as the wait for its next block might never end. A separate model's review showed that it does end: a head that stays low for 8 s is a rollback, "whatever the truth".
So its late consumer falls once its nodes have moved, or have stayed low for that long. See `Finding.shown` in [`proof.go`](../../internal/verdict/proof.go).

**Tests.** The tests named `TestTwoWorlds…`, and `TestNodesThatHaveJustRewoundRefuteNothingUntilTheyHaveStayedLow`.

**What is left of B9.** If the nodes stay frozen for those 8 s, the consumer of a log that was built again unseen still falls, though containment says that it stands. The exception for a low head allows that,
and the Rules demand the notice of a late consumer "even if the source never rebuilds". No reply tells the two apart. `TestCascade_TwoWorldsASourceFrozeForLongAsItRewoundAndHasBuiltTheSameLog` is expected to fail.

**Cost.** The open bugs C-slow-settlement and C-slow-chain. With 12 s settlement, a conflict that its chain ignores takes about 12 s.
The late consumer of a source that builds nothing falls 8 s after the rewind, and not at once.

If no node is low, as the sequencer's is dead and the replicas keep the announced branch, it waits until the chain moves. That is the open bug C-idle-source. In one world the chain has built nothing, and the notice is due.
In the other it has built the same log again, and the replicas have frozen. The clock stops once they count as frozen, so only a chain with blocks over 2.5 s apart is late by the promises.

## Tests that were replaced

Two unit tests demanded a refutation by nodes that stood still: the last case of `TestAFallenLogIsAbsentOnlyIfTheNodesShowThatItsHeightIsUnbuilt`, and the second half of `TestNodesThatAreOffBranchShowALogAbsentOnlyIfTheyMove`.
The first now has no block time, like its other cases, and its old scene is in the new test above. Both demand the refutation after 8 s, and none before.

## Cured after de916af3

A consumer from after the notice now waits until its source builds. See [doubts](../doubts.md).
