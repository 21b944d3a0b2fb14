# The clients' retry budget

## The problem

In an outage at peak, the Go client turned 40,000 checks a second into about a million attempts, and Meridian's entry points took 15 to 18 cores.
Three things multiplied. A pass asks three validators. An unsure one is then asked to hold the check. And each check repeats both, at most 500 ms apart, for its whole wait of 11 s.
Each of those pauses also had a goroutine and a timer. The validators came back to that load.

## What was built

Each client has one budget for attempts after a check's first. [The guide](../docs/using/integration.md#when-validators-fail) has its numbers. Pauses share a timer for each 5 ms.

`go test ./client -run - -bench Outage` offers 40,000 checks a second to three validators that have no quorum for 5 s. These are single, rough runs on four busy cores.
The CPU time includes the three front doors. The second row also has the check stream, and the two were not timed apart.

| | Attempts for each check | CPU | Until every check is answered, after the fault |
|---|---|---|---|
| 8fa54240 | 9.2 | 14.3 s | 0.51 s |
| With the budget | 2.1 | 5.6 s | 0.76 s |

With the budget, JSON and the stream make about as many attempts: 38,900 and 36,900 in `TestAnOutageDoesNotMultiplyChecksAndLosesNone`, where 8fa54240 makes 88,500.

## At peak

534c348d ran each workload once with `--validator-cores 2`, on a quiet virtual AMD EPYC of family 25, with no AVX-512. Both runs were valid, with no violation.

| | `outage-at-peak.yaml` | `faults.yaml` |
|---|---|---|
| Cores for the run; core-seconds that the host took | 16; 1 | 14; 4 |
| Entry points' cores, over the whole run | 1.16 | 1.16 |
| Check p99, ms | 7,887 | 26.6 |
| Checks answered within 1 s | 42.6% | 92.6% |
| Validators' returns, s | 9.7, 9.7, 9.8 | 2.0, 0.2, 27.0, 25.0, 23.0 |

In the first, all validators are dead for 60 of the 115 s. The wait p99 was under 1 s again 9 s after they started.

## Designs that were set aside

These lost by reasoning, and were not built.

- **A tenth of a retry for each check,** as hedges have. If one validator has lost its link to the busiest chain, a third of all checks need a second validator, and that is no overload.
  So a new check earns a whole retry, and a retry that works earns two.
- **A steady rate alone.** An 11 s outage at peak leaves 440,000 checks waiting. A rate that sends them in 2 s is no limit. With the reward, the rate doubles with each round trip once retries work.
- **Refusing hedges when the budget is empty.** One silent chain can keep it empty. A paused validator would then cost every other check 250 ms. Hedges draw on the budget, but only their own allowance refuses them.
- **One allowance for all hedges,** as before. Checks could use it up, and a sequencer's gate then waited those 250 ms. Other calls now have their own.
- **A fixed pause for a check that cannot pay.** A block's checks begin together, so they would all come back together, and the rate would double only every 500 ms. The pause is random.

The budget does not see a program's own retries, which are new checks.
