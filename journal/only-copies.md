# Believe a stored fact only if it hashes or links to something agreed

Once a chain's nodes are gone, the index and the archive are no cache. A review of de916af3 found these ways to lose their logs, or to believe wrong ones. [A missing log no longer fells a block](missing-logs.md).

| Fault | Cure | Test |
|---|---|---|
| One bad page dropped its whole block. Two disks with different bad pages lost even the page that was sound on both. | The other pages are still read. A block is put together from every disk and the archive. A new disk copies even one that cannot be made whole. | `TestADeadChainsBlockOutlastsDamageToADifferentPageOnEachDisk` |
| The last sound copy made room because the bucket listed a damaged object. | An agreed receipt, after the object was read back whole. A dead chain's objects are read again, and damage withdraws it. | `TestTheLastSoundCopyDoesNotMakeRoomOnTheStrengthOfADamagedObject` |
| A restart forgot the listing, so a full disk refused new blocks while the store was down (A-crowded-out). | The receipt outlasts it. | `TestAFullFileSystemTakesANewBlockThoughTheBucketCannotBeListed` |
| A validator stayed unready for blocks that were on no disk (A-crowded-out). | It owes only what a peer's disk has. | `TestAChainThatPassesForDeadKeepsNoValidatorUnready` |
| A new disk was ready with no `fsync`, or with a record whose pages were lost. | It verifies and syncs first. Only copies are also synced every 2 s. | `TestANewDiskIsReadyOnlyOnceItsCopiesWouldOutlastALossOfPower` |
| Damage was found only when a check read that very page. | A daily scrub. | `TestTheScrubMendsAnOnlyCopyThatNobodyReads` |
| A proxy's page with status 200 passed for an empty listing. | The reply's root element is checked. | `TestAProxysPageIsNotTakenForAListing` |
| A drill's marks of finality were believed (C-foreign-index). | See below. | `TestArchive_ADrillsIndexIsNotBelievedByTheRealCluster` |

## Marks of finality

| Option | Outcome |
|---|---|
| Believe only what parent links have reached | Tried. `TestArchive_ReplacingDisksKeepsARetiredChainsLogsThoughAnObjectIsDamaged` failed below a gap. By the backfill's pace, each start would also withhold a week of 12 chains for 72 s. |
| Each mark has its writer's name, and one right mark proves that writer's lower ones | Tried, in about 70 lines. It passed both tests. But all of de916af3's marks shared one name, so a mixed index stayed believed, and earlier processes' marks still waited for the backfill. |
| The same, but a mark also names the last earlier one that was proved, and unnamed marks are proved singly and written again | Chosen. A start opens one segment for each earlier process. |

In a test with 100,000 of de916af3's marks, the lowest counted after 1.5 s at the first start, and after 1.3 ms at the next. The price is that its marks below a block which nobody has are never believed. Nothing tells them from a drill's. An object that de916af3 made from a drill's marks is found when it is read back.

## What was tried, and what is left

- A trial's receipt checked only the object's table, and missed a damaged leaf. It synced every file in the writer, where a slow disk would have cost unwritten blocks.
- Verifying a whole segment before its first block counted as copied was dropped before it was measured. A rollback would have read and uncached its chain's newest segment in the middle of the cascade. Each block is verified alone.
- An object that is damaged after its receipt is believed until it is next read: at once when its chain dies, and then daily. A disk may drop its copy meanwhile. To demand a fresh reading for each deletion would refuse new blocks whenever the store is down. It is [now read if the store answers](testing-storage-and-upgrades.md).
- Fingerprints do not hash to a header, so nothing can prove an object whose digest is lost (C-lost-digests). A restore now takes the digests from the log's copy in the same store. Without that and the notes, the object is kept and its consumers wait. To adopt objects by decree was not built.
- A disk that is full of only copies keeps new logs only in memory, with an alert. If they are lost with their chain, a consumer waits. To make *finalized* wait for two synced disks was not built.
- The tests model a loss of power: they rebuild a folder from just the bytes and names that were synced. No machine's power was cut.
