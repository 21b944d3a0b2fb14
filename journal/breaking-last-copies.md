# Trying to break the cures of storage and restores

A second model, which wrote none of the cures, played new stories on real processes at 564ecc31. They are in [`breaking-last-copies.patch`](experiments/breaking-last-copies.patch), which needs [`small-disks.patch`](experiments/small-disks.patch).

## What broke

| Story | Outcome |
|---|---|
| A chain is dead. `restore --copy none` is confirmed, the machine is lost at once with its notes, and the backup is restored again. | A finalized, archived log got retry for the 10 s that were waited, in 8 of 8 runs. Half took the latest copy, and half none. No confirmation named that loss. With 3 s before the loss, all 8 kept it. |
| One voter's writes are refused, and the others' take 200 ms. Every disk is lost as the sixth notice is told. | That notice was lost, in 4 of 4 runs. |
| The same, but the store refuses half of all writes at random. | It was lost in 2 of 4. |

The first is [digests-only-in-notes](bugs/digests-only-in-notes.md), which has since been cured.
The others are one-voters-writes. By reading, each voter decides alone that the store is down. A reader asks the voters what they have stored, and a voter could do so too. It has a marked test.

## What held

| Cure | Story | Runs |
|---|---|---|
| [A notice waits for the store](log-copy.md#a-notice-waits-for-the-store) | The store refuses writes for 400 ms in each 1,100, and otherwise takes 200 ms. A chain has 1,000 logs a second, and clients read notices at three voters and a reader. Every disk is lost as the sixth is told. | 4 |
| | The same beside a voter of 12f1ce31, whose own notices are not counted | 1 |
| [A start waits for it](log-copy.md#a-start-waits-for-the-store) | Snapshots start beside a store that answers AccessDenied, NoSuchBucket, a bare 404, or a web page. | 1 each |
| [No last copy is deleted](no-last-copy.md) | A voter is replaced while another's low disk evicts. The nodes have pruned, and every 64th block is checked after restarts. | 3 |
| | Voters of 12f1ce31 are upgraded in turn, each to a budget that its logs exceed. One is then killed. | 1 |
| [Lost chains](lost-chains.md) | Two consumed from each other. With both notes, both consumers are finalized again. With one, the status names the other chain, which is refused as new. | 1 each |
| [Takeover secrets](bugs/replaced-secret.md) | Three backups, from around two replacements, are each restored with four secrets. Without `--forget-old-secrets` all 12 are refused. | 1 |
| [`init` demands an archive](bugs/init-without-an-archive.md) | Nine bad or incomplete sets of flags are refused, and write nothing. | 1 |

## Leads

- `--forget-old-secrets` took a withdrawn secret, from the first backup and from the third. The withdrawal that had once spared it was under 256 blocks old, so no new one was asked for. No wrong answer was seen, and the heir was not started.
- `init` accepts an `--archive-credentials` file that does not exist.
- A reader of this build was started together with three founding voters of 12f1ce31. In 2 of 3 runs it was not ready after a minute, and said that it had not caught up with a quorum. It had found no network, and so went on proposing the latest rules, which only a voter may do. `TestUpgrade_ReadersOfALaterReleaseJoinAClusterThatIsBeingFounded` failed in 3 of 3 runs before that was mended.

Not tried: a load of checks, old voters that are already at their budget, blocks that are archived singly, and the archive of transactions.
