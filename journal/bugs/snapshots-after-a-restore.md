# Snapshots said valid after a halt, though their files listed the voter that held it

**How it showed.** A voter was removed, and a restore brought it back. It held a halt, and went down. The other voters started from snapshots, and said valid in 0.3 s. Every file listed the present voters.

**Cause.** [The cure of a stale list](../joining.md#a-stale-list) let the memory files excuse a removed voter. A snapshot takes those back too. The promise had been narrowed to fit.

**With an archive there was no bug.** A start waits for it, and it has the restored log. Those cases passed before the cure.

**With none, two worlds have the same bytes.** In one a voter was removed, no file was edited, and all have stopped. In the other a restore has brought that voter back, and the rest are snapshots. So the first must wait.

**Cure.** With no archive, a voter excuses a name only if its own file lists it, and lacks one of the latest voters. If every file has the restored cluster's list, some voter fails that test, and a bootstrap needs them all.
A replacement by token passes it, as the newcomer lists itself, and nobody else lists the newcomer. The status and `belay doctor` now use the same rule as the bootstrap. They used to miss a sole voter.

| Also considered | Why not |
|---|---|
| Excuse nobody without an archive | It is the simplest, and a replacement by token would then stop the next full restart. |
| A restore refuses a name that any voter remembers as removed | Their memory may be lost. And the voter that comes in its place, under a new name, is as unknown to the snapshots. |
| Excuse a name that another voter's file lacks | It proves the same, and needs a new field in the reports. |
| The restore leaves a fence | A takeover is one, but the operator may vouch instead. Whatever is on the machines goes back with them. |

**Cost.** With no archive, a removal needs an edit of the files before the next stop of every voter. So does a replacement that such a stop cuts short, a reader that is made a voter in another's place, and one from `belay init member --voter`. The last two need an edit of only their own file.

**What is left.** The snapshots may have their old files too, as the newcomer of a replacement has. Nothing then differs from a restart of every voter, which is the limit `cloned-machines`. 12f1ce31 had the same limit.

**Tests.** `TestRestore_SnapshotsOfTheVotersThatHadRemainedWaitForOneThatWasBroughtBack`, whose two cases with no archive failed before. `TestRestore_WithNoArchiveSnapshotsOfEveryVoterAndItsFileLoseNoHalt` marked what was left.
The Spin model still takes each list to name the present voters, and does not check this rule.

## The rest, cured by the takeover

The table above turned a fence down, as the operator could vouch in its place. [That is no longer so](old-voters-boot-again.md): a restore that brings back a removed voter needs its takeover on settlement, and the snapshots read it.
The marked test passed as soon as a restore on the removed voter's machine needed one. With the restore on a voter that had remained it still failed, so the rule now looks at every name in `voters`. Both cases are in that test, which has lost its mark.

**Cost.** Such a restore needs one transaction on settlement. **What is left** is `old-voters-return`, and snapshots of every voter with no restore between.
