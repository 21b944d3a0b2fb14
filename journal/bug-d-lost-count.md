# D-lost-count: a notice leaves out the messages of blocks that were not yet read (open)

**How it shows.** In `settlement-778032993` of the promise check, at ec86ea0, notice 1 replaced five blocks of a chain, and gave `messagesLost` as 1,500. They had consumed 1,529.
The last was published 49 ms before the notice. That breaks P59. The blocks that the notice names, and where it says to rebuild, are right.

**Cause.** A block falls with its parent as soon as its header is read. Its messages are counted when its receipts are. Until then `falls`, in `internal/safety/notice.go`, takes it to have none.

**What it costs.** `messagesLost` is too low, and so is the figure that `belay notices` prints. It is never too high, and nothing is decided by it.

**Why it stays.** The notice cannot wait for the count: the same header may come from a node that never serves the receipts, and the chain must still be told within 10 s.
Nor may a notice change once it is made. What is left is to end the notice's range at the last block that was read, or to add a field which says that the count is partial.
The first hides blocks that fell from those who were shown them. The second does not make the count true. Neither was tried.

**Test.** `TestANoticeCountsTheMessagesOfABlockThatWasNotYetRead`, expected to fail. The strict check demands the exact count in Meridian's runs.
Its scenes, which are tests and would meet this bug only by chance, demand that the count has every block that was cross-unsafe, and is not too high.
