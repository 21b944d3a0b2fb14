# A replaced voter had no archive, and a recovery there lost a halt

**Who found it.** A model that was testing the operator's tools, at 12f1ce31.

**How it showed.** The archive was added to the voters' files after `init`. A voter was replaced from the folder that `init` had made, and so had none. The status said that all was well.
That voter was down during an acknowledged halt, and the other two were lost. `belay recover` asked nothing, the halt was gone though the archive had it, and the halted chain's log was valid. Join tokens copy the archive, but this way still showed the bug.

**Cause.** Only the files knew of the archive, and [an earlier cure](archive-unknown.md) trusted a recovering voter's own.

**Cure.** The agreed settings say that there is an archive, from when any voter has one until all are heard to have none. Then:

- `recover` and `restore` with no archive refuse, unless given `--copy none`;
- no voter is added without it, and the status names one that lacks it;
- a validator that lacks it waits for the voters' copies before it acknowledges an act or tells a notice. It used to wait for nothing, which is the same mistake.

**Cost.** One optional field of the settings, under rules 4.

**What is left.** A voter that has been down since before the archive was set up cannot know of it. Nor does the log say where the archive is, so two voters may name different buckets.

**Tests.** `test/stories/restore_unarchived_voter_test.go`. On real processes the finder's case now ends at the refusal of the new voter.

## `recover --copy NAME` overwrote the disk's own log

The same model saw this by reading. The manual allows another choice until the confirmation, but the disk's log was gone, and with it any halt that only it had.
`recover` now first saves that log as a backup in `data/passed-over`, unless the copy is of the same history and no earlier. If it cannot, nothing changes. The cost is one file, which the operator deletes.
Test: `TestRestore_ARecoveryFromANamedCopyKeepsTheDisksOwnLog`.
