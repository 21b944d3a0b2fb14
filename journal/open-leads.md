# Open leads

[The known issues](../README.md#known-issues) have the bugs that a test shows. These are suspicions, and ground that no testing model has covered.
[Another page](traced-leads.md) has those that were traced. [`recorder.patch`](experiments/recorder.patch) has a harness, and a checker that shares no code with Belay's judges.

## Left by the testers of the latest cures

- [The testers of 87178bba](testing-87178bba.md#leads) left some, and so did those of the cures for [last copies](breaking-last-copies-and-restores.md#leads) and [kept transactions](breaking-kept-transactions-and-cursors.md).
- [The testers of 62735a4c](testing-62735a4c.md#leads) left five, of which the last two are open.
- [The cures for unsaved logs and overheard keys](breaking-saved-logs-and-keys.md) and [the quicker log](breaking-the-quicker-log.md) each leave leads. The filling of a block from go-ethereum's pool, and the sum of a header's timestamp, were only read.
- No second model has tried the last rules for [full links](lateness-is-not-loss.md#what-is-left), the reserved share of checks, or the bound on the state.
- No second model has tried the cures of a dead chain's last segment, of a drill's machine, of a void that asks every voter, or of a removed node's refutation.

## Left by the last checks

[Their page](last-checks.md#after-12f1ce31) has the runs.

- Simulated seed 6398277 [stalls behind one voter's full link](last-checks.md#the-failures), for no traced cause. The judge does not name the waits of seeds 1000946761573 and 956639526.
- Simulated seed 1000811101142 has a late notice with no listed cause, and 1000811101265 a slow recovery that did not come again. Seed 1000812100019 was not traced.
- The simulation's judge calls a right `finalized` wrong, if a derived chain has left the block for a moment and batched it again.
- A simulated seed can go otherwise in a search on starved cores than in its replay.

## Left by the speed work and the agreed settings

- [Two of three whole runs of the target at b4a707c2](where-the-time-goes.md#the-whole-target-afterwards) were slower at the leader's death than 5256c82e's better runs, one of them on a quiet host. In one run of each commit, a rollback took seven notices.
- [A full link keeps itself full](scale-out.md#the-loop), as validators then read the nodes' JSON too. Six validators collapsed so at half the target.
- [1,200 chains no longer keep up](scale-out.md#what-1200-chains-would-need) at peak's load, and a validator holds about 15 files for each.
- The scene `features-1` once had a cascade of 11.24 s, on a busy machine.
- [A trial of the stream and its examples](trying-ages-and-streams.md#what-is-left) left a stop that takes 5 s beside single calls, and three leads from reading.

## Left by the cures after 12f1ce31

- A restore by 12f1ce31 does not see [a dated withdrawal](bugs/replaced-secret.md#a-withdrawal-that-was-posted-again).
- No second model has tried the scheduler, the second hashing that skips the trie (beside a faulty voter and a lying agent), or the rule for [a conflict below rivals](bugs/conflict-below-rivals.md).
- Chaos seed 600002 gives retry beside a spare node, with or without its ages. Its sequencer is killed just after a forced abandon and a rebuild.
- `TestForgery_TwentyForgedBatchesInARow` took 24 s once on a starved machine, and `TestLowHeadDuringARollingRestart` 10.2 s. They took 12 and 9.1 s in 16 runs after that.
- Three of the gate's 700 model histories (96, 352 and 599) are late with no listed cause. Seed 106 stalled at 18a27ce1, with a clock an hour ahead.
- Meridian's test of a slow witness broke isolation once, at a load of 188 on 32 cores.
- `make floods` has [one story that fails at times](bugs/old-checks-flood.md#the-parts-of-make-floods-at-2b9a27ad), probably by its own noise. It has not been run whole since.
- A restore that voids a block waits up to four block times for that chain, and says nothing meanwhile.
- Three blocks of settlement that came at once, with one timestamp, seemed not to lower its least gap: later notices did not wait. Blocks 250 ms apart do lower it.
- The status says nothing of a retired chain's posted blocks that were never read.

## Seen, and not traced

- Chaos seed 600002 broke `cascade` in one of four runs, on starved cores. A forced abandon was lifted 2 s after its notice, and the chain returned with its block. Consumers from in between stood, and the judge took them to have fallen.
- In one of 23 starts under load, a voter of a new cluster was "still copying" a chain for over 27 s.
- One slow node of three makes some `invalid` answers take 1.6 s.
- A derived chain stood on a sibling until its nodes counted as frozen, and the sibling then became safe. No notice came in 10 s.
- After a restore with no archive, a dead chain's blocks that were finalized since the backup stall, though the index has them.
- Starved validators take on [ever more large fetches](bugs/unread-consumer.md). A healthy one that has lost a race overtakes nobody for 14 s.
- On a throttled link, a filled reader was refused again and again as "still copying".
- The random operator's seed 67 had no steady leader for 27 s after a confirmation. Six validators shared one core.
- In `make promises`, `peak-faults` had a p99 of 5.2 s on busy cores. A regression is not ruled out.

## By reading

- `awaitsSources` holds back all of a derived chain's new blocks while a source is silent.
- A halt that was never acknowledged, on a voter that was rightly skipped, halts every chain when that voter returns.
- Blocks that stay unlinked below a hole count against a leaving voter, and never for those that stay. Beside a low disk, that may refuse a replacement.
- [A held chain](bugs/a-held-chain-lost-its-order.md) may still get retry from `belay_gate` for good, if the sibling's batch lands after its node has taken the replacement, and before Belay has agreed that.
- `belay recover` cannot list what was lost with tails that have no whole log.
- The 256 blocks in which a withdrawal is sought may be too few on a fast settlement.

## Fixes that are left to try

| Bug | Fix |
|---|---|
| [A slow node](bugs/a-slow-node-counts-as-current.md) | Bound the sum of its laps' losses. |
| `trailing-node` | [Undated nodes must move before they refute.](bugs/no-block-time.md) That passes one marked test, and fails 14 unit tests. |
| `rewind-by-a-sibling` beside stalled replicas | Its file names one. |
| `slow-copy` | [A notice waits for the store.](bugs/slow-copy.md) That cures a slow store which answers, and breaks the promised wait. |
| `false-same-secret`, `withdrawn-secret`, `low-anchor`, `both-behind` | None was tried. |

## A second reader's objections that are not met

- The cures of `stopped-clock` and `rewind-by-a-sibling` pass their marked tests. They were left out for their cost, and did not fail.
- The scene `return` no longer gives the notice that it is for. Meridian [miscounts a killed entry point's checks](bugs/retries-beside-a-spare-node.md).
- The narrower excuses have no planted defects. No test checks a restore's warning about transactions.
- Spare copies that have no room have no marked test. One mutant in `scripts/guards.sh` disables two checks at once.
- A chain whose timestamps mean nothing needs no sign of life, partly for the tests' sake. The twelve tests with `undated` therefore miss the path that real chains take.
- The simulation no longer finds the planted defect "stands afresh", and finds two others only seldom. `scripts/simulated-defects.sh` has not passed whole.

## Not tried

Kills that are aimed at a seal of the log index; random faults under load with several sequencers; conductors together with `engine.listen`; upgrading an agent that obeys; floods of handshakes on the peer port; distant voters; real faults of clocks; and file systems whose times of birth change.
