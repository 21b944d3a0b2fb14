# The last timings

These are all the runs behind the figures of 12f1ce31, with the failed and the worse ones. Each batch had a fresh virtual machine of 32 cores: an AMD EPYC of family 25, with no AVX-512.
Up to three runs went side by side, on separate cores but one disk. *Withheld* gives the core-seconds that the host kept from the machine during a run, if over 40.

```sh
taskset -c CORES scripts/measure.sh WORKLOAD --validator-cores N
```

## Every run

Times are in ms. Each run was whole and valid, with no violation and one notice for a rollback, unless its row says otherwise. *Cores* are those of the run, and of each validator.
*Used* is all validators' mean CPU. A time of 11 s or more for checks means that some were given up. Notices were not counted for sent blocks.

### At f62500d0

| Workload | Cores | Check p50 | p99 | Worst 10 s | Wait p99 | Freshness p99 | Consumed, % | Worst cascade | Leader lost | From the rival | Resume | Blocks undone | Used | MB | Within 1 s, % | Also |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `one-slow-link-at-peak` | 20, 4 | 2.5 | 8.2 | 67 | 675 | 769 | 99.5 | 1,170 | | 1,069 | 1,737 | 122 | 2.4 | 616 | 99.6 | In the slow link, p99 10.5 |
| `one-slow-link-forgery` | 12, 2 | 1.3 | 1,264 | 1,355 | 2,018 | 1,078 | 97.9 | 1,162 | | 1,061 | 1,536 | 82 | 1.1 | 296 | 96.1 | A forgery's cascade: 2,507 |
| `one-dead-forgery` | 8, 2 | 1.3 | 1,006 | 1,239 | 1,901 | 1,075 | 97.5 | 1,157 | | 1,057 | 1,541 | 82 | 1.2 | 324 | 96.9 | A forgery's cascade: 2,476 |
| `one-slow-each-way` | 8, 1 | 1.3 | 1,277 | 1,573 | 2,343 | 1,089 | 97.6 | 1,166 | | 1,065 | 1,687 | 82 | 1.1 | 289 | 96.2 | A forgery's cascade: 2,923 |
| `outage-at-peak` | 16, 2 | 2.7 | 7,655 | 9,434 | 11,062 | 62,000 | 41.8 | 1,162 | | 1,061 | 2,604 | 3 | 2.8 | 491 | 42.2 | |

### Between f62500d0 and b082eee8, earlier

| Workload | Cores | Check p50 | p99 | Worst 10 s | Wait p99 | Freshness p99 | Consumed, % | Worst cascade | Leader lost | From the rival | Resume | Blocks undone | Used | MB | Within 1 s, % | Also |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `archive` | 18, 4 | 2.9 | 11.3 | 18 | 383 | 699 | 100 | | | | | 0 | 4.4 | 782 | 100 | Old checks: p99 12.1 |
| `cycles-and-settlement` | 6, 1 | 1.7 | 5.5 | 105 | 605 | 1,111 | 100 | 1,163 | | 1,062 | 1,323 | 201 | 1.2 | 199 | 99.7 | |
| `node-faults` | 8, 1 | 2.6 | 14.4 | 96 | 1,958 | 1,383 | 98.6 | 1,173 | 1,171 | 1,073 | 2,119 | 276 | 2.0 | 482 | 97.6 | |
| `fan-out` | 6, 1 | 2.1 | 144 | 884 | 1,036 | 1,089 | 99.3 | 2,374 | | 2,073 | 2,726 | 147 | 1.3 | 179 | 98.9 | |
| `read-path` | 6, 1 | 2.5 | 20 | 76 | 957 | 1,100 | 98.4 | 1,169 | 1,169 | 1,068 | 1,451 | 88 | 1.2 | 172 | 99.2 | |
| `announcing` | 8, 2 | 2.4 | 7.9 | 12 | 65 | 199 | 100 | 29 | | 0 | 412 | 433 | 1.6 | 372 | 100 | |
| `smoke` | 6, 1 | 1.3 | 6.4 | 29 | 458 | 1,095 | 100 | 1,160 | | 1,059 | 1,310 | 9 | 0.6 | 88 | 99.8 | |
| `demo` | 6, 1 | 1.3 | 5.1 | 8.7 | 58 | 149 | 100 | 10.3 | | 0 | 268 | 51 | 0.7 | 132 | 99.9 | |
| `unposted` | 8, 2 | 1.4 | 13.8 | 143 | 588 | 832 | 87.7 | 38 | | 0 | 568 | 31,904 | 3.1 | 2,203 | 100 | The simulator was late |
| `cascades` | 6, 1 | 2.3 | 5.1 | 8.0 | 20 | 127 | 100 | 8.5 | | 0 | 224 | 105 | 0.7 | 146 | 100 | |
| `cascades`, unannounced | 6, 1 | 2.5 | 38 | 80 | 929 | 1,089 | 98.3 | 1,170 | | 1,069 | 1,401 | 105 | 1.0 | 149 | 99.6 | |
| `dead-chain` | 8, 2 | 1.6 | 5.3 | 5.9 | 17 | 116 | 100 | | | | | 141 | 1.4 | 211 | 99.9 | |

