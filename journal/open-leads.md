# Open leads

[The known issues](../README.md#known-issues) have the bugs that a test shows. These are suspicions, and ground that no testing model has covered.
[Another page](traced-leads.md) has those that were traced. [`recorder.patch`](experiments/recorder.patch) has a harness, and a checker that shares no code with Belay's judges.

## Seen, and not traced

- In one of 23 starts under load, a voter of a new cluster was "still copying" a chain for over 27 s.
- In one of six runs with kills and a tight budget for the index, a dead chain's oldest log got retry everywhere, though filling was `done`.
- One slow node of three makes some `invalid` answers take 1.6 s.
- A derived chain stood on a sibling until its nodes counted as frozen, and the sibling then became safe. No notice came in 10 s.
- After a restore with no archive, a dead chain's blocks that were finalized since the backup stall, though the index has them.
- Starved validators take on [ever more large fetches](bugs/unread-consumer.md). A healthy one that has lost a race overtakes nobody for 14 s.
- [The last checks](last-checks.md#the-recorder) saw logs called invalid that later became canonical.
- In one of 11 runs with a low disk, and every other at its budget, one of the oldest logs got retry after a restart.
- After a dead voter's removal beside a tight budget, one segment had no seal on any disk. Its log still checked valid.
- On a throttled link, a filled reader was refused again and again as "still copying".
- The random operator's seed 67 had no steady leader for 27 s after a confirmation. Six validators shared one core.
- In `make promises`, `peak-faults` had a p99 of 5.2 s on busy cores. A regression is not ruled out.

## By reading

- Two chains may each leave a posted block that names a block above the other's top, and wait for each other.
- `awaitsSources` holds back all of a derived chain's new blocks while a source is silent.
- A halt that was never acknowledged, on a voter that was rightly skipped, halts every chain when that voter returns.
- Blocks that stay unlinked below a hole count against a leaving voter, and never for those that stay. Beside a low disk, that may refuse a replacement.
- `regainLead` may take the lead from a live sequencer whose blocks are not yet agreed.
- `belay_gate` may say retry for a raised order while the agent's own stop keeps the nodes frozen.
- `belay doctor agent` does not test `belay.key`. `belay recover` cannot list what was lost with tails that have no whole log.
- The 256 blocks in which a withdrawal is sought may be too few on a fast settlement.

## Fixes that are left to try

| Bug | Fix |
|---|---|
| [A block that is finalized too early after a sync](bugs/synced-then-posted.md) | Its file names one. |
| [A slow node](bugs/a-slow-node-counts-as-current.md) | Bound the sum of its laps' losses. |
| `trailing-node` | [Undated nodes must move before they refute.](bugs/no-block-time.md) That passes one marked test, and fails 14 unit tests. |
| `synced-tags` after a standstill, `rewind-by-a-sibling` beside stalled replicas | Their files name one each. |
| `slow-copy` | [A notice waits for the store.](bugs/slow-copy.md) That cures a slow store which answers, and breaks the promised wait. |
| `no-room-for-logs` | Archive single blocks, with each one's digest in the agreed log. |
| `undone-hashes-lost` | Archive the transactions of blocks that are later than the backup. |
| `false-same-secret`, `withdrawn-secret`, `low-anchor`, `both-behind` | None was tried. |

## A second reader's objections that are not met

- The cures of `stopped-clock` and `rewind-by-a-sibling` pass their marked tests. They were left out for their cost, and did not fail.
- The scene `exposure` reads only the first of two notices, and so fails. The scene `return` no longer gives the notice that it is for. Meridian [miscounts a killed entry point's checks](bugs/retries-beside-a-spare-node.md).
- The narrower excuses have no planted defects. No test checks a restore's warning about transactions.
- Spare copies that have no room have no marked test. One mutant in `scripts/guards.sh` disables two checks at once.
- A chain whose timestamps mean nothing needs no sign of life, partly for the tests' sake. The twelve tests with `undated` therefore miss the path that real chains take.
- The simulation no longer finds the planted defect "stands afresh", and finds two others only seldom. `scripts/simulated-defects.sh` has not passed whole.

## Not tried

Kills that are aimed at a seal of the log index; random faults under load with several sequencers; conductors together with `engine.listen`; upgrading an agent that obeys; floods of handshakes on the peer port; distant voters; real faults of clocks; and file systems whose times of birth change.
