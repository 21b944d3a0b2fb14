# A derived chain's activation comes from its nodes

## The problem

Belay read each chain's activation from the dependency-set file, which has had no times since 2025. So activation was off, and nothing said so. A review put the fork a day ahead, on a real validator with mock nodes. A log was valid, and its consumer was finalized. The setting could not change either, so a chain that was followed before its fork had a date was wrong for good.

## The options

| Option | Why not, or why |
|---|---|
| `init` reads `optimism_rollupConfig`, and refuses a mismatch | It is needed, but leaves every existing cluster wrong, and every fork that gets its date later or is moved. |
| An operator's command sets the time | Answers are wrong until someone runs it. |
| Each validator uses its own nodes' time, and nothing is agreed | It needs no new rules. But after each restart, a chain whose op-nodes are down could serve no check, even of a final log. |
| The nodes' time is agreed, and nothing else | Between a change and its record, and all through a rolling upgrade, messages are judged by the old time. |
| **It is agreed, and until it has passed a validator's own nodes must bear it out** | Chosen. Once `SetFork` says that the fork has passed, a check reads only the state. |

## No date is retry

By the specification, a fork with no time is not active, so its chain's logs are invalid. The first design said so. But the specification does not name the field: `lagoon_time` is a guess from the other forks' names, and the fork has been renamed once. A third name would have looked like no date, and made every sound consumer invalid for ever. So they wait, and the status says why.

## What is left

- The core takes no refutation of a block whose digest is complete. So a consumer that an earlier release matched stays matched, and `doctor` tells the operator to void it. A restore that has lost such a block judges it by the nodes' time.
- Until the cluster has agreed its nodes' time, a final log is judged by the configured one if no rollup node has answered. Otherwise a dead chain's logs could never be checked again.