### Between f62500d0 and b082eee8, later

| Workload | Cores | Check p50 | p99 | Worst 10 s | Wait p99 | Freshness p99 | Consumed, % | Worst cascade | Leader lost | From the rival | Resume | Blocks undone | Used | MB | Within 1 s, % | Also |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `far-apart` | 16, 2 | 48 | 689 | 151,365 | 1,527 | 1,542 | 98 | 1,329 | 1,314 | 1,229 | 3,145 | 173 | 3.4 | 779 | 97.8 | The simulator was late |
| `faults` | 16, 2 | 2.7 | 35 | 2,562 | 11,062 | 8,456 | 98.6 | 12,161 | 1,160 | 12,061 | 13,247 | 261 | 3.0 | 617 | 92.4 | One chain is out of reach for 12 s after its rollback |
| `return` | 16, 3 | 2.4 | 7.4 | 9.9 | 262 | 348 | 100 | | | | | 0 | 2.3 | 610 | 100 | |
| `flood` | 16, 2 | 2.3 | 4.8 | 7.0 | 395 | 1,078 | 99.7 | 1,163 | 1,163 | 1,063 | 1,568 | 117 | 2.7 | 603 | 99.8 | p99 in floods 9.5; sequencers' 12.4 |
| `one-chain-silent-at-peak` | 16, 2 | 2.5 | 8.5 | 166 | 11,012 | 43,096 | 67.5 | 1,162 | | 1,062 | 1,940 | 35 | 2.5 | 529 | 70.5 | |
| `fast-chains` | 16, 3 | 2.8 | 11.5 | 21 | 327 | 618 | 98.2 | 21 | 21 | 0 | 483 | 1,988 | 3.5 | 718 | 100 | |
| `overload-checks` | 16, 1 | 2.6 | 10.8 | 866 | 11,009 | 1,133 | 100 | 1,169 | | 1,069 | 2,463 | 49 | 1.9 | 419 | 92.6 | p99 in bursts 1,512; sequencers' 9.4 |

### At b082eee8

