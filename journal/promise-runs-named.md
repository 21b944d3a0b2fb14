# The promise runs that failed, played again

`make promises` last [held 85 of 111 runs](last-checks.md), from seed 812000001. **Only 18 of the 111 were played here,** from the same seed, as there were five cores and later three. None shows a wrong answer or a loss.

Of the 26 that had failed, 12 are marked scenes, and two need 8 and 15 cores. The other 12 were played at 62735a4c, and **4 held.** The second column is f8b5340b, with [one more cure](bugs/unreadable-after-it-was-read.md).

| Run | Before | After | Cause |
|---|---|---|---|
| `five`, chaos 1624000005 | P45 | held | [`early-freeze`](bugs/early-freeze.md), which is cured |
| `operations-812000002` | P8 | held, and so does the first record | The checker's. See below. |
| `settlement` | 11.0 s | not played | `settlement-overdue` |
| `storm-812000001` | 11.3 to 14.7 s | late | `settlement-overdue`. Once settlement's block came while its node was dead. Once, by reading, an earlier block out of turn had left its least gap short. Two forgeries waited behind that. |
| `storm-812000004` | 12.8 s | late | `rewinds-and-dies`. Every voter was also killed twice. |
| `features-812000001`, `-812000002` | 11.4 s | the second was played, and was late | `childless-rival`. In both the chain builds one rival at 29 s, and nothing for over 9 s. |
| `holders`, `disks-retired-chain`, `exposure`, chaos 1624000006 | held | not played | The first three had failed on full cores. The checker's error in the last did not show again, and is not mended. |
| Four other storms, and chaos 1624000003 | not played | held | |
| `routes` | not played | P38: one round of blocks took 1.8 s to be cross-unsafe | The machine's. In those 4 s the host withheld 26 and 36% of the three cores, against under 10% in most of the run, and the simulator was late. A replay held. |

**Not played:** the three runs at peak, the 12 marked scenes, the planted lies, and 78 other runs that had held. So this does not show P10. [Slow checks](slow-checks.md) has shorter runs at peak.

## A run now names its bug

A failing run says `only by` some known issues, or `NOT TRACED`. It fails either way. A marked scene gives its mark, and Meridian's judge its own finding.
For any other late notice, `meridian/strict/bugs.go` looks at what it came just after: a block of settlement that ends a slot of 4 s or more, a rival's child, or another notice.
That is a pointer, and no proof. With settlement's blocks 2 s apart every notice follows one closely, so those are never blamed. On the five late records above it gave the names that tracing had.

## The checker's false alarm after a restore

A restored cluster found a batch that differed from the backup's blocks, and sent the chain to the batch's last block. A notice 48 ms later found a forgery below that, and was exact.
The promises allow this: it is a rollback "even if the posted blocks later prove invalid". The checker allowed it only if the batch's first block was the invalid one, since its truth never counts an invalid block as posted.

It now allows such a block only in a conflict's notice, if it is in a batch on settlement, no earlier notice names it, and a later one does within 10 s.
`TestAChainMayBeSentToAnInvalidBlockOfABatchOnlyUntilThatIsFound` has that case, and four that must still break the rule.
