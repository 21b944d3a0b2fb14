# A backup's notices after a restore

**The problem.** A backup with four notices was restored. `belay notices` said "No notices", the console "Nothing has fallen", and `belay undone 1` that those "from 1799388406757912 to 1799388406757911 are kept".
`belay why` still pointed to notice 4, and `backup --help` said that notices are saved.

**The design.** The core already kept the notices from before a leap of the numbers. A restore now uses that, and marks them `beforeRestore`. `belay_formerNotices` serves them, and every cursor from before still gets -32010.

| Option | Why not |
|---|---|
| Let a cursor run on from the last old notice to the first new one | That is a gap: the lost log may have had more. |
| Push old notices to subscribers | A sequencer would be given old orders as news. A follower that then asked again from its last notice would never see the error. |
| Serve them by `belay_notices`, up to the leap | This was built first, on the guess that every sequencer takes its orders from `belay_gate`. The strict check's own polling client then obeyed them again, and each of the three restore scenes that had ended failed. A client that predates the mark cannot see it. |
| Take `rebuildOn` out of them | They would no longer be the notices that were given. Both clients take orders only from `belay_gate`. |

`belay notices --after N` shows what is kept on both sides of a restore, and then fails, so that a script does not miss the gap.

**Tests.** `TestRestoreKeepsItsBackupsNoticesAsHistory` and `TestTheCommandsShowTheNoticesFromBeforeARestore`.
