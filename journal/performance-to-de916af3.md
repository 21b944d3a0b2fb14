# Performance up to de916af3

This was the manual's page before the quick falls, the check stream and the agent. "Now" means de916af3. [Today's figures](../docs/guarantees/performance.md) replace it.

A *cascade* runs from a rollback until the last dependent chain has its notice and the last stale valid has been sent. `check_ms` times the checks whose answer had been true
for a second, and leaves out about a fifth. `wait_ms` has nearly all, including those that wait for a new block, and is what a user feels. [The report](../meridian/README.md#the-report) defines both.

**A rollback's cascade now takes a second longer than this page says, and misses every aim for it,** as settlement is first asked whether the blocks were just posted. On one machine it takes 1.0 s if announced,
and 1.2 to 1.3 s if not. There, `peak.yaml`'s `check_ms` p99 rose from 11–13 to 24–28 ms, and its `wait_ms` p99 from 0.2–0.3 to 1.1 s. [The journal](read-or-unreached.md#what-it-costs) has those runs. The ones below are older, and were not repeated.

**In short, before that:** cascades were at or near their aims at 12 and 120 chains, if sequencers announced and declared. If they did not, one could take 1.5 s. Checks kept the promised p99 of 50 ms on `peak.yaml`, but in only
two runs of three on real blocks, and not at ten times the load. The cause is moving receipts as JSON. Runs were valid with no violation, except where this page says otherwise.

## One machine

These are de916af3's figures under the present simulator, against which later versions are measured. The machine had 32 virtual cores of an AMD EPYC of family 25, with no AVX-512.
Three validators had 4 cores each, and checks left in ticks of 1 ms. Times are in ms.

| Each run | `real-peak.yaml` | `peak.yaml` |
|---|---|---|
| `check_ms` p50 | 2.4, 2.3, 2.9 | 2.4, 2.4, 2.3 |
| `check_ms` p99 (22 to 24% left out) | 19, 15, **77** | 41, 30, 22 |
| `wait_ms` p99 | 1,036, 1,026, 1,179 | 1,089, 1,089, 1,089 |
| Freshness p50 | 323, 317, 372 | 240, 235, 228 |
| Worst cascade | 1,058, 1,065, 1,091 | 1,176, 1,173, 1,198 |
| Worst `resume_ms` | 2,024, 1,958, 2,682 | 1,827, 1,925, 1,865 |
| All validators, cores | 4.3, 4.3, 4.6 | 3.9, 4.0, 3.7 |
| The simulator, cores | 2.7, 2.6, 3.0 | 2.0, 2.0, 1.9 |

All six runs were valid. In the third of `real-peak.yaml` the host was busy, and [the simulator was late](../meridian/README.md#what-the-simulator-costs). **The second had two violations** of `verdict/invalid-only-if-false`, whose cause is not known.

**de916af3 collapses on `target.yaml`.** With 6 cores a validator, it answered 66,000 of the 400,000 checks a second, and the run was not valid. The simulator too is short of CPU for that load on this machine:
it takes 12 cores between rollbacks, and is late. [The journal](quick-simulator.md) has all the runs.

```sh
git worktree add ../old de916af3 && make -C ../old build
git apply journal/experiments/simulator-for-de916af3.patch && go build -o bin/ ./meridian
bin/meridian run workloads/real-peak.yaml --out runs/old --validator-cores 4 --belay ../old/bin/belay --json
```

## The machines

The next four sections were measured on virtual AMD EPYC machines, with each validator on its own. Traffic went through tunnels, which use the machines' cores beyond what is counted as
Belay's. Machines and runs differ in speed, so each table gives the range of its machines' round trips and single streams, as `--gather` measured them. Clocks were within 0.3 ms.

```sh
meridian run workloads/real-peak.yaml --out out --hosts hosts.yaml --host NAME --start TIME --gather    # on each machine
```

## Peak, on real blocks

`real-peak.yaml`: 12 chains with three nodes each, 40,000 messages and 40,000 checks a second, and a transaction for each log. Sequencers announce rewinds and declare links.
Rollbacks come 100 to 150 ms after a block, and the leader is paused during one and killed during another. Three validators had 4 cores each, and the simulator four machines of 8. At 2a1489b:

| | Aim | Each run | |
|---|---|---|---|
| Worst cascade, healthy | 25 ms | 25, 28, 30 | **missed**, narrowly |
| Worst cascade, leader lost | 150 ms | 63, 62, 67 | met |
| Notices for one rollback | 2 | 1, 1, 1 | met |
| `check_ms` p99 | 5 ms; promised 50 | 24, 32, 93 | **missed**; the promise once |
| `check_ms` p50, and the share left out | | 4.1, 4.2, 4.3; 21% | |
| `wait_ms` p99 (0.5% left out) | 300 ms | 832, 858, 1,122 | **missed** |
| Freshness p99 | 300 ms | 1,424, 1,882, 2,251 | **missed** |
| Worst `resume_ms` | 1 s | 983, 1,342, 1,420 ms | **missed** |
| Busiest validator | 1 core, 1 GiB | 0.93, 0.98, 0.98; 508 MB at most | met |
| All validators | 3 cores | 2.6, 2.6, 2.6 | met |
| Round trip; one stream | | 0.9 to 1.3 ms; 125 to 216 MB/s | |

The busiest chain's receipts are about 85 MB a block, so one stream needs half a second for them, and every block of that timestamp waits. After a deep rollback the chains publish about 1 GB at once.
That takes over a second, and longer with two validators, and then checks of those blocks count as late. In the median second, p99 was 10 to 12 ms. A check needs at least two round trips here.

## Against the first version

`peak.yaml` is the same load with one node a chain, at most 32 transactions a block, and no announcements. Both versions can run it. They took turns on one set of machines, under one simulator.

| | d5541dd, each run | 032085c, each run |
|---|---|---|
| `check_ms` p99 (22% left out) | 75, 80, 103 | **15, 19, 19** |
| `check_ms` p50 | 3.7, 3.7, 4.4 | 4.1, 4.5, 4.3 |
| `wait_ms` p99 (0.5% left out) | 1,067, 1,133, 1,215 | **379, 391, 419** |
| Freshness p99 | 1,901, 1,687, 2,079 | **717, 824, 824** |
| Worst `resume_ms` | 2,188, 1,849, 2,084 | **930, 807, 1,181** |
| Worst cascade, healthy | **11, 10, 10** | 185, 186, 187 |
| Worst cascade, in a fault | **58, 61, 87** | 184, 205, 186 |
| Worst cascade, from the first rival block (aim: 100 ms) | | 66, 65, 65 |
| Busiest validator, cores | 1.02, 0.97, 1.14 | **0.83, 0.84, 0.84** |
| Round trip; one stream | 0.9 to 1.4 ms; 63 to 227 MB/s | 0.9 to 1.4 ms; 95 to 210 MB/s |

**An unannounced cascade is now far slower**, by design. The first version took any lower head for a rollback, even that of a node which had only restarted. At 032085c Belay waited for the chain's
first new block, which the simulator makes after 100 ms, and for that to stand 50 ms. It now waits for settlement too. The first version's notices have no time, and that is the one rule that the judge found it to break.

On one 32-core machine, with no network between the processes, the first version's p99 was 7 ms. That was not measured again.

## Ten times the load

`real-scale.yaml`: 120 chains, 400,000 messages and 400,000 checks a second, otherwise as above. Twelve validators had 8 cores each, and the simulator 24 machines of 8. At 032085c:

| | Aim | Each run | |
|---|---|---|---|
| Worst rollback's cascade, healthy | 100 ms | 72, 93, 98 | met in these; [an earlier run](declared-links.md) **missed**, at 102 |
| The same, leader lost | 300 ms | 136, 147, 176 | met |
| Notices for one rollback | 2 | 1, 1, 1 | met |
| A circular ring, from publication to notice | | 1,952, 1,456, 1,450 ms | |
| `check_ms` p99 | 25 ms; promised 50 | 3.9, 4.7, 2.5 s | **missed** |
| The same in the worst 10 s | 50 ms | 29, 86, 5 s | **missed** |
| `check_ms` p50, and the share left out | | 14, 15, 12 ms; 24% | |
| `wait_ms` p99 (3.9% left out) | 600 ms | 5.1, 6.2, 3.9 s | **missed** |
| Freshness p99 | 600 ms | 5.9, 5.4, 3.9 s | **missed** |
| Worst `resume_ms` | 2 s | 4.8, 5.3, 4.9 s | **missed** |
| Busiest validator | 3 cores, 4 GiB | 2.98, 3.20, 3.10; 1,367 MB at most | cores **missed** |
| All validators | 36 cores | 28.5, 29.2, 28.9 | met |
| Violations of `nodes/no-retry-for-a-spare-node` | 0 | 465, 940, 0 | **broken** twice |
| Round trip; one stream | | 0.9 to 1.6 ms; 63 to 135 MB/s | |

The busiest chain's receipts are about 165 MB a block. They take over a second even between cascades, so in most seconds more than one timed check in a hundred waits for them. A deep rollback brings
about 10 GB. A check that is given up after 11 s counts until the run's end, which is why the worst 10 s can exceed 11 s. The violations that the judge spelled out are all retries for the run's first
block, which took over 2 s while it counted some node as faulty. That was probably a node which had only waited for the start, and [the judge no longer counts such a one](bugs-found.md#in-the-simulator-and-the-judge).
The 2 s are Belay's own. No other rule was broken.

**Six validators are not enough** on these machines. In one run they were overloaded for a minute after the first deep rollback, and only 47% of the checks were answered within a second. It was invalid, as entry points
fell behind too, and it broke *recovery* and the same rule of *nodes*. The worst rollback's cascade was 420 ms, and no answer was wrong.

**Earlier figures were too good.** This page once gave 166 ms for the worst cascade and 97 ms for p99, on `scale.yaml`. That rolls back only deep and between blocks. At d5541dd a shallow rollback just after its block took 1.1 s
and 68 notices, and on a network like this one p99 was 1.2 s. Its blocks also have few transactions, and real ones [cost 1.7 times as much](receipts.md).

## Other cases

One run each.

| Case | Aim | Result | Round trip; one stream |
|---|---|---|---|
| `many-chains.yaml`: 1,200 chains on twelve validators, at d63061a | Cascades under 1 s, and every promise | No violation. The median cascade took 361 ms, but the shallow one 1,987 ms and 23 notices: **missed**. `check_ms` p99 was 548 ms (24% left out), and `wait_ms` p99 710 ms: **missed**. The busiest validator used 2.6 cores and 4.4 GB. | about 1 ms; not kept |
| `peak.yaml`, with 10 ms added each way between machines | p99 within three round trips | `check_ms` p50 63 ms and p99 115 ms (22% left out), which is five: **missed**. `wait_ms` p99 was 800 ms. | 22 ms; 77 to 103 MB/s |
| `huge-block.yaml`: blocks of 400,000 logs, with the kernel's receive window | Cross-unsafe within 2 s | 2.3 s at the median, and 2.9 s at worst: **missed**. | 0.9 to 1.3 ms; 124 to 212 MB/s |

[The journal](bursts.md) has each bottleneck. Capacity, return and history, below, were measured on the first version.

## Misses that other measurements found

| Case | Aim | Result |
|---|---|---|
| [Rollbacks that are not announced](announcing.md), with three nodes a chain, some just before the next blocks are sealed | about 180 ms was expected | Cascades took **1.3 s** at the median and **1.5 s** at worst, in up to 4 notices. Announced, the worst was 23 ms. |
| [Peak with an archive](archive.md), and a fifth of the messages old | p99 of 100 ms for old checks, and the others no slower than without | In the last run, old checks had a p99 of 4,844 ms, and the others **938 ms**. Blocks lost a fifth of their messages. |
| [Sequencers in a flood of subscriptions](slots.md), with the leader killed | p99 of 50 ms | With [the earlier front door](floods.md), 49, **436**, 29 and **477** ms. With the first slots, **104**, **60** and **114**. At 1c34208, on another machine, 20, 17 and 28. |

**Without `micros_per_log`, the simulator flatters real nodes.** It has a block's receipts ready, and serves 77,000 in 140 ms, where a stock geth takes 700 to 800. So for the busiest chain,
freshness and waits on this page are [about half a second better](moving-logs.md) than real nodes would give.

## Capacity

The most checks a second that keep a p99 of 50 ms for three steps of 6 s in a row, while the validators take in peak's 40,000 messages a second
and answer the sequencers. The load is an open loop, and every answer is compared with the truth: none was wrong. Each check names one message, drawn unevenly,
nine in ten from the newest blocks that have been out for 1 s; 2% are forged. A single call is `interop_checkAccessList` on one of 1,024 HTTP connections.
A batch is 100 of `belay_check`, half with access lists.

Each validator had 4 cores of an 8-core AMD EPYC virtual machine. Its load came from the other 4, over loopback. The chains ran on one more machine for every three
validators. Traffic between machines went through tunnels that cost CPU, and the machines differ in speed. Every run was also judged: valid, with no violation.
The build in this section and the next two asked for a receive window of 128 kB for receipts. The default has since become 256 kB, and these runs were not repeated.
One later run of `scripts/capacity.sh` at 0db7770, on one Intel machine of 32 cores, gave one validator 98,700 single calls and 744,000 in batches.

| Validators | Single calls, each run | Batches, each run |
|---|---|---|
| 1, at fixed rates up to 100,000 and 900,000 | **100,000** and 100,000 | **898,000** and 892,000 |
| 1, searching | 123,000 and 96,000 | 913,000 and 451,000 |
| 3 | 270,000, 240,000, and under 210,000 | 4.04 million, 2.70 million, and under 2.70 million |
| 6 | 540,000 and 420,000 | 7.17 and 6.29 million |
| 12 | 960,000 and 840,000 | 12.6 and 12.6 million |
| From 3 to 12, best to best | **3.6 times** | **3.1 times** |

The aims for one validator were 60,000 and 500,000. At those rates p99 was 4 to 5 ms and 10 to 14 ms, on about 2 cores. Growth was to be 3.2 times: batches miss that
against the best run of three validators. Several validators all get the same rate, in steps of 11 to 17%, so the slowest machine sets the figure, and twelve have a slower one than three.

`scripts/capacity.sh` also searches on [the check stream](../docs/using/check-stream.md), through eight Go clients. The aim there is 2 million checks a second. That has not been shown:
[the only runs](check-stream.md#two-million-checks-a-second-was-not-shown) were on machines short of CPU, and missed 1.5 million.

![Latency against load](charts/latency.svg)

These figures are from before validators [reserved capacity](../docs/guarantees/threat-model.md#floods). Clients without a key now get half of the cores by default, and those with
keys (`meridian capacity --key`) a few slots, so both reach less. One key was timed in turn with aadf8e7, on 16 cores of a busy machine. Each figure is one run's p99, in ms.
[The journal](slots.md#with-no-flood-still-worse-than-prices) has the cause, the other rates, and the runs under floods.

| | aadf8e7 | Now |
|---|---|---|
| 60,000 single calls a second, at 3e18200 | 36, 33, 28 | **72, 72, 46**: worse |
| 650,000 checks a second in batches, at 1c34208 | 38, 36 | 29, **99** |
| 700,000 in batches, at 1c34208 | 211 | 36 |
| `peak.yaml`, at 3e18200 | 20.1, 19.5, 18.1 | 19.7, 17.3, **24.1** |

![Capacity against validators](charts/validators.svg)

A dot at 7,000 ms is a step in which over 1% of checks got no answer. One at zero is the run that did not hold the lowest rate offered. Past the limit ingest falls behind, and
an overloaded validator makes the others say retry for new blocks: leave headroom. [The journal](capacity.md) has the bottlenecks, and earlier, lower figures.

```sh
scripts/capacity.sh runs/capacity    # one validator, on one quiet machine

# Across machines: set the cluster in workloads/capacity.yaml, and start it with --hosts and --validator-cores 4. Then, beside each validator:
taskset -c 0-3 meridian capacity --dir out --validator NAME --out batch.json --batch 100 --rates 900000,1050000,1200000,1350000,1500000
taskset -c 0-3 meridian capacity --dir out --validator NAME --out single.json --rates 70000,80000,90000,100000,112000
meridian capacity sum */batch.json
go generate ./meridian/charts          # redraws the charts from journal/charts/data
```

## Return

From the start of a killed validator's process until it says valid for the newest block of every chain. The aims were 5 s, and 15 s with an empty disk.
The p99 is that of all entry points, from that start until 5 s after the return. One run of each workload, with three 4-core validators on 8-core virtual machines.

| Load, and history | Killed | Disk kept | p99 meanwhile | Disk emptied | p99 meanwhile | The whole run's p99 |
|---|---|---|---|---|---|---|
| Peak, 1 to 3 minutes | a follower | 0.26 s | 7.9 ms | 0.52 s | 7.9 ms | 8.1 ms |
| | the leader | 0.31 s | 7.8 ms | 0.48 s | 16.3 ms | |
| `history.yaml`, 19 minutes (3.5 GiB of index) | a follower | 0.36 s | 9.0 ms | 0.66 s | 18.2 ms | 8.1 ms |

A validator starts from a checkpoint and fills its index from the newest block back, so the history's length should matter little. Days of it were not tried.

```sh
meridian run workloads/return.yaml --out runs/return --validator-cores 4    # see `returns` in report.json
```

## History

`history.yaml` writes 200,000 logs a second for 20 minutes. Half of its 40,000 consumed messages and 10,000 checks a second name a log 1 to 10 minutes old, drawn evenly.
Each validator was held to 1 GiB by a memory cgroup, page cache included. Its index reached 3.6 GiB, of which about 0.55 GiB fitted in the cache, and it made about 7,500 disk reads a second.

| Check p50 / p99 / p99.9 / max | Messages consumed | Freshness p50 / p99 | Busiest validator |
|---|---|---|---|
| 2.1 / **8.1** / 13.4 / 77 ms | 39,933 a second | 611 / 808 ms | 1.01 cores, 511 MB |

From the 10th minute to the 18th, with the index well beyond memory, no second had a p99 above 14 ms. That is one run, on a virtual disk whose host may cache it.
The index took **16.3 bytes a log**, so 7 days need **1.18 TB** at peak, and 11.8 TB at ten times that.
Set `index_budget_mb` to match: what does not fit is fetched again when asked for.

```sh
printf '#!/bin/sh\necho $$ >/sys/fs/cgroup/memory/belay/cgroup.procs\nexec belay "$@"\n' >held && chmod +x held    # a cgroup of 1 GiB on each machine
meridian run workloads/history.yaml --out out --belay ./held --validator-cores 4 --hosts hosts.yaml --host NAME --start TIME
```

## Beyond what was measured

At 1,200 chains, with peak's traffic and 24 sources each, the agreed log keeps up, since heads and digests travel many to a record. In the first 30 s of one run a validator spent about 5% of its CPU applying them, and
hashed 0.3% of its logs twice. Memory is what grows: each block that is not final holds a height for every chain.

Four million messages a second, with every chain consuming from every other, were not tried. Three things would break, in this order:

- **Receipts**, which are already the limit at 120 chains. They would have to come [in binary, from several nodes at once](moving-logs.md), or be digested beside the node.
- **The agreed log.** A digest has a link for each source, so it would grow to about 30 MB a second, all through one leader. Links could travel beside the log, as fingerprints do.
- **The index.** Every validator would take in 200 MB of fingerprints a second. Groups of validators could each answer for a range of chains.
