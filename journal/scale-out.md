# Scaling out

## The questions

On one machine of 32 cores, `target.yaml` misses its aims, and the simulator is late. No larger load can be offered there.

1. With each validator on a machine of its own, of 8 cores, does `target.yaml` keep its aims?
2. Does twice its rate, on three voters and three readers, keep the aims of `target-paced.yaml`?
3. What does each validator repeat, however many there are?
4. What do 1,200 chains cost? `many-chains.yaml` took 26 cores of one machine before its load began.
5. Are checks answered on a week of history, over real links, while the voters restart?

The first takes nine machines: three validators, three for the chains and their agents, two for the entry points, and one for settlement and the judge.
The second takes sixteen: six, six, three and one. The fourth uses those again. The fifth takes four, of which three are small.

## The answers

1. **No.** It was seconds behind from the start, and never caught up after the first deep rollback. These machines' links carry about 400 MB/s, which is about what the target needs of each. Half the target kept every promise, with a check p99 of 1.6 s, and a quarter had 71 ms.
2. **No.** It never kept up. Six validators carried the target itself for 150 s, and then collapsed too.
3. **About 1.5 cores,** and every log's fingerprint. Only hashing and checks are shared out.
4. **More than Belay can do.** Three validators fell behind, and twelve did not keep a leader. 300 chains kept every promise, with a check p99 of 2.2 s.
5. **Not answered on these machines,** as the week could not be read in time. On one machine, none was left unanswered, and the p99 was 56 ms.

**The worst finding is a loop: a full link makes validators read the nodes' JSON too, which keeps it full.** It is not cured.

## The machines

Each was a virtual AMD EPYC of family 26 with AVX-512 and 8 cores, 2 ms from the others, through tunnels that took over a core of a validator's machine. All three sets ran at once.
**They are a poor instrument.** Their hosts withheld up to 3.5 of a machine's 8 cores over a minute, and a bare relay over a cascade's path had a p99 of 60 to 1,800 ms. So the runs show what breaks, and what each part costs. They do not show the times that good machines would give.

```sh
bin/meridian run WORKLOAD --agents --out DIR --hosts hosts.yaml --host NAME --start TIME --gather   # on every machine
```

## Every run

The build is 94a580a3. Each row is one whole run. The target's variants change only its two rates and `readers`. The runs of many chains have no agents. Times are in ms, and *cores* are those of all validators.

