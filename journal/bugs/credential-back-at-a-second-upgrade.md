# A revoked credential came back at a second upgrade

**Who found it.** A model that was testing upgrades.

**How it showed.** Three voters were upgraded from 12f1ce31, and an operator changed the credentials through the cluster. They went back as the manual says, removed a credential there, and were upgraded again. All three accepted it, and it could halt.

**Cause.** Each voter remembers the agreed settings outside its log, and proposes them again if the log lacks them. That memory outlasted the way back, while the old release went by its files.

**Cure.** The memory notes the notice base of its log. This release restores only under its own rules, so a log with earlier rules and another base was restored by an earlier release. The voter then keeps only the revocations.

**Cost.** Settings that were chosen before going back must be chosen again. Until its first quorum after the second upgrade, a voter still goes by what it remembers.

**Test.** `TestOnlyRevocationsAreRememberedThroughARestoreByAnEarlierRelease`. The finder's case holds on real processes, with 12f1ce31's programs.
