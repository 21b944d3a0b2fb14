# The cost of a log

**The problem.** At the target, 1.2 million logs a second must be verified and hashed, and a deep rollback brings 11 million at once. A review measured 5.7 µs a log, which was 6.8 of 12.7 cores.
The aim was 2 µs. Since then each block is hashed by a second validator, which took the place of hashing each log twice in one process. That second hashing was a whole reading, and so half of all hashing.

[A later entry](hashing-near-the-kernel.md) has a quicker kernel for AVX2, and counts the roofline again.

## The roofline

| Permutations of Keccak, for a log of 256 bytes in a receipt of its own | First hashing | Second |
|---|---|---|
| its leaf, and the trie's branches | 5 | |
| its payload | 2 | 2 |
| its log hash, and its checksum | 3 | 3 |
| three for each consumed message, which is every third log | 1 | |
| **In all** | **11** | **5** |
| At 124 ns each, with AVX2 on a quiet AMD EPYC | 1.36 µs | 0.62 µs |

A round takes 184 operations for four lanes with AVX2, as it cannot rotate, and 90 for eight with AVX-512. On three ports at 3 GHz the first is 123 ns a permutation, so the kernel is near its limit.
A fingerprint adds 27 ns, and decrypting the log 52. So the floor is about 1.45 µs for the first hashing and 0.7 for the second: 2.6 cores at the target.

## The result

`BenchmarkCostOfALog` goes from an agent's frames to fingerprints and claims, with no socket. Figures are the CPU's ns for a log: the range of six runs of each commit, made in turn, on a quiet AMD EPYC with no AVX-512.

| Block | Before, each hashing | First | Second |
|---|---|---|---|
| 20,000 receipts of one log | 3,185 to 3,425 | 1,913 to 2,428 | 1,086 to 1,208 |
| 1,300 of seven | 2,157 to 2,768 | 1,523 to 1,775 | 902 to 999 |
| 37 of one | 8,435 to 10,308 | 5,321 to 6,342 | 3,221 to 3,753 |
| the logs of twelve recorded blocks of Ethereum, OP and Arbitrum | 3,662 to 4,568 | 2,410 to 2,948 | 1,570 to 1,981 |

With AVX-512, on a busy Xeon, the first row takes 1,700 to 1,919 and 834 to 1,051. With AVX2 there it takes 3,076 to 3,431 and 1,656 to 1,690, as a permutation then takes 160 to 200 ns.

**The aim is missed at the target's shape.** The first hashing takes about 2.2 µs. Receiving added 0.27 to each hashing in a profile of three validators, and comparing the claims 0.1. Both hashings together went from about 7.2 µs to 4.0.
Two thirds of the first is Keccak, and copies are 5%. Nothing else has 2%. A small block pays for waking a worker.

[`cost-of-a-log.sh`](experiments/cost-of-a-log.sh) profiles a whole run. Two runs side by side had 120 chains at a sixth of the target, a deep rollback, and two cores for each validator. None of the twelve had a violation, and all fell behind.
For each log that was digested, Keccak went from 2,577 to 3,593 ns to between 1,712 and 1,987, and the rest of hashing from 1,893 to 2,747 to between 1,061 and 1,194. The later commit has other changes too.

## Each change by itself

| Change | Before, ns | After | Where |
|---|---|---|---|
| Our own kernel for AVX2, which also absorbs and squeezes, and cuts its last round short (a permutation) | 181 to 241 | 120 to 128 | quiet EPYC |
| The same, with inputs that fill no group sharing the lanes (a log) | 4,147 to 4,564 | 3,149 to 3,327 | busy Xeon, AVX2 |
| The second hashing skips the trie and the claims (a log) | 1,913 to 2,428 | 1,086 to 1,208 | quiet EPYC |
| RLP is cut without the library (share of the profile) | 6% | 2.5% | busy Xeon |
| Short lists of hashes are used again, and no sum's room escapes (bytes of garbage a log, first; second) | 335; 147 | 220; 80 | |
| A block of up to 128 logs is fingerprinted with no worker (a log of 37, second hashing) | 2,590 to 2,852 | 2,185 to 2,621 | busy Xeon, with the row above |
| A lookup in the kernel's cache reads the entry, and not its page and sum | 1,530 to 2,171 | 1,331 to 1,467 | quiet EPYC |
| The heap is touched at the start (core-seconds on new pages, in 18 s) | 0.42 to 0.44 | 0.29 to 0.36 | quiet EPYC |

Less garbage gave no time that stood out of the noise. The assembly is written by [`tools/asm`](../tools/asm), with avo, and is fuzzed against go-ethereum's Keccak.

The review found 0.4 to 0.6 core on new pages. Here that was so only in the first two runs on a fresh virtual machine, where the host faults too: 0.56 core. Later runs took 0.02. Touching the heap was not measured on a fresh one.
The review's trial also turned the collector off below 2 GB. That was not taken, as the ballast already spaces the collections.

## Why the second hashing may skip the trie

It guards against a faulty processor, which may spoil a log's hash. No header commits to that hash. That the receipts are the block's is the first hashing's finding, and valid already rests on it.
If another processor gets the same keyed fingerprints from its own copy of the receipts, that copy has the same logs. Any other result proves nothing, and the block is then read in full.

- An agent could make a spoiled copy count only by serving just the log that the fault had made, before the second hashing. That needs a faulty processor, and a liar who knows its fault. A refutation still needs two verified readings from the nodes.
- A log's hash does not say where its topics end. So an agent could hide a consumed message and keep every fingerprint. Such a hashing therefore has no claims, and never proves that a block waits for a source.
- Without an agent nothing is skipped.

## Not taken

| Option | Numbers | Why not |
|---|---|---|
| Fingerprint a log's origin and payload hash, and put its checksum off | [The trial](experiments/no-checksums.patch) took 2,189 to 2,585 ns for 3,076 to 3,431, on the busy Xeon. | An access list has only the checksum, so each log still needs its three permutations, and its second hashing of those. Over time only the claims' one is saved, and those of checks that bring whole messages. A burst would gain 29%, but the OP Stack's checks would wait until it ended, and each block would be sent and held twice. |
| Hash each receipt where it lies | Not built. All copies are 5%. | A payload must be copied anyway, as RLP parts its topics. |
| A fifth lane in scalar code | Not built. By count, 13% at best. | It gains nothing beside a busy sibling thread. |
| Keep ten minutes of fingerprints in memory | Not built. 11.7 GB at the target. | A validator is to have 4 GB. Memory holds 20 s, which has every fresh message. The others' system calls are about 0.1 core in all. |
| Map the segments | 40 ns once a page is mapped, and 1,600 at first. A read takes 830 to 1,070. | A fault on a slow disk holds its thread's processor, and so the collector, and so a halt. |
| Make that read a raw system call | 764 to 854 ns | The gain was within the noise. |
| Touch each lookup's block in a loop of its own | 160 to 170 ns, for 159 to 173 | No gain. A lookup in memory takes 85 ns on the quiet machine with cold caches, of which the fingerprint is a third. |

Clients that send whole messages still cost three permutations for each. If few send access lists, the first option is the next to try.
