# A missing log proves nothing

**The problem.** In de916af3 a consumer of an abandoned chain fell once every place had denied having its source's logs, or once a mismatch could not be read again. The core also felled a block
that waited for a posted block which nobody had read. So any fault of storage became a wrong answer for ever, and each cure had added one more place to ask.

| How it showed | |
|---|---|
| C-forgotten-archive | A restore lost an object's digest, and no validator's file named the archive. |
| B-flip-abandoned | A flipped bit spoiled a fingerprint, and no node served the block again. |
| A-crowded-out | The logs were only in memory, and every validator restarted. |
| A volume that was not mounted | `index` was missing for a while. A consumer of a log that Belay had called finalized was invalid after 5.7 s. |
| An old disk | The source's batch was final, but its block had to be read again. |

**The rule.** An abandon fells only a block that waits for one which the chain has not posted. Any other waits, and the status says for what. A spoiled fingerprint looks like a forgery, and a lost
archive like none. Waiting stalls the consumer's chain until the logs return or it is voided, but a fall is for ever. C-lost-logs is thus the intended behaviour.

| Option | Outcome |
|---|---|
| Ask more places before giving up | Tried three times before. Nothing shows that a log exists nowhere. |
| A field in `Abandon` that spares posted blocks | A trial: +34, -318 lines, and six tests passed. An abandon that de916af3 had recorded kept the old rule. Four stories and 2 of 70 simulated seeds demanded the fall. |
| Go by the log's rules | Chosen. It covers old abandons. Rules 2 also ignore a stored `Wait.InVain`. |
| Have two validators read every block, so that a forgery of a dead chain still falls in 10 s | Not built. It doubles the receipts fetched: about five cores at the target. |
| Have cross-unsafe wait until disks have the logs | Not built. Full disks would stop every chain. |

**What counts as posted.** Each of these was a way to take a posted block for unposted.

- A batch is known but not yet read or taken, or a reorganization may post it again. The core waits for that, and for the chain's own `Fall`.
- A batch is on settlement but not yet agreed. A digest tells of such a wait only once the gate finds the block unposted.
- Every voter has started on an old disk. Settlement that is unreached then hides final batches. So until a validator has read settlement since its start, it tells of no such wait, and a forced
  abandon is refused until some voter has. To take the decree and put off its falls would need a second kind of staleness in the core. A void still needs only a quorum.

The tests are in `test/stories/abandon_old_disks_test.go`.
