# The target, after the work on overload

This measures [where the time goes](where-the-time-goes.md) again, by the same method.

**The target still misses every aim but memory, and takes nearly five times its limit in CPU.** Blocks are checkable a fifth sooner, and a starved cluster degrades where it collapsed. No gain in CPU or in checks' p99 stands out of the spread.

## Whole runs

These are alternate runs of `scripts/measure.sh target --agents`, on 32 virtual cores of an AMD EPYC of family 25, with no AVX-512. They are sorted by what the host withheld. Times are in ms.

| Build | Withheld, core-seconds | Check p99 | Worst 10 s | Freshness p50 | Consumed | Cascade: healthy; leader lost | Cores | Memory, GB |
|---|---|---|---|---|---|---|---|---|
| b67309ec | 2 | 123 | 866 | 207 | 96.3% | 52; 60 | 11.6 | 3.7 |
| cf3234a8 | 15 | 149 | 1,512 | 287 | 95.4% | 184; 24 | 12.1 | 3.6 |
| b67309ec | 75 | 242 | 1,939 | 222 | 95.8% | 53; 43 | 12.3 | 3.8 |
| cf3234a8 | 134 | 2,142 | 4,941 | 337 | 90.1% | 164; 37 | 13.4 | 3.7 |
| b67309ec | 190 | 6,464 | 91,195 | 347 | 91.5% | 260; 85 | 14.1 | 3.9 |
| cf3234a8 | 220 | 97,773 | 139,891 | 824 | 71.6% | 286; 163 | 16.0 | 4.8 |
| **Aim** | | 50 | 200 | | 99% | 15; 35 | 6 | 4 |

The last run was invalid, as the simulator fell short, and broke *recovery*. The others were valid, with no violation. The simulator was late in the last four.

On a Xeon with AVX-512, one run of each was made under `perf`. The later also has [the patch](experiments/phases.patch), whose cost is in its figures. Both were valid, with no violation.

| Build | Withheld | Check p99 | Worst 10 s | Freshness p50 | Consumed | Cascade: healthy; leader lost | Cores | Memory, GB |
|---|---|---|---|---|---|---|---|---|
| cf3234a8 | 8 | 79 | 643 | 209 | 97.3% | 32; 39 | 9.6 | 3.7 |
| a62ece5c | 31 | 110 | 1,203 | 169 | 96.7% | 54; 22 | 9.8 | 3.8 |

