# C-announce-ignored: an announcement is acknowledged, and does nothing (cured in part)

The blocks then fall only once the nodes show the rollback. The argument was that a new announcement looks like a late copy of an old one. A separate model's review checked each case, and found the last two.

| The announcement | Does the argument hold? |
|---|---|
| Its first block proves posted. | No. **Cured:** it is narrowed to the others, if its last block is on the branch. If the first was posted before the call, the sequencer's node must have left them too, as the audit demands that such a call does nothing. `TestAnnouncementInvalidatesThoseOfItsBlocksThatAreUnposted`. |
| An invalid block lies on top of its last. | Yes, by the call alone. The promises let it do nothing, as the blocks are "built upon", and the low head is reported in time. |
| It repeats one whose blocks have since returned. | Yes, by the call alone. But the blocks are no longer "already undone", so by the promises it is proof. |
| Its last block has fallen before. | As in the row above. `builtUpon` takes that for a sign that the chain has gone back to the first. |
| Its last block is a rival, no higher than the agreed top. | The blocks above the first are those that the rival replaced, and `builtUpon` takes them for newer. After a late copy they would be, and the core has never seen the rival. |

Two further words would tell a late copy apart. The sequencer's node, asked after the call, still has the first block, unless it has also restarted behind.
Or the call could name the latest notice that its sender had seen, which would leave no doubt, but adds to the API.
The first was not built, as it trades a notice that is in time whenever that node is heard for one that can be false.
Nor does the node's word help where the notice is late: that is where the node is not heard.

## It is no longer acknowledged

What could be mended at no risk is the reply. A sequencer takes `null` to mean that no check of those blocks is valid any more, and that was false for 8 s, or for as long as its node was dead.
Now, if the core has not taken an announcement, and its first block is live and unposted, and no live block is on top of its last, the call waits (`awaitNodes`, in `internal/validator/rewind.go`).
It returns once the blocks have fallen by the nodes' word, or the sequencer's node, asked after the call, still has the first. After 10 s it says retry. It records nothing, so it can cause no notice.

**Cost.** Such a call takes up to 9 s, or gets retry while that node is dead. A sequencer that waits for it before it builds loses that time.

**Tests.** `TestWhatMayBeALateCopyIsAcknowledgedOnlyOnceItProvesOne`. The three stories of an invalid block on top, a last block that has fallen, and a rival now pass unchanged. They pass because the call
waits for the low head, and not because the announcement fells anything. What stays open is shown by the tests of its row in the README.

## Cured after de916af3

Announcements have numbers, and [bind their chains](../binding-announcements.md).
