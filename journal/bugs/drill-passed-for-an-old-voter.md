# A machine that had run a drill passed for an old voter's

**Who found it.** A model that was testing [the cure for voters that boot again](old-voters-boot-again.md), before its release.

**How it showed.** A standby site ran a drill, and its data folders were deleted. The real voters, which had no archive, lost power. A real restore at the standby site was confirmed with `--voters-stopped`, and asked for no takeover.
A halt was acknowledged. The old machines booted, and said valid. A first restore with the wrong `takeover.hex` did the same as the drill. Each showed in 2 of 2 runs.

**Cause.** Any restore that has run leaves memory files like an old voter's. The note that tells them apart was kept only while a takeover was owed, and neither of these restores owes one.

**Cure.** The note is kept after every restore elsewhere, until a takeover that stops the old voters is posted. So it stays after a drill, and after a restore with no takeover to post.

| Also considered | Why not |
|---|---|
| The note `drilled` in the index | It goes with the data folder, and does not cover the wrong secret. |
| Drop the note once a restore with no takeover is confirmed | The old voters can still start, and a later restore with the right secret can stop them. |

**Cost.** A cluster that was restored elsewhere with no takeover must post one at its next restore, even in place.

**What is left.** A drill by 12f1ce31 left no note. Delete its `belay.yaml.memory*` files before a real restore there.

**Test.** `TestTakeover_AMachineThatHasRunARestoreDoesNotPassForAnOldVoters`.
