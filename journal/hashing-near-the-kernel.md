# Hashing near its kernel

**The problem.** In a profile of [the target](target.md) at cf3234a8, on a Xeon with AVX-512, hashing took 3.3 of the validators' 9.2 cores, and 5.9 of 14.7 in a rollback. Only 1.7 of the 3.3 were the Keccak kernel.
With the leader dead in a deep rollback, two validators cannot keep up, and that sets the worst checks and the messages that go unconsumed. This entry goes on from [the cost of a log](cost-of-a-log.md).

## The roofline

A run has 1.43 million logs a second, with the rebuilt ones. A log takes 11 permutations at its first hashing and 5 at its second, and none of them can go.

| A permutation, by `BenchmarkPermutation` | Its bound, in cycles a round | ns | Cores for all 16 |
|---|---|---|---|
| AVX-512, 8 lanes, on the Xeon | 45: 90 operations on two ports | 55 to 63 | 1.3 |
| AVX2, 4 lanes, on an EPYC of family 25 | 46: 184 operations on four ports | 103, or 171 if both threads of a core hash | 2.4, or 3.9 |
| AVX2, sliced, for each 4 of its 16 lanes, on that EPYC | about 42: 82 loads and stores, at two a cycle | 77, or 156 | 1.8, or 3.6 |

The clocks were not measured. At 2.5 GHz the first row is at its bound, and at 3.25 GHz so are the last two, while both threads hash.

| Bytes, by count | For a log | For a validator, each second |
|---|---|---|
| From the agents, for two hashings | 2 × 228 | 217 MB |
| Fingerprints, to two peers | 2 × 16.3 | 15 MB each way |
| Fingerprints, to the disk | 16.3 | 23 MB |
| Copied in a first hashing: socket, TLS, frame, leaf, payload, short hashes, joins | about 2,100 | 1 GB |

So with decrypting and fingerprints, the floor is about 1.5 cores with AVX-512 and 2.0 with AVX2.

## The result

These are three alternate runs each of cf3234a8 and 592ff474, with 6 cores a validator and agents, on 32 virtual cores of that EPYC. Each had the target's load for 24 s, and at 11 s a deep rollback, in which the leader died for 11 s.
All were valid with no violation, and the simulator was late in all. It shares the kernels, so it gained too. Times are in ms.

| | Before | After |
|---|---|---|
| Validators' cores in the calm, from 4 to 10 s | 11.1; 10.0; 10.0 | 9.3; 9.3; 8.8 |
| Freshness p99 then, in the best 2 s | 234; 228; 213 | 147; 164; 160 |
| Check p99 | 3,930; 1,755; 1,901 | 1,396; 1,111; 1,057 |
| Wait p99 | 4,341; 2,720; 2,802 | 2,343; 2,079; 2,018 |
| Freshness p50 | 1,290; 1,100; 966 | 516; 293; 482 |
| Messages consumed | 52%; 65%; 69% | 74%; 79%; 76% |
| A validator's memory, MB | 3,240; 3,152; 3,292 | 3,321; 3,216; 3,322 |

**It is better, and still far from the aims.** Memory may have risen by 80 MB, as a draft now holds its checksums. No whole run was made of these changes alone, and none at full size with AVX-512.

## Each change by itself

`BenchmarkCostOfALog/20000x1` gives ns for a first hashing and a second. The Xeon was busy, so its figures are medians of eight alternate runs, which spread over a quarter.

