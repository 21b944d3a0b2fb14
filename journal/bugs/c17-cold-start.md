# C17: retry for old messages, just after a start

It has since been [cured](../sealed-segments.md): a check waits for its page from a peer, or for its block from a node. The rest is as it was written while the bug was open.

**How it shows.** Five nodes to a chain, some minutes of history, and spare nodes down. Seconds after the start, old messages get `not-indexed`, and Meridian's judge reports `no-retry-for-a-spare-node`.

**Cause: the start, and not the nodes.** A validator is ready once it has a quorum. It reads the history newest first, in the background, and an old block on demand. Meanwhile it says retry.
The test gives the same answer with every node healthy. In a run where only chain 0 had nodes down, the oldest blocks of chains 1 and 3 got it too.
The judge blames the spare nodes, as it applies that rule whenever one is down, and does not count the first start as a disturbance. It was left as it is.

**Why it stays.** A validator that waited to be ready until it had a week of history would answer nothing meanwhile. To read the history sooner is work on speed.

A week at peak is 48 billion logs, or 770 GB of fingerprints. To have them within the 15 s of rejoining, or the 20 s of recovery, would take about 40 GB a second. Take a check of one old message.
In one world its log exists, and in the other it is forged, and the validator holds the same in both until it has read that block. So it can only say retry, or wait. It does catch up with the agreed log,
which has all that was acknowledged or reported, before it votes or answers.

**Tried.** Holding every such check for up to 1 s, as if it had given `wait`. The test then passed with healthy nodes, and failed with two that hang. With many old messages at once, half still took over 10 s.
It would also keep a whole batch waiting for one old message. It was not kept. A client that prefers to wait can say so.

**Why `/readyz` does not wait either.** It is what a balancer and a rolling restart go by. Every validator of a new cluster starts with an empty index, so none would be ready for hours or days, though nearly all checks are of
fresh messages and would be answered. One whose nodes have pruned their history would never be. A bound on that wait would bring back the same retry just after it.
Nothing wrong is said meanwhile: `not-indexed` tells the client to ask another validator, and has the block fetched.

**Tests.** `TestCheck_AValidatorThatIsReadyAnswersForOldMessages`, expected to fail. `TestCheck_SpareNodesThatHangKeepNoOldMessageFromBeingRead` passes.

**Not traced.** A separate model's review also saw ten retries under that rule, nine of them within 32 ms of the moment at which a chain's nodes count as frozen.
