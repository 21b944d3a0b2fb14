# A backup's notices after a restore

**The problem.** A backup with four notices was restored. `belay notices` said "No notices", the console "Nothing has fallen", and `belay undone 1` that those "from 1799388406757912 to 1799388406757911 are kept".
`belay why` still pointed to notice 4, and `backup --help` said that notices are saved.

**The design.** The core already kept the notices from before a leap of the numbers. A restore now uses that, and marks them `beforeRestore`. `belay_status` lists their ranges.

| Option | Why not |
|---|---|
| Let a cursor run on from the last old notice to the first new one | That is a gap: the lost log may have had more. The cursor gets -32010 there. |
| Push old notices to subscribers | A sequencer would be given old orders as news. A follower that then asked again from its last notice would never see the error. |
| A method of their own | `belay why` and `belay_transaction` name notices by number, and clients already read those with `belay_notices`. |
| Take `rebuildOn` out of them | They would no longer be the notices that were given. Both clients take orders only from `belay_gate`. |

`belay notices --after N` shows what is kept on both sides of a restore, and then fails, so that a script does not miss the gap.

**Tests.** `TestARestoreKeepsItsBackupsNoticesAsHistory` and `TestTheCommandsShowTheNoticesFromBeforeARestore`.
