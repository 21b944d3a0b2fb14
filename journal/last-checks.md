# The last checks

They did not all run at one commit, and most shared their cores. After 05c7f1ba, only the agent, `--new-anchor` and a restore's transactions changed. db08c2af has the last change to the product.

| Check | Commit | Result |
|---|---|---|
| `make model` | c2a3d3c8 | All 30 pass. |
| `make mutants` | 05c7f1ba | It failed: tests noticed 151 of 151 in the core, and 379 of 384 guards. Four did not build, as the build cache was trimmed under them. "A rationed read fails at once" survived, for an untraced reason. All five were noticed when run again. |
| `make regressions` | f4a7ef0d | [Three seeds failed](bugs/retries-beside-a-spare-node.md), with no wrong answer. |
| `make promises` | 05c7f1ba | [90 of 108 runs held](last-promise-runs.md). |
| The audit's seed 2, with five voters | c2a3d3c8 | All 87 rules pass on 16 cores. On three it had failed 21. |
| New simulated seeds | bf741394 | 200 derived ones and 160 others gave no wrong answer. Three met listed bugs. |
| A rolling upgrade from 659892ff, under load | f90aceca | Ten runs had no violation, nor had one at f1951045. Seven missed the p99 of 50 ms, on three shared cores. |
| [The recorder](experiments/recorder.patch), run by a model that wrote none of Belay | 05c7f1ba, db08c2af | Nine storms judged 1,159,004 answers under 518 faults. See below. |

Not run: new chaos seeds, `make audit-all`, most of `make floods`, and `scripts/simulated-defects.sh`.

## The recorder

Its scenes found three bugs: [a block that is finalized too early](bugs/synced-then-posted.md), [a slow node that counts as current](bugs/a-slow-node-counts-as-current.md), and [an abandon that ends](bugs/a-stale-node-ends-an-abandon.md).

In the storms, one notice took 10.4 s, as `childless-rival` has it. A voter whose file listed a removed member cost 55 s without a quorum.

These were not traced:

- A chain left a posted block, and its replacement's logs got `no-such-log` for 1.7 s. The posted block's unposted source then rolled back, and the replacement became canonical. The 19 answers came before that rollback, so they may have been right when given. It was seen once.
- 162 retries that the judge calls needless, and nine cascades that were late during faults.

It examined about half of the promises, many only in part. It left out the agent, the clients, the archive, upgrades and speed.

## Changes to the judges

[Another page](mutants-after-the-cures.md) has the narrower excuses, and the scene `rolling-upgrade`. A second reader accepted those, and these:

- The operators of the scenes and the audit answer a confirmation that lists keys.
- The simulated operator always gives `--same-secret`, so the simulation does not try that refusal.
- The simulation's stand-in for credentials has a ledger, and its logs have a parity.

The gate's model also gives its logs a parity. It asserts the same as before.
