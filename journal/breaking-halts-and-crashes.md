# Breaking the cures for halts and crashes

A second model, which wrote none of them, tried these cures on real processes, with mock chains. It began at 564ecc31.

## A wrong answer: a note that outlived its history

C is cut off, and A and B are killed. B starts on a copy of its data folder, at another path. The operator skips C, and a halt is acknowledged.
B then starts on its first folder, and reaches only C. [Its note](bugs/second-crash.md#the-cure-for-a-crash-a-note-in-memory) is named by that path, so the other run had left it alone. B ran its old member again, and said valid within 0.6 s. With the note deleted it said retry.

**Cure.** B's memory files knew of the later history. A voter now revives no member if they name a history that its log lacks.
To name the note by the voter's address was the other option. But two processes could then share one note, and a run of an earlier release would still leave it alone.

`TestMember_AVoterThatWentOnInAnotherFolderIsNotRevivedOnItsFirst` and `TestAProcessThatCrashedIsNotRevivedOnceItsVoterHasBegunALaterHistory` fail without the cure.

**What is left.** A copy with no memory files, as on another machine, was already safe: beside it the skip starts nothing. But a snapshot is not known for a copy, and the first machine learns nothing.
`TestMember_AVoterThatWentOnFromASnapshotIsNotRevivedOnItsFirstMachine` is marked for that, under `cloned-machines`.

## What held

| Subject | Tried | Seen |
|---|---|---|
| A crash beside a dead voter | 15 rounds of a notice, a halt and a kill, under nine callers. Before the next start came nothing, six kills in mid-start, an old log, or a run on a copy. | The voter served each time on its own folder. No halt or notice was lost, and none of 174,050 answers was valid during a halt. |
| The same, with the cure, and one voter of 12f1ce31 | 16 rounds. In four, 12f1ce31 ran on the folder between two runs. | The same, of 179,484 answers. |
| A note that must not count | The voter was removed while dead. Another was recovered alone, beside a running survivor. | No valid after the halt. |
| A late `admin_setFailsafeEnabled(false)` | On a paused voter's WebSocket, and in a proxy, past a resume and a new failsafe. | The new halt stayed. |
| A late abandon or readmit | A forced abandon of a chain that was already abandoned for silence. | Neither copy acted. |
| Different `auto_halt` | The strict voter is dead, also after all were killed. It, or the other two, run 12f1ce31. | The halt came. |
| A credential that two voters dropped | A resume at the third, by HTTP and on an open WebSocket. One of the two is dead or paused, or both run 12f1ce31. | Refused after 2 s. |
| A rollback in two notices | Three voters, also with all killed between the notices. | It counted once, and its blocks were added up. |
| An announcement after a void | The block had been seen, or had not. | The reply named the rollback's notice, or none. |
| An agent's TLS | `init`, `init agent`, a moved folder, and `certs renew`. | `doctor agent` reached Belay. A file with `http` to another host was refused. |
| Unread logs | Two voters' pipes are full, and the third's is closed. | Of 2,300 halts, each with its resume, the slowest took 43 ms. Each voter stopped within 1.2 s. |

The first try of the credential did lift a halt, as it came at once after the removal. [The documents](../docs/running/admins.md#rotate-or-revoke-a-secret) allow 2 s, so the test was wrong, and then waited that long.
The first try of a mixed cluster founded it with both releases. The new rules were active at once, and 12f1ce31 stopped with a clear error. The later tries were founded by 12f1ce31, and then half upgraded.

Of the pool's filter and `sole_source`, only the cures' own tests were run again. Five voters, a restore from a backup after a kill, and a copy that starts beside its running original were not tried.
