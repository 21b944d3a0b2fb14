# A revoked credential came back at a second upgrade

**Who found it.** A model that was testing upgrades.

**How it showed.** Three voters were upgraded from 12f1ce31, and an operator changed the credentials through the cluster. They went back as the manual says, removed a credential there, and were upgraded again. All three accepted it, and it could halt.

**Cause.** Each voter remembers the agreed settings outside its log, and proposes them again if the log lacks them. That memory outlasted the way back, while the old release went by its files.

**Cure.** The settings have an origin: the notice base that the log had when it came to rules 4. This release restores only under its own rules, so only a restore by an earlier release raises it. Of remembered settings with a lower origin than the log's, a voter keeps only the revocations.

The first cure kept that base in the memory alone, and compared it while the log had the earlier rules. By the code, it missed a voter that came back after the new rules were active, and a restore of the earlier release's log by this one. It also dropped the memory on disks from before an earlier restore.
Letting a higher remembered origin discard the log's settings was considered and left out: a voter that was long away could then erase everything.

**Cost.** One optional field in the settings. Settings that were chosen before going back must be chosen again. Until its first quorum after the second upgrade, a voter still goes by what it remembers.

**Test.** `TestOnlyRevocationsAreRememberedThroughARestoreByAnEarlierRelease`. The finder's case holds on real processes, with 12f1ce31's programs.