| Workload | Cores | Check p50 | p99 | Worst 10 s | Wait p99 | Freshness p99 | Consumed, % | Worst cascade | Leader lost | From the rival | Resume | Blocks undone | Used | MB | Within 1 s, % | Also |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `target`, agents | 32, 6 | 8.0 | 875 | 30,828 | 1,773 | 1,203 | 91.5 | 98 | 58 | 0 | 41,865 | 1,703 | 13.3 | 3,612 | 98.0 | **Invalid:** 98.72% of checks were offered in time. The simulator was late |
| `real-peak`, agents | 24, 4 | 2.6 | 9.2 | 12.5 | 88 | 327 | 100 | 22 | 22 | 0 | 653 | 297 | 3.0 | 661 | | Healthy: 7.7 |
| `real-peak`, de916af3 | 24, 4 | 2.5 | 14.5 | 80 | 1,026 | 1,227 | 98.1 | 1,069 | 1,069 | 969 | 2,128 | 297 | 4.9 | 652 | | Healthy: 1,019 |
| `real-peak`, agents | 24, 4 | 2.6 | 8.2 | 12.0 | 80 | 270 | 100 | 18 | 18 | 0 | 825 | 297 | 2.9 | 609 | | Healthy: 8.1 |
| `real-peak`, de916af3 | 24, 4 | 2.3 | 11.0 | 53 | 986 | 1,133 | 98.3 | 1,050 | 1,050 | 950 | 1,907 | 297 | 4.1 | 610 | | Healthy: 1,014 |
| `real-peak`, agents | 24, 4 | 2.6 | 8.4 | 12.1 | 81 | 268 | 100 | 23 | 23 | 0 | 747 | 297 | 2.9 | 629 | | Healthy: 7.8 |
| `real-peak`, de916af3 | 24, 4 | 2.3 | 11.3 | 39 | 1,006 | 1,122 | 98.2 | 1,057 | 1,057 | 956 | 1,964 | 297 | 4.3 | 662 | | Healthy: 1,015 |
| `cascades-leader` | 8, 2 | 2.1 | 5.2 | 6.4 | 18 | 284 | 100 | 15 | 15 | 0 | 402 | 70 | 0.8 | 206 | | Healthy: 7.2 |
| `cascades-leader`, de916af3 | 8, 2 | 1.4 | 6.3 | 9.2 | 884 | 1,006 | 100 | 1,099 | 1,099 | 998 | 1,291 | 120 | 1.2 | 144 | | Healthy: 1,015. **Three wrong answers** |
| `cascades-leader` | 8, 2 | 2.2 | 4.8 | 5.4 | 16 | 293 | 100 | 17 | 17 | 0 | 410 | 70 | 0.8 | 140 | | Healthy: 7.1 |
| `cascades-leader`, de916af3 | 8, 2 | 1.4 | 5.7 | 7.1 | 875 | 1,016 | 100 | 1,106 | 1,106 | 1,005 | 1,290 | 120 | 1.2 | 147 | | Healthy: 1,015 |
| `cascades-leader` | 8, 2 | 2.1 | 4.5 | 4.7 | 15 | 273 | 100 | 16 | 16 | 0 | 394 | 70 | 0.8 | 205 | | Healthy: 6.4 |
| `cascades-leader`, de916af3 | 8, 2 | 1.4 | 6.0 | 11 | 875 | 1,016 | 100 | 1,101 | 1,101 | 1,000 | 1,287 | 120 | 1.2 | 152 | | Healthy: 1,013 |
| `cascades-edges` | 8, 2 | 2.4 | 4.9 | 5.2 | 7.0 | 86 | 98.4 | 41 | | 0 | 229 | 9 | 0.8 | 130 | | 4 notices for one rollback |
| `cascades-edges` | 8, 2 | 2.3 | 4.6 | 5.9 | 6.8 | 83 | 98 | 42 | | 0 | 212 | 10 | 0.8 | 131 | | 6 notices for one rollback |
| `cascades-edges` | 8, 2 | 2.3 | 4.5 | 4.7 | 5.4 | 91 | 98 | 5.4 | | 0 | 145 | 5 | 0.7 | 129 | | |
| `cascades-rival-edges`, unannounced, agents | 8, 2 | 2.4 | 4.9 | 5.1 | 7.1 | 90 | 99.3 | 161 | | 60 | 212 | 5 | 0.8 | 126 | | |
| `cascades-rival-edges`, unannounced, agents | 8, 2 | 2.3 | 4.6 | 4.8 | 5.6 | 71 | 99.3 | 161 | | 61 | 168 | 5 | 0.7 | 129 | | |
| `cascades-rival-edges`, unannounced, agents | 8, 2 | 2.3 | 4.6 | 5.0 | 5.9 | 101 | 99.3 | 159 | | 58 | 170 | 5 | 0.7 | 131 | | |
| `cascades-rival-edges`, unannounced | 8, 2 | 2.4 | 4.8 | 5.1 | 391 | 1,067 | 99.3 | 1,160 | | 1,060 | 1,171 | 5 | 0.9 | 125 | | |
| `cascades-rival-edges`, unannounced | 8, 2 | 2.2 | 4.5 | 4.7 | 440 | 1,067 | 99.3 | 1,159 | | 1,059 | 1,167 | 5 | 0.8 | 128 | | |
| `cascades-rival-edges`, unannounced | 8, 2 | 2.3 | 4.5 | 4.6 | 368 | 1,065 | 99.3 | 1,160 | | 1,059 | 1,165 | 5 | 0.9 | 130 | | |

