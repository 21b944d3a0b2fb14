# Trying to break the storage and the upgrade

The cures for [only copies](only-copies.md), [missing logs](missing-logs.md) and [formats](formats.md) were tested apart from their making, with real processes of de916af3 and of its successor.

## What broke

| Fault | Cure | Test |
|---|---|---|
| A disk drops an archived segment before a lower one whose object is damaged or unwritten. If an earlier process's last mark went with it, none of that process's marks counted. A dead chain's logs below got retry for good, where de916af3 said valid, and no new disk could copy them. | A mark proves the writer that it names, even if that writer's last mark is gone. | `TestAnEarlierProcesssMarksCountThoughItsLastHasMadeRoom` |
| The same after an upgrade, as de916af3's marks have no names. | Blocks that give their object's agreed digest are final. The first idea, to follow parent links through the archive, fails: objects have none. | `TestTheAgreedDigestProvesBlocksThatNoParentLinkReaches` |
| A deleted bucket passed for an outage, so disks went on dropping last copies by their receipts. | The store's own `NoSuchBucket` counts as an empty listing. A proxy's 404 does not. | `TestTheLastCopyDoesNotMakeRoomOnceTheBucketIsDeleted` |
| An object was damaged between two daily readings, and the disk dropped the last sound copy. | It is read again just before that. | `TestADeadChainsSegmentMakesRoomOnlyIfItsObjectIsStillSound` |

That reading is made by the index's writer, which waits for at most 4 s. To read in the background was not built: a full file system would refuse new blocks meanwhile.

## What held

- Upgrades of clusters that de916af3 left killed 0.3, 1.1 and 1.4 s into a cascade, with a halt and a reader; unconfirmed after a restore; and with an abandoned chain, partly archived. The last then had every disk replaced, and its old backup restored.
- Mixed versions, one or two voters of three. The new ones gave retry, and no halt or notice was lost. A voter that had only waited could go back.
- Going back by a restore, and then restoring that cluster's backup with the new version. The store's copy of the history that was given up was not taken.
- Three disks, each with a different sound page in every block of a dead chain, and one page that was sound nowhere. All three were replaced after the upgrade. Every sound page was served, and the other's consumer waited.
- A forced abandon before or after a batch with a gap, a rival, or blocks that no node serves. A consumer of an unposted block fell in 1.1 to 1.2 s, and one of a posted block stood.
- The headers of 14 real blocks, of Ethereum, the OP Stack and Arbitrum, gave their timestamps. They take 509 to 649 bytes. Catching up on 9,000 blocks took 10.1 s of CPU, against 10.5 s without headers.

`TestDigest_ASlowStoreDelaysNoForgeryBeyondItsQueue` is bound by CPU, and is no slower than it was. In six alternating runs on three crowded cores, de916af3 took 6.6 to 12.6 s (median 9.0), and was late twice.
Its successor took 5.1 to 18.4 s (median 8.3), and was late once.

## What is left

- While the store fails, or takes over 4 s for an object, a receipt alone lets a dead chain's segment make room. Damage to that object then loses its logs, as it would a moment later.
  That was then narrowed to a full file system: until then the index exceeds its budget (`TestADeadChainsSegmentOutlastsTheBudgetWhileItsObjectCannotBeRead`).
- A segment that was never archived, below one that is on no disk, cannot be proved if its marks are de916af3's.
- An upgrade drops an announcement that still waits, where a restart of de916af3 gave its notice. That is [deliberate](binding-announcements.md), and the guide now says so.
- C-abandon-after-restart: a log from an old disk looks like the latest, so a forced abandon waits for settlement. Obeying it could fell the consumer of a finalized log. A void works.
