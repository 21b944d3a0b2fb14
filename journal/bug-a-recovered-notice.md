# A-recovered-notice: `recover` applied a rollback that was never agreed

**How it showed.** An independent tester of the operator's tools found it. A leader was cut off just as it wrote a rollback. The chain took that back, and the other voters finalized its consumer.
They were then lost. After `belay recover` at the old leader, the finalized block was invalid for ever.

**Cause.** A recovery took all of the voter's log for agreed. Its end may never have been, and a notice cannot be taken back.

**Cure.** A voter notes each notice that it sees agreed, in `log.counts` in its data folder. Unless every other voter could be compared, a recovery stops at the first notice that is not noted there.
Of the records after it, it keeps halts, resumes, keys and added chains. The rest is read again from the chains, as after a restore.

**Test.** `TestARecoveryKeepsOnlyTheNoticesThatItsVoterSawAgreed`. The tester's script, which needs luck to cut the leader off at the right moment, passes too.

**Cost.** A notice, void or abandon that the lost voters had agreed, and that this one held but had yet to apply, is now lost with them. `recover` says so. One more small file is written with each notice.