### At 492c4c01

| Workload | Cores | Check p50 | p99 | Worst 10 s | Wait p99 | Freshness p99 | Consumed, % | Worst cascade | Leader lost | From the rival | Resume | Blocks undone | Used | MB | Within 1 s, % | Also |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `target`, agents | 32, 6 | 37 | 230,069 | 309,059 | 20,298 | 13,232 | 63.7 | 149 | | 0 | 6,897 | 416 | 10.6 | 3,090 | 48.0 | **Invalid:** 69.92% of checks were offered in time. Withheld: 4,198 |
| `real-peak` | 16, 4 | 4.4 | 47 | 93 | 491 | 910 | 99.9 | 82 | 50 | 0 | 2,278 | 297 | 3.3 | 628 | 100 | Healthy: 82. Withheld: 1,092. The simulator was late |
| `real-peak` | 16, 4 | 2.6 | 9.7 | 13.1 | 233 | 311 | 100 | 17 | 17 | 0 | 1,028 | 297 | 3.0 | 601 | 100 | Healthy: 14. The simulator was late |
| `real-peak` | 16, 4 | 2.6 | 9.8 | 13.9 | 247 | 317 | 100 | 22 | 22 | 0 | 1,005 | 297 | 3.1 | 597 | 100 | Healthy: 13. The simulator was late |
| `real-peak`, JSON | 16, 4 | 6.0 | 63 | 103 | 548 | 875 | 100 | 102 | 60 | 0 | 2,156 | 297 | 3.6 | 698 | 100 | Healthy: 102. Withheld: 1,092. The simulator was late |
| `real-peak`, JSON | 16, 4 | 3.2 | 13.5 | 18 | 242 | 343 | 100 | 33 | 33 | 0 | 977 | 297 | 3.2 | 779 | 100 | Healthy: 12. The simulator was late |
| `real-peak`, JSON | 16, 4 | 3.2 | 13.7 | 18 | 252 | 357 | 100 | 43 | 28 | 0 | 1,064 | 297 | 3.3 | 722 | 100 | Healthy: 43. The simulator was late |
| `huge-block` | 16, 4 | 2.3 | 5.1 | 6.5 | 570 | 883 | 100 | | | | | 0 | 0.9 | 327 | 100 | Freshness p99 883; aim 1,000 |
| `regions`, agents | 16, 3 | 77 | 323 | 449 | 1,179 | 1,453 | 96 | 742 | 742 | 642 | 1,747 | 134 | 2.2 | 552 | 98.4 | Healthy: 262 |
| `cascades-leader`, sent | 6, 1 | 2.5 | 11.7 | 16 | 884 | 1,006 | 94.3 | 1,073 | | | | 70 | 0.9 | 145 | 99.8 | Withheld: 130 |
| `cascades-leader`, sent | 6, 1 | 2.3 | 6.5 | 7.5 | 884 | 957 | 94.3 | 1,023 | | | | 70 | 0.8 | 142 | 99.8 | |
| `cascades-leader`, sent | 6, 1 | 2.3 | 6.0 | 7.0 | 875 | 947 | 94.3 | 1,030 | | | | 70 | 0.8 | 142 | 99.9 | |
| `peak`, agents | 12, 2 | 2.7 | 12.6 | 102 | 630 | 1,203 | 98.3 | 208 | 182 | 81 | 1,292 | 249 | 2.6 | 540 | 99.8 | Withheld: 168 |
| `stock-peak`, agents | 14, 2 | 3.0 | 1,016 | 2,319 | 2,229 | 2,858 | 89.4 | 1,761 | 170 | 1,661 | 3,013 | 305 | 3.1 | 615 | 95.6 | 3 notices for one rollback. Withheld: 170. Its file asks for 4 cores a validator |
| `target`, agents | 32, 6 | 11.1 | 3,158 | 38,372 | 4,563 | 2,747 | 94.8 | 177 | 64 | 0 | 73,737 | 1,324 | 13.9 | 3,391 | 96.0 | **Invalid:** 33.35% of messages were offered in time. Withheld: 170. The simulator was late |

