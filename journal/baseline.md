# The first version

Commit `65a1b8186f33e231ecddf1c27a5500b0cd809494` is the first that ran the standard workloads from end to end, before any tuning. Later versions are measured
against it. It confirms by linearizable reads, keeps whole hashes in its index, and hashes one log at a time.

Use a present `meridian` with its `belay`. Its own simulator let rebuilt blocks consume less, which makes a cascade lighter.

```sh
git worktree add ../first 65a1b8186f33e231ecddf1c27a5500b0cd809494 && go -C ../first build -o bin/ ./cmd/belay
bin/meridian run workloads/peak.yaml --belay ../first/bin/belay --validator-cores 4 --out runs/first
```

## Three runs of `peak.yaml`

On one quiet 32-core AMD EPYC machine, with each validator held to 4 cores. They were made later, under the simulator of f78b5be. All were valid, with no violation.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Worst cascade, healthy, ms | 8.2 | 9.5 | 7.6 |
| Worst cascade, leader killed | 84.8 | 76.4 | 80.5 |
| Check p50 / p99 | 1.8 / 60.8 | 2.0 / 73.4 | 1.8 / 55.6 |
| Longest gap | 102 | 200 | 101 |
| Freshness p99 | 399 | 368 | 354 |
| Blocks undone beyond the least | 0 | 0 | 0 |
| Busiest validator | 2.16 cores, 594 MB | 2.17, 662 | 2.14, 627 |

**Held to 4 cores, this version misses the promised p99 of 50 ms.** I marked it on the strength of one run with no limit on cores, which gave 44.6 ms.
Three runs made at the time, on a machine that was busy with much else and under its own simulator, gave 399, 106 and 44 ms.

It also has two wrong answers that no workload showed, and the audit did: see [witnesses](witnesses.md).
[Performance](../docs/guarantees/performance.md) sets the present version beside it.
