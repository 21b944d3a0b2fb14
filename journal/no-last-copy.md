# No last copy is deleted for room

**The problem.** The index began as a cache, and its budget deleted the oldest segments. Five cures had each spared one more kind of segment, in an order of five ranks. A live node still counted as a copy, [though it may prune](bugs/the-budget-deleted-last-copies.md).

**The rule.** An unexpired segment goes only just after another copy has been read through. Otherwise the index grows, and a full disk refuses new blocks.

| It goes, in this order | If | For |
|---|---|---|
| a spare copy, over an hour old | two voters that rank higher have synced theirs, and read it through | the budget, or a low disk |
| an archived segment, a dead chain's last | its object has been read through | either |
| a second copy | one voter that ranks higher has done so | only a low disk |

That deleted the ranks, each chain's share, the allowance for dead chains, the five minutes of patience, and the special case halfway through a replacement.

## Options

| Option | Outcome |
|---|---|
| Keep the ranks, and spare "in the nodes only" too | Not built. Three of the five ranks would then be one, and the rest of the code would serve nothing. |
| Go by the voters' lists of sealed segments | That was the rule for spare copies. A list is up to 20 s old, and a seal says nothing of the pages. In `TestASpareCopyStaysUnlessBothHoldersHaveJustReadTheirs` a holder lists a segment that is damaged, cut short or gone. |
| Go by an object's receipt, for a live chain | That was the rule. The receipt may be days old, and the nodes no longer count. |
| Read the other copy in the index's writer, as was done for dead chains | Not built for all chains. A segment is 84 MB at 10,000 logs a second, and memory holds 5 s of new blocks at the target. So eviction has a goroutine of its own, and the budget may be passed for some seconds. |
| Let a full disk displace the oldest | That is the bug. The oldest logs are the likeliest to be pruned, and a new block is on a node and on the other disks. |
| Stop following a chain when every disk is full | [Tried before](bugs/no-room-for-logs.md). It saves no log, and catches no rollback. |

Two races needed care.

- **Two voters evict on each other's word.** Each goes only by voters that rank higher, and two voters rank alike in every list. [That proved too little](bugs/two-holders-evicted-on-each-others-word.md).
- **A voter leaves on the strength of a disk that then evicts on that voter's word.** A disk that has said what it holds evicts on no voter's word for a minute.

A full disk still takes marks of finality, from a further quarter of the reserve. After a restart the old marks count only once a recent one has proved right. Without that, a hole between the disk's top and the finalized head would hide every log on the disk.

## Costs

These are by calculation, at 16.25 bytes a log.

| | Peak | The target |
|---|---|---|
| Each of three voters' disks, with no archive | 920 GB | 9.2 TB |
| The same, with an archive, at least | 8 GB | 82 GB |
| Read from the store by each validator that is at its budget | 2 MB/s | 20 MB/s |
| With no archive, read again from each holder's disk | 1.3 MB/s | 13 MB/s |

None of that is on the path of a check or a notice. A chain that floods a cluster with no archive can now fill the disks, where it used to push every chain's oldest logs off. `belay status` gives the time that is left.

## Foreseeing a full disk

`init` and `doctor` read up to 16 of each chain's last 100 blocks. A validator counts the blocks that it writes, over 10 to 20 minutes of each chain's own timestamps, so catching up does not look like a burst.
`init` cannot see the voters' disks, so it goes by their budget, which `--index-budget-mb` raises. The forecast takes no account of what expires meanwhile, or of a backfill.

## The two untraced losses

Two runs before this change had each lost one of the oldest logs, and neither was traced. [`small-disks.patch`](experiments/small-disks.patch) plays both again on three real validators. It has ten segments over ten hours, budgets of 1 MB, and nodes that prune once the disks have filled.

| The run | Had lost a log in | Now |
|---|---|---|
| 14 kills at random, with the chain's death after the tenth | 1 of 6 | none of 17 |
| One voter's file system is filled by another file, and each voter is restarted | 1 of 11 | none of 17 |

Both fit the old rule, by which a budget dropped the oldest segment, but that is not proven. The scripts were written anew from the leads' descriptions, and were not run on the old program.

The same patch fills all three indexes' file systems. A cascade, a halt and a resume went through, and every sampled log outlasted a restart: with an archive, also those that no disk took. That ran twice each way.
After that restart the validators were unready, as they could not write a fallen block. That lasts at most two minutes, and they answered meanwhile.
