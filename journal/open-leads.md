# Open leads

[The known issues](../README.md#known-issues) have the bugs that a test shows. These are suspicions, and ground that no testing model has covered.
[Another page](traced-leads.md) has those that were traced. [`recorder.patch`](experiments/recorder.patch) has a harness, and a checker that shares no code with Belay's judges.

## Seen, and not traced

- In one of 23 starts under load, a voter of a new cluster was "still copying" a chain for over 27 s.
- In one of six runs with kills and a tight budget for the index, a dead chain's oldest log got retry everywhere, though filling was `done`.
- One slow node of three makes some `invalid` answers take 1.6 s.
- A derived chain stood on a sibling until its nodes counted as frozen, and the sibling then became safe. No notice came in 10 s.
- After a restore with no archive, a dead chain's blocks that were finalized since the backup stall, though the index has them.
- The halt for a late loss says that `belay recover` lists what was lost. It only asked for a copy's name.
- Starved validators take on [ever more large fetches](bugs/unread-consumer.md). A healthy one that has lost a race overtakes nobody for 14 s.
- The audit's seed 2, on three shared cores, failed 21 rules. After made-up announcements no validator agreed with the truth within 30 s, and in its floods halts took over 2 s.
- Under heavy load, a block twice stayed at "needs receipts" for 60 s.
- Five minutes after a disk ran low, it can again count as holding its share. A voter with the only sealed copies was then replaced at once, in two runs of four.

## By reading

- Two chains may each leave a posted block that names a block above the other's top, and wait for each other.
- `awaitsSources` holds back all of a derived chain's new blocks while a source is silent.
- A halt that was never acknowledged, on a voter that was rightly skipped, halts every chain when that voter returns.
- `members skip` and `found` do not ask whether the other voters have revoked their credential.
- A returning voter logs only 20 lost acts, so a revocation can be left out.
- The 256 blocks in which a withdrawal is sought may be too few on a fast settlement.

## A second reader's objections that are not met

- These have neither a proof nor a failed try, as waiting or refusing would cure them: `synced-tags`, `trailing-node`, `stopped-clock`, `rewind-by-a-sibling`, `keyless-backup`, `late-failsafe-call`, `orders-in-the-clear`, and revoked keys under `no-archive`. Nor has `spoiled-fingerprint`.
- `unready-below-a-hole` comes from a cure: `fillBelowHole` asks for one height at a time. A first try at longer strides still timed out, for an untraced reason.
- A chain whose timestamps mean nothing needs no sign of life, partly for the tests' sake. The twelve tests with `undated` therefore miss the path that real chains take.
- In the simulation, `putsOffRecovery` excuses any lack on any chain, `safeTooSoonUntil` has no deadline, and derived seeds have no cap on listed runs. `needingTheDead` excuses more than it counts. `awaitsSettlementsPace` wants a name of its own among the known issues.
- The simulation no longer finds the planted defect "stands afresh", and finds two others only seldom. `scripts/simulated-defects.sh` has not passed whole.
- The mark on `TestIsolationFromVastChecksByManyKeys` also passes a run with late halts or notices.

## Not tried

Torn writes; kills that are aimed at a seal or a checkpoint; several live sequencers through an election; followers across a takeover; readers and agents during an upgrade; distant voters; real faults of clocks; and file systems whose times of birth change.
