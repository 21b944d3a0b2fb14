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
- `belay status` says that all is well while another voter's file does not load.
- A reader with a stricter `auto_halt` halts the cluster as soon as it is made a voter.
- Starved validators take on [ever more large fetches](bugs/unread-consumer.md). A healthy one that has lost a race overtakes nobody for 14 s.
- The audit's seed 2, on three shared cores, failed 21 rules. After made-up announcements no validator agreed with the truth within 30 s, and in its floods halts took over 2 s.
- Under heavy load, a block twice stayed at "needs receipts" for 60 s.
- Vast pushes once took an agent to 2.4 GB.

## By reading

- Two chains may each leave a posted block that names a block above the other's top, and wait for each other.
- `awaitsSources` holds back all of a derived chain's new blocks while a source is silent.
- A replica's agent that is down across a restore never reads the former notices. It follows only once the new branch is posted.
- A halt that was never acknowledged, on a voter that was rightly skipped, halts every chain when that voter returns.
- A returning voter logs only 20 lost acts, so a revocation can be left out.
- The 256 blocks in which a withdrawal is sought may be too few on a fast settlement.

## Not tried

Torn writes; kills that are aimed at a seal or a checkpoint; several live sequencers through an election; followers across a takeover; readers and agents during an upgrade; distant voters; real faults of clocks; and file systems whose times of birth change.