### At e0a59cc6

| Workload | Cores | Check p50 | p99 | Worst 10 s | Wait p99 | Freshness p99 | Consumed, % | Worst cascade | Leader lost | From the rival | Resume | Blocks undone | Used | MB | Within 1 s, % | Also |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `stock-peak`, agents | 20, 4 | 2.8 | 12.6 | 22 | 731 | 858 | 98.6 | 679 | 175 | 578 | 1,427 | 307 | 3.5 | 655 | 99.9 | 3 notices for one rollback |
| `stock-peak`, agents | 20, 4 | 2.6 | 9.8 | 16 | 696 | 746 | 98.9 | 584 | 171 | 476 | 1,244 | 307 | 3.1 | 641 | 100 | 4 notices for one rollback |
| `stock-peak`, agents | 20, 4 | 2.7 | 10.4 | 17 | 696 | 784 | 98.9 | 586 | 175 | 486 | 1,183 | 305 | 3.2 | 644 | 99.9 | 4 notices for one rollback |
| `peak`, agents | 12, 2 | 2.7 | 12.2 | 17 | 491 | 884 | 99.2 | 193 | 166 | 66 | 1,448 | 249 | 2.7 | 499 | 99.9 | |
| `peak`, agents | 12, 2 | 2.5 | 9.2 | 14 | 440 | 976 | 99.6 | 163 | 163 | 63 | 1,115 | 249 | 2.3 | 495 | 99.9 | |
| `peak` | 12, 2 | 2.5 | 16.7 | 299 | 1,067 | 1,122 | 96.9 | 1,164 | 1,164 | 1,064 | 1,932 | 250 | 2.5 | 552 | 98.7 | Healthy: 1,161 |
| `peak` | 12, 2 | 2.9 | 201 | 938 | 1,203 | 1,827 | 93.2 | 1,180 | 1,180 | 1,080 | 2,245 | 249 | 3.0 | 557 | 97.8 | Healthy: 1,172 |
| `peak` | 12, 2 | 2.6 | 22 | 582 | 1,078 | 1,383 | 95.4 | 1,161 | 1,160 | 1,060 | 2,043 | 249 | 2.5 | 588 | 98.6 | Healthy: 1,161 |
| `peak`, 65a1b81, JSON | 16, 4 | 2.7 | 70 | 185 | 472 | 501 | 100 | 81 | 81 | 0 | 631 | 249 | 5.5 | 605 | 100 | Healthy: 7.9. **Broke** `notice-has-a-time` six times: its notices have none |
| `far-apart` | 16, 2 | 48 | 682 | 91,195 | 1,264 | 1,453 | 98.9 | 1,325 | 1,325 | 1,224 | 3,371 | 173 | 3.7 | 772 | 98.2 | Aim: p99 100. The simulator was late |
| `contained` | 16, 2 | 2.8 | 11.0 | 17 | 463 | 593 | 100 | 1,159 | | 1,058 | 1,200 | 4 | 2.7 | 514 | 99.4 | |

## What went wrong

- **de916af3 gave three wrong answers** in one run of `cascades-leader.yaml`. At 6.1 s it said `invalid/no-such-log` of a log in a canonical block. That run was not repeated, and the answers were not traced.
- **`many-chains.yaml` could not start.** All 1,200 simulated chains shared one process, which ran out of its 20,000 open files. Each 120 chains now get a process.
  With that, two starts timed out, and the third was ready after 122 s. The attempt took 26 cores on average with no load yet, and was stopped after 330 s. It needs several machines, as its file says.
- **`target.yaml`** at b082eee8 took 42 s and 26 s to resume after two rollbacks, and some checks due in the five seconds after its halt were given up. Neither was traced.
  At 492c4c01 the host starved two runs. The second was stopped after 253 s, before its report. In a third, checks waited for seconds from 112 to 148 s, after the leader had lost its disk. No run was valid.
