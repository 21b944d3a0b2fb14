# An announcement binds its chain

## The problem

At de916af3 an announcement had no number, and could be taken back. So Belay guessed whether each was a late copy, and whether its chain had gone back.
That took about 270 lines, and a word among validators on who saw the chain best. It still ignored true announcements (C-announce-ignored), and left
blocks in doubt with every node healthy (C-announcement-stays).

## The decision

A number makes a late copy harmless. The first copy then fells its blocks, whatever the nodes show, unless the last has a live child. The gate only asks settlement whether they are posted.
The core keeps the old rules in `announce_rules1.go`, to replay that release's log. An announcement that still waits at the upgrade is dropped, as it never bound its chain.

| Question | Chosen | Tried or considered |
|---|---|---|
| A child of `last` comes while it waits | The announcement ends | A trial that ignored the child lost the chain's new blocks in one of 980 simulated seeds. |
| That child is not yet judged | It counts as sound | Waiting for it can deadlock: it may need a block whose link to the announced ones is held back. |
| `first` seems posted | It waits in the core like any other, until settlement is read | At first the caller's validator read settlement, and proposed a second record. Had it died in between, the number was spent. |
| And settlement is unreached | The unposted part falls, and the rest goes on waiting | Replying "posted" failed two stories, in which the batch had been dropped unseen. |
| `first` is posted, and `last` was never seen | Only `last` is kept out | The blocks above the batch may be new ones, built after the chain was sent back. |
| The reply | The core keeps the last number's outcome | Reading it off the later state is wrong once the blocks have returned. Going by heights alone said "posted" of blocks whose rivals were, in 3% of simulated seeds. |
| A consumer comes during the wait | It falls once settlement is read, with no word from the nodes | Before, it waited 8 s for a low head, or for ever if the sequencer's node had died. |
| A restore lowers the last number | It waits until the chain has been read | A late copy could otherwise fell blocks whose child only the lost log had. |

In a trial that numbered 48 stories of announcements, 15 failed because their sequencer took its word back or sent it late. Those demands are gone.
`TestAnnouncementCountsThoughItIsTakenBack` demands the opposite.