| Change | Before | After | Where |
|---|---|---|---|
| The sliced kernel, for a permutation | 103 | 77 | EPYC, its sibling idle |
| | 171 | 156 | both threads hashing |
| | 122 to 143 | 114 to 200 | beside other work |
| | 147 | 128 | Xeon, AVX2 |
| With that, a group is hashed as soon as it is full, short inputs keep their padding, and AVX-512 cuts its last round short | 1,410; 755 | 1,356; 736 | Xeon, AVX-512 |
| | 2,658; 1,272 | 2,456; 1,152 | Xeon, AVX2 |
| Each receipt is expanded, hashed and parsed before the next, in a buffer that stays with the worker and is not cleared first | 1,356; 736 | 1,226; 671 | Xeon, AVX-512 |
| | 2,456; 1,152 | 2,260; 1,141 | Xeon, AVX2 |
| Of that, a frame's short runs are written at a fixed length (`BenchmarkFrame/read`) | 126 | 111 | Xeon |
| All of the above but the short runs | 1,645 to 1,817; 810 to 900 | 1,267 to 1,884; 623 to 923 | EPYC, six runs. The medians are 1,731; 844 and 1,378; 651. |
| [A block's sum is remembered](bugs/a-forged-check-hashed-its-block.md) (cores, at a twentieth of the load) | 0.0037 | 0.0013 | Xeon, one run. At the target it had 0.16, and 0.42 in a rollback. |

**A draft's checksums** are made before it is published. They need its number and timestamp, and only the salt needs its hash. So two of a log's permutations leave the moment when all chains publish.
By count that is 25 to 50 ms of each height. It was not timed alone, and is most likely the greater part of the calm's 65 ms above. The agent's word is not trusted: the checksums are used only for a block with just that position.

Lists of transactions are now decoded like checks' hashes. `encoding/hex` had 0.02 core, and the gain was not measured.

## The sliced kernel

AVX2 cannot rotate bits, so 83 of a round's 184 operations go on rotations. But it can rotate bytes in one. So each byte now holds one bit of eight states, and a round takes 124 operations for each four.
Slicing a block and its sum costs about two rounds. Fewer than 13 inputs of one length still go to the old kernel.

**The wrong guess was that a third fewer operations would take a third less time.** That holds only while the sibling thread is idle. Theta's terms no longer fit the registers, so loads and stores rise from about 52 to 82,
and those are then the bound. Beside a thread that uses memory heavily, the kernel can lose to the old one. Of about 280 timings on busy cores, a fifth had it slower.

## Not taken

| Option | Numbers | Why not |
|---|---|---|
| [Shorter encodings](experiments/short-encodings.patch) in the sliced kernel | 78 and 156 ns, for 77 and 156 | The guess was that the decoders held it back. This trial is what pointed at loads and stores. |
| Slice by 256 states, which needs no rotation at all | Not built. 100 operations a round. | The states take 51 kB, and leave the first cache. |
| Keep theta's terms in registers | Not built. By count, 77 loads and stores for 82. | The parities would have to leave them. |
| [Prefetch](experiments/prefetch-frames.patch) the frame and the room for its receipts | Expanding took 0.19 of the kernel's time, for 0.20, in one scaled run | It was within the noise. |
| Hash a receipt where it lies | Not built. That copy is now about 1% of hashing. | A leaf needs its head before it and its padding after. |
| One kernel for a message's three short hashes | Not built. By count, 1.5% of all permutations' time. | It would be a third kernel for each instruction set. |
| Fingerprints in 16 lanes of AVX-512 | Not built. By count, 0.08 core. | It gives nothing with AVX2, where the need is. |
| Drop the SHA-256 of a block's log hashes | 0.08 core | Released validators compare it. |
| Make transfers wait out a burst | 0.3 core in the burst | Their reads already wait. The rest is rationed copies, and a block that no peer gives is read from the nodes. |
| A smaller ballast | Not built. Each MB of it is a MB of memory. | Collections would come more often, and checks are slow during one. Memory is within its aim. |

## What stands in the way

- With the leader dead, second hashings already stand still until the burst is over. From 111 to 115 s of the profile, they had no core, and first hashings had 3.2 to 4.8 of 11.7. The rest is checks, sockets and polls.
- So only a larger share of the cores would bring blocks sooner, and [that has slowed checks before](where-the-time-goes.md#giving-hashing-more-of-the-cores). [A patch](experiments/reserve-workers.patch) doubles the workers only while published blocks wait to be fetched. It was not measured.
- With AVX2 and every core busy, the permutations alone take 3.6 virtual cores in the calm. A deep rollback adds 11 million first hashings, or 19 core-seconds. Only more cores, or AVX-512, change that.
- With AVX-512, all but the kernel is still about 45% of hashing, in a scaled run. Expanding frames is 13%, parsing RLP 7% and fingerprints 4%. Nothing else has 2%.
- Receiving from the agents takes 0.5 core, of which decrypting is 0.19 and its two copies 0.19.