So **the gains of [hashing's benchmarks](hashing-near-the-kernel.md) do not show in a whole run with AVX-512:** it took 3.3 cores before, and 3.2 after. Sharing and planning fell from 0.38 to 0.26. Checks and polls each rose by about 0.12, which was not traced.

## The spread

**It follows the host.** Over the six runs above, the check p99 rises with the withheld time, without exception, from 0.1 s to 98 s.

That time is only 4% of the machine at most, but it stands for more. In the calm, the same load took 9 to 10.5 cores in the quiet runs, and up to 12 or more in the others, probably as other guests shared the cores' threads and caches.
A deep rollback already fills the 18 cores for about 10 s of each 30, and a dead leader leaves 12. So a slightly slower machine does not clear one rollback before the next. And a check that is given up counts until the run's end, so the p99 jumps once 1% are.

The shortage is thus the host's, and the lack of slack is Belay's. The simulator falls behind at the same times, as it shares the host.

Two runs of a62ece5c with the patch were invalid, on machines whose hosts withheld 1,558 and 3,369 core-seconds. Their simulator was seconds late, so they show nothing of Belay's speed. The second had one violation of *recovery*.

## Beside the limit

The rest is of the run on the Xeon.

| | Now | The limit | How that was counted |
|---|---|---|---|
| Validators' cores | 9.8 | 2.0 | [1.5 for hashing each log twice](hashing-near-the-kernel.md#the-roofline), and 0.45 for checks and polls. With AVX2 it is 2.5, against 11.6. |
| A block, from publication to cross-unsafe: p50; p99 | 169; 2,163 | 30; 30 | The run's publications, replayed through one queue at 0.75 µs a log. A second node shows a block after 30 ms. |
| The rebuild with the leader dead, to its last block | 5,848 | 3,416 | The same. The chains' own publishing is nearly all of it. |
| A check: p50; p99 | 8; 110 | about 1 | Two round trips. The simulator's tick and the barrier's beat add about 3.5. |
| Bytes to each validator | [260 to 350 MB/s](target-over-links.md) | 232, and checks | Each log from its agent twice, and its fingerprint |

## Phases

Each cell is when 50% of the blocks had finished that phase, 90%, and the last, counted from the end of the one before.

| Phase | Calm | Rollback | Leader dead | Return | Then |
|---|---|---|---|---|---|
| Published, after it was first due (the chains) | 6; 12; 30 | 3,065; 7,938; 9,349 | 17; 7,758; 9,326 | 7; 32; 136 | 3,155; 9,106; 9,242 |
| Seen | 3; 9; 21 | 3; 46; 135 | 3; 22; 142 | 4; 14; 64 | 3; 47; 172 |
| **Waited for room to be fetched** | 0; 3; 27 | 1; 28; 309 | **147; 1,860; 2,716** | 1; 47; 362 | 63; 340; 836 |
| Fetched and hashed | 0; 0; 12 | 37; 110; 484 | 61; 233; 963 | 0; 65; 397 | 75; 186; 554 |
| Its head agreed, and its fingerprints made | **62; 88; 160** | 15; 81; 170 | 20; 93; 183 | 64; 165; 292 | 9; 69; 122 |
| Its sources come, and matched | 34; 65; 135 | 6; 48; 242 | 10; 58; 731 | 54; 173; 388 | 7; 55; 318 |
| Its digest and its sources' agreed | **65; 116; 219** | 22; 82; 263 | 36; 86; 253 | 194; 328; 562 | 21; 82; 286 |
| Applied on a second validator | 0; 1; 13 | 0; 4; 28 | 1; 9; 58 | 0; 1; 4 | 0; 5; 22 |
| **From publication to cross-unsafe** | 163; 232; 288 | 142; 226; 744 | 490; 2,045; 2,809 | 338; 665; 670 | 240; 563; 1,172 |
| Hashed a second time, after the first | 201; 308; 419 | 654; 3,898; 6,879 | 2,738; 8,527; 12,136 | 242; 697; 918 | 1,685; 4,296; 5,625 |
| **A check answered:** 50%; 90%; 99% | 7; 14; 26 | 11; 28; 71 | 11; 69; **962** | 8; 20; 102 | 10; 25; 75 |

Each deep rollback, counted from the rewind. These chains announce, so there is no doubt to wait out.

| At | First notice; last chain told | Rebuilt blocks published: 50%; 90%; last | At cross-unsafe | Each validator's last block, s |
|---|---|---|---|---|
| 21 s | 4; 8 | 2,578; 5,004; 5,064 | 2,661; 5,196; 5,372 | 5.2; 5.3; 5.2 |
| 51 s | 3; 8 | 2,163; 3,981; 5,027 | 2,356; 4,120; 5,228 | 5.1; 5.1; 5.1 |
| 81 s | 3; 6 | 1,596; 3,019; 3,207 | 1,735; 3,254; 3,411 | 3.3; 3.4; 3.2 |
| 111 s, the leader dies | 20; 22 | 1,948; 3,225; 3,386 | 3,457; 5,452; 5,848 | 5.6; 5.8 |
| 141 s | 3; 7 | 1,734; 3,015; 3,201 | 2,045; 3,363; 3,865 | 3.6; 3.4; 3.8 |

All five meet the cascade's aims. The three rollbacks of one block, which come 0.2 s after a height, took 54, 46 and 23. In two, the chains were told within 12 ms, and the rest was the last stale valid.

## What the cores did

These are cores of the validators' 18. Six are idle while the leader is dead.

| | Calm | Rollback | Leader dead | Return | Then | Whole run |
|---|---|---|---|---|---|---|
| **Computing** | 6.4 | 12.7 | 8.2 | 7.9 | 12.0 | 8.0 |
| of that, hashing | 2.6 | 5.8 | 3.5 | 2.3 | 5.5 | 3.2 |
| checks | 1.6 | 2.3 | 2.1 | 1.9 | 2.2 | 1.9 |
| fetching, with TLS | 0.5 | 1.3 | 0.8 | 0.5 | 1.2 | 0.7 |
| polls and the gate | 0.7 | 0.9 | 0.5 | 0.5 | 0.7 | 0.7 |
| Go's scheduler and collector | 0.5 | 0.7 | 0.5 | 0.8 | 0.6 | 0.6 |
| **Sending and receiving,** in the kernel | 0.5 | 0.8 | 0.5 | 0.6 | 0.8 | 0.6 |
| **Disk:** the file system's CPU | 0.2 | 0.4 | 0.4 | 0.8 | 0.6 | 0.3 |
| idle, awaiting the disk | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| **Idle,** awaiting blocks, checks or peers | 10.4 | 3.5 | 8.6 | 8.1 | 4.3 | 8.6 |
| **Threads that waited for a core:** workers; others | 1.3; 4.5 | 5.2; 13.7 | 3.1; 8.4 | 1.8; 8.0 | 4.8; 12.6 | 2.3; 7.0 |

No validator is the straggler. The last blocks are last because of a fault, and the work that it leaves to two. Of the slowest 1% of checks, 59% were first told `not-seen`, nearly all by the two that were left. In the calm they are plain checks that wait for a core.

## Other shapes

These are one valid run each of b67309ec, with no violation, on an EPYC with AVX-512 and a very noisy host. [Earlier](other-shapes.md), the hot chain never caught up with 896 core-seconds withheld.

| Workload | Withheld | Check p99 | Consumed | Worst cascade | Cores |
|---|---|---|---|---|---|
| `target-hot-chain` | 1,024 | 1,573 | 83.3% | 169 | 12.0 |
| `target-block-times` | 509 | 372 | 95.3% | 104 | 11.2 |

[Blocks of 200 ms, and a week of history,](interfaces-beside-12f1ce31.md) were tried at peak.

## What stands in the way

- **With a validator dead, published blocks get a third of the two that are left.** From 111 to 119 s those had 11.5 cores busy. The workers had 3.8, and the kernel of Keccak 2.3 of that. Checks had 2.6. That span makes the run's p99, and most of its unconsumed messages.
  [More workers in a burst](experiments/reserve-workers.patch) is written, and not measured. The other remedy is a fourth validator.
- **The rest of the CPU is flat.** Keccak's kernel is at its bound. [A check](what-checks-cost.md) and [a poll](work-for-each-chain.md) have no large row left. Six cores would need a log to be hashed and sent only once, which would give up the guard against a faulty processor, and checks at a third of their cost.
- **A cascade during a height's digests** [waits for a core](cascade-path.md), and not for the log.
