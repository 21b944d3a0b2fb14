# A vast batch

A chain posted one batch of a million hashes, and every chain stopped. The core already leaves a chain's excess on settlement, but the batch never got that far.
Its receipt is 64 MB of JSON, decoding takes three times that, and one reply may have 224 MB. So the settlement block was "oversize", and could never be read.

No chain like Ethereum holds such a log: it would cost 256 million gas. But Belay cannot know settlement's gas limit, and the promise has no such exception.

| Option | |
|---|---|
| Decode more frugally | Not built. It moves the limit, and leaves it there. |
| Ask for each chain's logs with `eth_getLogs`, and trust `agree` nodes | Not built. Belay does not ask that method of nodes, and the receipt root would go unchecked. |
| Hash the receipt as it arrives | Not built. RLP puts a length first, and JSON gives it only at the end. It would take two downloads, and a JSON parser of our own. |
| **Put the reply in a mapped file, and cut what is kept** | The same library parses it in place, and the same code checks its root. |

The file is used only for settlement, and only after a read has failed for want of memory. What is kept must be bounded too. So a batch counts up to 262,144 hashes, and a
chain's batches in one block up to about a million. With only the second bound, junk would hide the chain's own real batch behind it.

| Hashes | At aadf8e7 | Now |
|---|---|---|
| 262,145 | still stopped after 60 s | passes |
| 1,000,000 | not run with this little memory | 3.5 s |
| 4,000,000 | not run | 19 s |

Those are single runs of `go test ./test/stories -run AVastBatch -vast-hashes N`, with `memory_mb: 256`, on a busy machine. They time the whole test, which includes building the batch and serving it twice.

## What is left

- Every chain still waits while such a block is downloaded, since any of them may have a batch in it.
- A reply over 4 GB, which is 64 million hashes, [was refused at first](bugs/c-vast-receipts.md). What is still refused is a block in which so many chains post their million that the hashes alone pass the memory for one reply: seven, by default.
- If the disk has no room for the file, the block is not read until it has.
