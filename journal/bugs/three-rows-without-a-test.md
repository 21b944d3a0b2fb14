# Three old bugs that had no test (open)

Reviewers of 12f1ce31 found them. Each now has a marked test, and a row in [the known issues](../../docs/guarantees/known-issues.md). No cure was tried, for these reasons.

| Bug | Cause | Why it stays | Test |
|---|---|---|---|
| `other-inbox` | The inbox's address is fixed, so the same event from another is a plain log. | Anybody can emit that event, so a stranger could raise any warning of it, and a verdict on it could undo any block. A cure needs an agreed list of inboxes, which is a feature. | `TestForgery_OneFromAnotherInboxIsNotFinalizedUnremarked` |
| `damaged-copy` | [The audit reads only names.](a-copy-that-no-restore-could-read.md) | One object for each audit would not keep up with two writes a second. To read each back doubles the store's requests, and misses later damage. | `TestRestore_DamageInsideTheCopyIsMendedWhileTheClusterRuns` |
| `large-block-far-away` | The agent has half a block time, and has 4,096 messages out at once. | More at once only moves the limit, and presses on a key's share. To check transactions as they arrive is a new design. | `TestALargeBlockKeepsItsMessagesThoughBelayIsFarAway` |

Two more were listed with `damaged-copy`, and are no longer bugs:

- A restore of an old backup now asks before it takes an unsigned copy: `TestUpgrade_ARestoreOfAnOldBackupAsksBeforeItTakesACopyThatNoVoterSigned`.
- An upgrade from de916af3 drops an announcement that waits. That one was never acknowledged, and [did not bind its chain](../binding-announcements.md), so to keep it could undo sound blocks. `TestAnAnnouncementWithNoNumberStopsWaitingAtTheUpgrade` demands the drop.
