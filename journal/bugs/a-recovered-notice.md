# A-recovered-notice: `recover` applied a rollback that was never agreed

**How it showed.** A model that tested the operator's tools found it. A leader was cut off just as it wrote a rollback. The chain took that back, and the other voters finalized its consumer.
They were then lost. After `belay recover` at the old leader, the finalized block was invalid for ever.

**Cause.** A recovery took all of the voter's log for agreed. Its end may never have been, and a notice cannot be taken back.

**Cure.** A voter notes each notice that it sees agreed, in `log.counts` in its data folder. Unless every other voter could be compared, a recovery stops at the first notice that is not noted there.
Of the records after it, it keeps halts, resumes, keys and added chains, and asks about voids. The rest is read again from the chains, as after a restore.

**Test.** `TestARecoveryKeepsOnlyTheNoticesThatItsVoterSawAgreed`. The testing model's script, which needs luck to cut the leader off at the right moment, passes too.

**Cost.** A notice that the lost voters had agreed, and that this one held but had yet to apply, is now lost with them. `recover` says so. One more small file is written with each notice.

## What a second testing model found

- The note was written only when the counts beside the configuration changed. So a voter that had caught up from an old disk never brought it up to date, and a recovery dropped a void that it had served. It was not synced either.
  It now has what the folder's own log has given, and is synced (`TestDisk_AVoterThatCaughtUpFromAnOldDiskRecoversItsNotices`).
- A void that the voter held, and had yet to see agreed, was dropped. Nothing can read a void again, so the first mend kept them all. A third testing model then had one fail, and its block finalized.
  `recover` now asks whether to keep or drop each, and `--yes` does not answer (`TestARecoveryAsksAboutAVoidThatItsVoterHadYetToSeeAgreed`).

## What another survivor had served

A model that tested the operator's tools suspected this. The recovered voter held a rollback, and had not noted it. A running survivor had served it. `recover` dropped it, and the consumer was cross-unsafe again.
A voter's answer to `recover` now has its counts too. They count only for the records that both logs hold, as that voter's log may have gone back since it counted others.
A survivor whose log ends in an entry that the recovered one lacks shows nothing. Tests: `TestARecoveryIsGivenWhatAnotherSurvivorHadCounted`, and two more cases of the first test above.

## What stays open: A-doubtful-notice

The survivor's log ends in a rollback. In one world the others agreed it and served it, and it must survive. In the other they put something else there, and finalized the block. Its disk is the same in both.
`recover` takes the lesser harm: a rollback that still holds is found again, and a finalized block that falls never comes back. `TestARecoveryKeepsANoticeThatItsVoterHeldAndHadYetToSeeAgreed` is expected to fail.

If the others come back on old disks and every voter is simply started, the longest log counts, with its end. The testing model saw a finalized block fall that way, in 5 of 15 runs that aimed at it.
Every disk that held the finalization was lost. To drop that end instead would lose an acknowledged notice whenever every voter is killed just after one, and two disks go back.

## Since cured

[The seal](../seal.md) tells the two worlds apart. The counts in the data folder, the witnesses and the question about voids are gone, with their tests.
