# One bad record could stop every voter, at every start

**Who found it.** A model that read 12f1ce31's design. Nobody has shown an input that does it.

**How it would show.** A record that cannot be decoded passes for a later release's, so every validator stops at it, and again at each start. So they would at a panic in the core.

**Cause.** Nothing read a voter's record back before it was in the log. And the fuzzers knew only about half of the kinds of record.

**Cure.** A validator decodes its own bytes before it appends them. `FuzzRecordsOfEveryKind` fills in every field of every kind by reflection, mostly with blocks and numbers that the state really has.

| Search | Records tried | Found |
|---|---|---|
| 1,500 runs from one state | about 160,000 | One broken invariant, after a restore whose notices begin at 2⁶⁴ − 1. That number is a clock's, so the search now leaves it out. |
| 6,000 runs, half with derived chains | about 600,000 | Nothing. About 50,000 records were taken, of 37 kinds. `Hashed`, `SendBack`, `Afresh` and some others never were, so only their first checks were tried. |

| Also considered | Why not |
|---|---|
| Take a panic in the core for a refusal | The cluster would go on, and tell clients of what followed. A release that mended the bug would then replay that log to another state. |
| A command that skips an entry | It has the same fault, and is a feature. A restore of an earlier backup, with `--copy none`, is the way out. |
| The leader decodes each record too | Links have checksums, and it would take the log's one goroutine. |

**Cost.** One more decoding of each record, at its proposer.

**What is left.** A panic that only some state of the core can reach. The assertions of `verdict` end a validator too, but no record keeps their inputs.

**Tests.** That fuzzer's seeds, and `TestARecordThatCannotBeReadBackIsNotAppended`.
