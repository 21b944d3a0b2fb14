# D13: statements that were false

A separate model's review listed twenty.

| Statement | Made true by |
|---|---|
| On `LeaveOut`, seal without those messages | [A13](a13-leave-out.md). The guide now also says to ask again. |
| If `firstReplaced` is on your branch, rewind | [A12](a12-lapsed-orders.md). The order must come from the gate. |
| No rebuild that is owed is missed. `FollowRebuilds` starts again after a restore. What is acknowledged after every disk was lost is covered. | [A20](a20-followers.md) |
| `Halt` begins at most one | [A17](a17-late-admin-calls.md) |
| `supervisor_syncStatus` is served | [D6](d6-op-stack-codes.md) |
| TypeScript has the same calls. Its `request` calls any method. | `declareLinks`, and a type for `request`. The last two tests of `guide.test.ts` did not compile before. |
| A call keeps trying until its context ends | Corrected: without a deadline, it tries for 30 s. |
| The changelog: a batch displaces blocks only once it is known to be sound | Removed. Its first entry is right. |
| Four about a restore's halt, its cursors, surviving disks and wall clocks | A6 |
| After a restore, start every validator | A18 |
| Dissenting nodes; `doctor` tests a silent chain's nodes | D9 |
| Moved folders; exit 0 is "done" | D10 |

`docs/guarantees/promises.md` also said that its costs "take nothing" from the promises. It now says that none excuses a breach.
The README and `docs/using/op-stack.md` say what does not work with a stock rollup. Nothing was built for that.
