# A20: a follower missed a rebuild for good, or got a gap

This is the clients' part of A20.

**How it showed.** A notice came while the chain's node was behind, so the sequencer rightly did nothing. The node caught up, built on the invalid block, and was never told again.
And after every disk went back, notices' numbers were used again, below a follower's cursor.

**Cause.** `FollowRebuilds` asked the gate only at its start, though a rebuild has one notice however long it is owed. `FollowNotices` knew a notice only by its number.

**Cure.** Both clients, and Meridian's sequencer, ask the gate every second too. So they also work through a proxy that passes no WebSocket. `FollowRebuilds` outlasts a restore that has lost its chain.
`FollowNotices` subscribes from one notice before its cursor, and compares that notice's time, cause and fault with those that it holds. If they differ, it ends with the error of a cursor that is too old.
At its start it reads the notice at the cursor that it was given. Meridian's sequencer moves its cursor back, where it would have asked for ever with the old one.

**Tests.** `TestNotice_ARebuildThatCameWhileTheNodeWasBehindComesAgain`, `TestNotice_AChainIsToldToRebuildAfterEveryVoterCameBackOnAnOldDisk`, `TestNotice_ASequencerIsToldOfARebuildAfterEveryDiskWentBack`,
`TestNotice_AFollowerGetsAnErrorAndNoGapAfterEveryDiskWentBack`, `TestFollowingRebuildsOutlastsAClusterThatHasLostTheChain`, Meridian's `TestARebuildThatIsOwedIsDoneThoughNoNoticeComes`, and three in TypeScript.

**Cost.** One call of the gate a second for each follower, and one notice more for each subscription. A cursor is too old one notice sooner.

## Tests that were replaced

TypeScript's "after a gap the client subscribes again, from its cursor and with its key" has its gap one notice later, as the client now subscribes from one before its cursor. It wants the same request.