| Load | Validators | Check p50; p99 | Relay's p99 | Freshness p99 | Consumed | Cascade: healthy; leader lost | Cores | Broken |
|---|---|---|---|---|---|---|---|---|
| a quarter of the target | 3 | 10; 71 | 76 | 1,156 | 97.5% | 69; 33 | 6.8 | nothing |
| half | 3 | 16; 1,589 | 260 | 3,629 | 82% | 61; 95 | 8.9 | nothing |
| the target | 3 | 71,111; 174,124 | 1,252 | 92,107 | 19% | 190; 455 | 11.8 | *recovery*, *nodes*, *cascade* |
| the same, *patient* | 3 | 675; 84,217 | 866 | 58,861 | 27% | 15,184; 357 | 12.8 | *recovery*, *nodes*, *cascade* |
| half | 6 | 15; 4,990 | 957 | 13,364 | 85% | 122 | 15.4 | *recovery*, *nodes*. It collapsed at 150 s. |
| the target | 6 | 27; 25,517 | 800 | 29,921 | 77% | 699 | 19.0 | *recovery*, *nodes*. It collapsed at 156 s. |
| the same, *patient* | 6 | 33; 77,003 | 327 | 14,910 | 71% | 147 | 19.0 | *recovery*; and see [the clocks](#a-wrong-answer-that-was-a-wrong-clock) |
| twice `target-paced` | 6 | 55,450; 183,007 | 1,845 | 46,357 | 9% | 759; 1,039 | 26.5 | *recovery*, *nodes*, *cascade* |
| `many-chains`, with 300 | 3, of 4 cores | 18; 2,163 | 61 | 4,256 | 89% | 4,143; 166 | 5.2 | nothing |
| `many-chains` | 3 | 472; 88,513 | 112 | 49,701 | 36% | 3,262; 1,001 | 13.9 | *recovery* |
| `many-chains` | 12, two to a machine | 93,958; 167,330 | 185 | 16,145 | 2% | 8,399 | 33.5 | *recovery*. Invalid, as there was no leader to kill. |

No answer was wrong. *Cascade* was broken by lateness: notices wait for blocks to be read. A check that is given up counts until the run's end.
After the first run of the target, a validator's machine that had lost 3.5 cores changed places with settlement's. Twice `target.yaml`, unpaced, was not run.

## Where the time goes

These are the 60 s from 48 s, with two deep rollbacks, in two runs that were keeping up then. Each gives a validator the same share. A range is over the validators' machines, from the kernel's counters for each second.

| Of a machine's 8 cores | Half the target, on three | The target, on six |
|---|---|---|
| Belay | 2.7 to 3.2 | 2.7 to 3.2 |
| The tunnel, and the rest of the kernel | 1.2 to 1.4 | 1.0 to 1.3 |
| Withheld by the host | 0.1 to 0.9 | 0.1 to 1.8 |
| Waiting for the disk | 0.03 | up to 0.06 |
| Idle | 2.8 to 4.0 | 2.4 to 3.9 |
| Received, MB/s: mean; busiest second | 178 to 203; 353 to 420 | 191 to 251; 426 to 542 |
| Written to disk, MB/s | 27 to 29 | 41 to 47 |

**The limit is the link.** A log takes 250 bytes from its agent, and is read for each of its two hashings. With its rebuilds the target has 1.6 million logs a second, so 800 MB/s, or 270 for each of three validators. Checks, fingerprints and polls add about 100.
A deep rollback makes 12 million logs again at once. Their first hashing alone needs 1 GB at each of three, or 2.5 s of these links. Twice the rate on six needs as much of each.
So the last blocks were last because they waited for bytes, while cores were idle. The target probably needs links of 10 Gbit/s, which were not tried.

### What each validator repeats

These are cores of one validator, from six profiles of 30 s in those two runs. Each sample goes to one row, by the packages on its stack, so they are rough.

| | Half, on three | The target, on six | Shrinks with more validators? |
|---|---|---|---|
| Fetching and hashing | 0.9 to 1.0 | 0.7 to 1.1 | yes |
| Checks | 0.6 to 0.8 | 0.5 to 0.7 | yes |
| Polls of all 363 nodes | 0.4 to 0.5 | 0.3 to 0.5 | no |
| The agreed log | 0.2 | 0.1 to 0.2 | no |
| The index | 0.07 | 0.06 to 0.09 | no |
| Go's runtime, other calls and the rest | 0.6 to 0.7 | 0.6 to 0.7 | hardly |

The whole runs at a quarter and at half give a line: 1.6 cores for each validator, and 8.3 in all for the target's load. For six it predicts 17.7 cores, and they took 17.6 in that minute. So the work does divide, while it keeps up.
Among six, repeats added 17% to the first hashings, against 6% among three.

## The loop

An agent's receipts are a fifth of the size of a node's. When an agent is late, the nodes are asked too, for two blocks at a time. But any other block waits only `crowdedAgentWait`, which is 2 s, for such a turn. So once a backlog is over 2 s long, every block is asked for twice.

- In the collapse of the target on three, one validator took 301 MB/s from nodes, and 35 from agents. It had 2 cores idle.
- **At half the target on six, where each needs 70 MB/s, the same happened.** It began about 10 s after the deep rollback at 141 s. The five that had not been killed received 380 to 445 MB/s from 140 s to the end, mostly from nodes, and polls timed out. Four earlier deep rollbacks had each passed in about 2 s.
- All three runs on six that began well collapsed between 115 and 160 s, once the leader had been killed. Whether its return with an empty disk starts the loop was not traced. Its machine also lost up to 2.7 cores to the host.

**The guess that this one constant is the cause was too simple.** *Patient* is a build in which it is a minute.

| | As it is | Patient |
|---|---|---|
| Three validators, before the kill: from nodes, MB/s each | 301, at the one that was read | 34 to 66 |
| What came of it | The median check was never answered. | Blocks stayed 5 to 13 s behind, and it collapsed once the leader died. |
| Six, from 108 to 178 s: from nodes, MB/s each | 99 to 131 | 58 to 125 |
| What came of it | It never came back. | It collapsed sooner, and was nearly back by 160 s. |

Each is one run, and the first pair differs by a machine too. So the patient build was not kept. It would also let three agents that hang hold a block for a minute.
There is another way in: the logs show agents as unreachable once their status times out on the full link, and by reading, such an agent is passed over.

This has since been [cured](lateness-is-not-loss.md). **What to try next** was one rule in place of those timers: while a validator's link is busy with receipts, ask the nodes for no block whose agent is still sending. Polls and agents' statuses also need room beside the receipts.
On one machine the loop hardly shows in profiles. But `target-hot-chain` read 44 GB from nodes there, beside 102 from agents, and [its collapse](other-shapes.md) may be of this kind.

## A wrong answer that was a wrong clock

The patient run on six broke `not-valid-after-notice` 601 times, and `notices-served` 242 times. All were one frame of checks, sent to a reader 23 ms after a notice had been received elsewhere.

The hosts file had promised clocks within 20 ms, but they had drifted to 49 apart, and Meridian warned of that. With one entry points' machine left out, the judge found neither violation. Its clock was about 37 ms ahead, and that of the chain which had the notice first was 5 ahead. So the frame left about 9 ms before the notice.
The last three runs, of a quarter, of half on six and of 300 chains, allowed 100 ms, and their clocks were within 81. So their judge was that much more lenient.

## What 1,200 chains would need

At d63061a twelve validators, with 8 cores each, [kept every promise](performance-to-de916af3.md) on this workload, with a check p99 of 548 ms. So it has probably got worse since, though here they had half the cores. The load is only peak's. The cost is in the number of chains.

| What was seen | What it needs |
|---|---|
| A validator had 18,000 files open, and then all the 20,000 that these machines allow. Nodes and peers then could not connect. The files in `deploy/` allow a million. | A count of what holds 15 files a chain. Among twelve, 7 to 9% of the CPU went on dialling, so calls between peers seem to need a bound on their connections. |
| Among three, 10 to 13% of the CPU found blocks' support, and most of that was for the diagnosis's timeline. | A survey that does a bounded amount of work, and least while the validator is behind. |
| Among twelve, `belay_node` took 8 to 20%, nearly all to work out every chain's backfill. | Keep that progress as it changes. |
| At one voter, 15% went on telling peers what it had read, as JSON. | Send only what has changed. |
| Polls took 7 to 9%, and applying the log 5 to 6%. Both are repeated by every validator. | Groups of validators that each follow a range of chains. That is a new design. |
| One push of fingerprints in seven was dropped. | Push many small blocks together. |
| A validator took 7.6 GB, against 3.2 at 300 chains. | Each block that is not final holds a height for every chain. Only its sources need one. |

These come from one profile each of four validators that were already behind, so some are effects. Which comes first was not traced. Nobody has run it with a higher limit on files, which is the first thing to do.
Meridian's figure for the chains' cores is wrong in those three runs: it gives up to 298, on machines that had 48.

## A week of history

This is `history-restarts.yaml` with a span of 168 h, which is 3.6 million blocks.

- **On separate machines, with agents, 26 minutes read 31% of it.** The run then began anyway, on validators of 4 cores. It was valid with no violation, and each voter was back within about a second.
  But 16% of the counted checks went unanswered, as their blocks had not been read. Checks of recent messages had a p99 of 432 ms, beside that reading.
- On one machine of 24 cores, with 2 ms on every link and with agents, 2% took 90 s, and it was stopped. So a new cluster needs well over an hour for a week on such links.
- **So the week was read with no delay and no agents, in 450 s, and only the run had slow links:** a `slow_link` of 2 ms on each validator throughout, which is 4 ms between two. That was c0a68f49, on 24 cores of an EPYC of family 25, with 4 for a validator.
  It was valid with no violation, the simulator was not late, and **no check was left unanswered.** Checks had a p50 of 21 ms, a p99 of 56 and a worst of 298, as `check_ms_apart` gives them. The longest wait was 1.3 s, and each voter was back within 0.9 s.
  The judge counts a slow link as a fault, so it hardly examined the promise about nodes. It is one run. At its first start a validator was not ready in time, and Meridian began again. That was not traced.
