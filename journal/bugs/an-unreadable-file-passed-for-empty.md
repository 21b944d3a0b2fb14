# An index file that could not be opened passed for empty

**Found by** a model that tested 12f1ce31 against its machine's limits. The rest was found by [going through each path](../who-may-delete.md).

**How it showed.** An index at its budget could open no file for 12 s. Of nine segments one was left, and finalized logs got `retry not-indexed` for good.
[The cure of the budget](../no-last-copy.md) ended that deleting, and the case then held. But once it also asked about old logs during the shortage, seven of eight segments were still not served 8 s and more after it, until a restart.

**Cause.** A failed load was kept as an empty segment, and a failed listing as an empty folder.

| So | Test |
|---|---|
| Its logs got retry until a restart. | `TestWhatCouldNotBeOpenedIsReadOnceItCanBe` |
| Expiry went by the part that could be read, and deleted the rest early. | `TestASegmentIsNotDatedByThePartThatCouldBeRead` |
| An old rolled-back block above it deleted it. | `TestAnUnreadSegmentExpiresOnlyWithAFinalBlockAboveIt` |
| Peers were told that the disk lacked it, so a new disk could be ready, or this voter leave. | `TestADiskDeniesNoBlockOfASegmentThatItCannotRead` |
| A correction missed the wrong reading. | `TestACorrectionReachesASegmentThatCouldNotBeRead` |
| A peer's damaged copy hid a sound page. | `TestAPatchHidesNoPageThatOnlyFailedToBeRead` |
| A later release's mark was overlooked. | `TestAFolderThatCannotBeListedMayBeALaterReleases` |

**Cure.** Such a segment is *unread* (`internal/logindex/unread.go`). It is not dated or denied, and is tried again every 5 s. So is the listing. The case holds on real processes, with the added checks.

**Cost.** While a file stays unreadable, a new disk that needs it and the removal of its voter wait. While a folder does, nothing expires or is evicted. A validator does not start if it cannot list the index's own folder.