- **`far-apart.yaml` missed both its aims twice,** with 87% and 90% answered within a second in the worst 10 s, against 99%. Some checks were given up. The simulator sent checks 600 ms late at the p99, in both runs.
  [An earlier run](sealed-segments.md) had a p99 of 180 ms. Whether Belay or the simulator has got slower there was not traced.
- **`peak.yaml` without agents** had a check p99 of 201 ms in one run of three, on a quiet host. Its validators had 2 cores each.
- **On 16 cores the simulator rebuilds `real-peak.yaml`'s blocks 650 ms late,** as it has only 4. That adds to the time to resume.

## Capacity

One run of `scripts/capacity.sh` at b082eee8, alone on the machine, was valid with no violation. Each step gives thousands of checks a second, and its p99 in ms. A dash is a step that left over 1% unanswered.

| Sent as | Steps, in order | Kept 50 ms three times in a row |
|---|---|---|
| Single calls | 30: 49, 45: 129, 45: 145, 37: 36, 41: 88, 41: 67, 39: 59, 38: 35, 40: 42, 40: 54, 36: 69, 32: 20, 32: 19, 32: 29, 32: 44 | 32,000 |
| JSON batches of 100 | 299: 14, 449: 33, 676: 72, 668: 82, 552: 43, 610: 36, 643: 66, 648: 96, 622: 63, 606: 57, 544: 45, 551: 46, 549: -, 495: 51, 448: 35 | none |
| The stream | 1,008: 44, 1,505: -, 1,497: -, 1,224: 230, 1,225: 73, 1,107: 164, 1,102: -, 1,038: -, 1,032: -, 1,000: 75, 900: 70, 804: 39, 807: 47, 812: 39, 814: 25 | 807,000 |

The validator used 2.6 to 3.0 of its 4 cores at those two rates, and never over 3.5.

To see whether single calls had got slower, de916af3 and 492c4c01 ran side by side on 16 cores each, once, under `meridian capacity --rates 40000,60000,80000`. Both runs were valid, with no violation.

| | de916af3 | 492c4c01 |
|---|---|---|
| At 40,000 a second: p99 of each step | 35, 80, 82 | 136, 142, 153 |
| The validator's cores | 3.3 | 3.3 |
| At 60,000: p50 of each step | 17, 244, 715 | 101, 722, 991 |
| At 80,000: thousands unanswered in each step | 96, 113, 119 | 138, 133, 142 |

Neither carries 60,000 on this machine, so most of the miss is not new. But this version was worse in every step, and the cause was not traced.

## Not run

- `scale.yaml`, `real-scale.yaml` and `machines.yaml` are for several machines.
- `soak.yaml` and `history.yaml` last longer than the 15 minutes that a run could have.
- `announcing.yaml` without announcements, and `dead-chain.yaml` without `abandon_after`.
- The first version ran only once, and with other cores than this one.

## Figures that these replace

[The promise check after the quick paths](check-after-quick-paths.md) has the earlier runs at peak. Three earlier runs of `regions.yaml` with agents had 16 cores, the first on a busy host:

| | Each run, ms |
|---|---|
| Worst announced cascade, healthy or with a follower cut off | 285, 261, 257 |
| With the leader cut off | 681, 805, 637 |
| A check's p50 | 87, 81, 78 |
| A check's p99, with both partitions | 643, 662, 323 |

`archive.yaml` was cut to 25 s and 8 hours of history, with `index_budget_mb: 430`, and run once each way on 16 quiet cores:

| | Before [sealed segments](sealed-segments.md) (`021cff58`) | With them |
|---|---|---|
| Old checks, p50 / p99, ms | 7,732 / 44,107 | 3.1 / 18 |
| Other checks, p50 / p99, ms | 44 / 2,414 | 3.0 / 17 |
| Messages consumed a second | 29,420 | 38,400 |
| The busiest validator: cores, MB | 3.4, 685 | 1.4, 448 |
| From an empty disk to valid for the oldest messages, ms | 2,577 | 197 |
