# Breaking the cures for last copies and restores

A model that wrote none of them read the cures after 87178bba for a voter's leaving, the index, voids and finality after a restore, keys, withdrawals and certificates.
It ran real processes beside mock chains, on two shared cores, so every load was light.

## What broke

| Bug | Runs | On the cure |
|---|---|---|
| [A retirement after a restore let the only index leave](bugs/a-retirement-let-the-lost-finality-leave.md) | 2 of 2. It held with no removal, and with an abandon. | 4 of 4 held: a running voter, a stopped one, a new disk, and no index left |
| [A new disk said `done` before it had the blocks that were not final](bugs/done-before-the-blocks-that-were-not-final.md) | 2 of 2. It held with restarts in place of new disks. | 2 of 2 held |

No second model has tried these two cures.

## What held

Each ran once.

- The six cases of [the tester of 87178bba](testing-87178bba.md). Four held as they were. Two stop at the new refusals: the confirmation with every disk full, and no `done` before the abandon.
- An abandon that gave back 5,000 blocks, with the only index removed at the first moment.
- A recovery after 25 s down, with every disk low beside a working archive, and then pruned nodes and a restart.
- A replacement and then a removal, with blocks and messages flowing. The longest took 7.6 s.

| Beside | Seconds |
|---|---|
| two voters of 12f1ce31 | 1.0 and 0.9 |
| a voter with a low disk | 1.3 and 0.5 |
| 12 chains, with the leaving voter dead | 3.2 and 3.1 |
| a frozen store, with the leaving voter dead | 7.6 and 7.3 |

Three further runs failed in their set-up. Two could not read 5,000 blocks in 40 s, with four clusters on the two cores. One waited 40 s for a finality that trailed by 60.

## Only read

The forgetting of keys, withdrawals, the limits through a new secret, `certs renew`, the proof before an eviction, the marks that are queued again, and an emptied bucket. None showed a fault.

## Leads

- A log of 87178bba that holds a refused 16,385th key would take that key when it is replayed now, as rules 4 changed in place.
- If no index shows an abandoned chain's finalized blocks after a restore, no running voter can leave until the chain is retired, or those are voided.
- The status of a retired chain that has not caught up advises a forced abandon, which can do nothing.
- A reader that replaces a voter is not read through.

## Replaced tests

| Test | Verdict |
|---|---|
| `TestAKeyIsIssuedHoweverManyHaveBeenRevoked` | As strict. It has the same ring and demand, and now also keeps a key in force. |
| `TestABlockThatAPeersDiskHasTakenIsNotArchivedSingly` | As strict. Only its peer has become a voter. |
| `TestDisk_AVoterThatCaughtUpFromAnOldDiskRecoversItsNotices` | Stricter, by one more demand. |
| The guard "a holder vouches for what it has not synced" | It plants the same defect in the moved line. |
