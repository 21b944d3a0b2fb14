# The entry points' load

**Problem.** Check latency is measured from when a check was due, so whatever the generator adds is
charged to Belay. The aim is a p99 of 5 ms, and the generator may use about 3 cores at 40,000 checks a second.

## Waking on time

Go's timers wait in `epoll`, which counts milliseconds: on an idle process `time.Sleep(250µs)` took
1.12 ms (p50 of 1,000), and `nanosleep` 0.33 ms. Three entry points then offered the checks of `peak.yaml` for 8 s to
the real front door, with a backend that says valid at once. Single runs, on a machine that had other work:

| Sleep between checks | Cores, all three | Due to sent, p50 / p99 | Due to answered, p50 / p99 / p99.9 |
|---|---|---|---|
| `time.Sleep`, at least 200 µs | 2.13 | 0.37 / 1.58 ms | 0.60 / 2.56 / 13.5 ms |
| `nanosleep`, at least 500 µs | 1.58 | 0.43 / 1.99 ms | 0.62 / 3.06 / 7.3 ms |
| **`nanosleep`, at least 200 µs** | 2.15 | 0.22 / 0.50 ms | 0.36 / 0.94 / 3.7 ms |
| the same, `GOMAXPROCS=4` | 2.09 | 0.22 / 0.47 ms | 0.36 / 0.79 / 1.5 ms |
| the same, `GOGC=400` | 2.11 | 0.22 / 0.46 ms | 0.35 / 0.80 / 1.6 ms |

The tails are within the machine's noise; the medians are not. So about 0.4 ms of every reported median, and up to
1 ms of p99, is the generator, the client and loopback. The cost follows the wake-ups, not the checks: the busiest entry
point of `scale.yaml` sends 71,000 a second on 1.17 cores (p99 1.8 ms).
Against real validators, in one run of `faults.yaml`, the three took 1.48 cores together and offered all their checks.

One goroutine used to draw all of an entry point's checks. Now there is one for each 10,000 a second, with a schedule of its own.

## Retrying without a storm

*This section describes code that is gone.* Checks now carry `wait`, so a validator holds them and `client` does what little retrying is left.
That removed the ladders, the budget and the backlog below, 190 lines, and with them the overstated outages. The last commit to have them is bc558b5.

Plain backoff has to choose between overshooting the end of a failover and multiplying the load during it. But in an open loop
the new checks are already probes. So a retry waits for its backoff *and* for some later check to get through,
and retries have a budget of half the stated rate, of which 2 s of checks can be saved. In `pace_test.go`, on a simulated clock, 700 checks caught
in an outage of 700 ms take 700 retries, all within 2 ms of its end; 30,000 checks that nobody ever answers take at most 300.

The first version also retried everything after 1 s regardless, oldest first. That was wrong: a long outage spent the savings, and the checks due
just before its end, which are the ones that the judge times, queued behind the hopeless. In one chaos run 619 of them were given up. On the simulated
clock, a check due 1.5 s before the end of a 12 s outage waited 10 s; with the newest first and only a scout sent meanwhile, it waits 1.5 s.
That was not enough on real processes (`meridian chaos --seed 102`, 200 checks a second, one run each):

| Retries | Timed checks given up | Check p99 | Longest gap |
|---|---|---|---|
| oldest first | 619 | 52.8 s | about 4 s |
| newest first within each rung of the backoff | 59 | 12.6 s | 3.1 s |
| newest first over all | 114 | 40.7 s | 3.0 s |
| **the same, with the budget of at least 2,000 checks a second** | 0 | 4.1 s (max 4.6 s) | 4.6 s |

Order was a wrong guess at the main cause: the record showed answerable checks waiting for budget alone, at a load that could swamp nothing.
At peak the budget still binds, so there an outage whose *timed* part is longer than the 2 s saved is overstated, never understated.

## What is asked

The first version drew a message's age and the level to ask for independently. By `peak.yaml`'s shares, that makes some 6% of all
checks ask for cross-safe or finalized on a message seconds old. They can never be definite in time, so the judge would leave them out,
and the slowest read path (settlement's head, with no allowance) would hardly be timed. Now nine in ten such checks count age
from the last head reported at their level, and the tenth is still too early on purpose.

Checks are due once in each slot of 1/rate, at a random instant. With Poisson arrivals, the 8,000 checks of `smoke.yaml` vary by 1.1%,
and about one run in five would be invalid by chance.
