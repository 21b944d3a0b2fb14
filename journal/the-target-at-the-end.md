# The target, at the end of the round

**The problem.** [87178bba was slower than 62735a4c, and took over 1 GB more.](the-target-after-the-stalls.md) Nobody knew why.

**What came of it.** [One cause](bugs/a-backlog-passed-at-once.md) explains the memory, which meets its aim again. With it cured, the check p99 cannot be told from that of 62735a4c. It ranged from 128 to 2,079 ms in five runs. **Every other aim is still missed.**

## Whole runs

These are alternate runs of `scripts/measure.sh target --agents`, on 32 virtual cores of an AMD EPYC of family 25, with no AVX-512. All were valid, with no violation. The simulator was late in all but the two best. Times are in ms.

| Build | Withheld, core-seconds | Check p99 | Worst 10 s | Freshness p99 | Consumed | Cascade: healthy; leader lost | Cores | Memory, GB |
|---|---|---|---|---|---|---|---|---|
| 87178bba | 7 | 1,396 | 4,655 | 2,887 | 90.5% | 69; 34 | 13.2 | 5.2 |
| 87178bba | 11 | 379 | 1,882 | 2,319 | 94.2% | 25; 47 | 12.3 | 5.2 |
| 87178bba | 24 | 477 | 2,274 | 2,537 | 94.5% | 64; 41 | 12.8 | 5.2 |
| 5760f233 | 4 | 128 | 875 | 1,809 | 97.0% | 31; 32 | 11.8 | 3.7 |
| 5760f233 | 9 | 311 | 1,809 | 2,512 | 95.1% | 43; 48 | 11.7 | 3.7 |
| 5760f233 | 42 | 2,079 | 9,720 | 3,319 | 92.0% | 84; 73 | 13.2 | 3.8 |
| **Aim** | | 50 | 200 | 700 | 99% | 15; 35 | 6 | 4 |

Only the memory's ranges are apart. The check p99's median fell from 477 to 311, which is well within the spread.

Later, two alternate runs each compared 62735a4c with d72b20dd, which has other cures too. All were valid, with no violation, and the simulator was late in all. They show no difference that stands out.

| Build | Withheld | Check p99 | Worst 10 s | Freshness p99 | Consumed | Cascade: healthy; leader lost | Cores | Memory, GB |
|---|---|---|---|---|---|---|---|---|
| 62735a4c | 4 | 516 | 1,978 | 2,562 | 93.9% | 201; 28 | 13.0 | 3.8 |
| 62735a4c | 22 | 472 | 3,286 | 2,720 | 95.6% | 57; 49 | 12.8 | 3.7 |
| d72b20dd | 2 | 357 | 2,100 | 2,487 | 95.4% | 101; 59 | 12.0 | 3.8 |
| d72b20dd | 33 | 454 | 2,207 | 2,666 | 95.7% | 42; 52 | 12.9 | 3.7 |

So some of the first gap in the check p99 was probably the spread.

## How the cause was found

[A patch](experiments/regression-switches.patch) undoes each suspect by a switch, counts what the planner and the workers do in each second, and keeps a profile of the largest heap.
Its cut of the target lasts 32 s, and at 15 s has a deep rollback and the leader's death. Each row is one run, on the same kind of machine.

| What was undone | Withheld | Check p99 | Consumed | Memory, GB |
|---|---|---|---|---|
| Nothing | 31 | 10,953 | 69% | **4.9** |
| All: it is 62735a4c | 2 | 910 | 86% | 3.3 |
| The order on a narrow link, and with it the passes | 3 | 1,439 | 82% | 3.4 |
| The tenth, older blocks first, yielding to the log, ending needless fetches, and the passes | 4 | 919 | 87% | 3.3 |
| The three changes to checks: patience with a stall, backstops for each key, and cut waits | 1 | 919 | 87% | **5.2** |
| The last three rows together | 8 | 1,227 | 85% | 3.3 |

Memory was high in just the two runs that had passes. In one, 904 second hashings got theirs within a second, and the buffers of receipts came to 944 MB, where they are usually under 80.

These are the first 124 s of the target, one run each. The dead leader weighs more in them than in a whole run.

| Build | Withheld | Most passes in a second | Check p99 | Worst 10 s | Refused as overloaded | Memory, GB |
|---|---|---|---|---|---|---|
| 87178bba | 54 | 2,326 | 2,487 | 7,809 | 1,089,000 | 4.7 |
| Passes bounded | 5 | 70 | 458 | 1,558 | 93,000 | 3.8 |
| And [twice the workers in a burst](experiments/reserve-workers.patch) | 13 | 74 | 938 | 8,626 | 775,000 | 3.9 |

## Wrong guesses, and what lost

- **The tenth for work that can wait.** With it or without, that work had under 40 of about 600 MB that were hashed in each second of the burst.
- **Older blocks first.** In the bursts that were counted, at most four blocks were overtaken.
- **The order on a narrow link.** The link does count as narrow throughout, as a want of CPU looks the same. But no block was held back as early.
- **The cut's check p99 told nothing.** It differs more between runs than between the switches. The counters found the cause.
- **More workers in a burst** cleared the backlog about a second sooner, and freshness p99 fell from 2,462 to 2,100. But eight times as many checks were refused, and the worst second had a p99 of 18 s, against 2. In the cut its p99 was 5,142, with 36 withheld. It stays a patch.

## What stands in the way

[The table of where the time goes](the-target-after-overload.md) was not made again. Cores are as they were, at nearly five times the limit.

- **Two validators cannot hash a deep rollback in time.** Each hashes 450 to 850 MB of published blocks a second, so blocks wait to be fetched for 8 to 10 s, and are up to 3 or 4 s late. That span makes the p99. A larger share for hashing only moves the wait to the checks, as above.
- **A slightly slower host turns that span into a stampede.** Held checks are decided again 100,000 to 200,000 times a second. In the runs that refused 650,000 checks or more, the worst second had a p99 of 3 to 89 s. In the others it was 4 s at most. Which is cause and which effect was not traced.
- **An ordinary deep rollback fills 17 of the 18 cores,** for about 10 s of each 30.

So the aims need less work for each log or check, or more cores: a fourth validator, or AVX-512.

## Leads that were not cured

- **An election beside a dead leader and a narrow voter** [once took 8.6 s](breaking-resignations.md#leads). In the protocol's model it takes 5 to 31 ms, at 128 or 256 kB/s. The first record then takes up to 4.9 s, as the quorum needs the narrow voter to have a backlog of 384 kB. The model has no queue that holds up statuses, so the real case is not explained.
- **The archive's bytes** are still [not counted](a-long-queue.md) as in flight. That would change when a link counts as full, and was left for want of a case that shows harm.
