# Reading from any node

A block's hash vouches for its header and receipts, so any node will do. But the last node to serve one was always asked first, and alone: paused, it cost 5 s. And
nothing counted what a reply became once decoded, so three of 9 MB took 2.7 GB.

## When to ask the next node

| Option | Why not |
|---|---|
| All nodes at once | Three times the heaviest traffic that there is. |
| After a fixed time | A large block takes 700 ms from a healthy geth. A time above that is no cure, and one below it multiplies the work just when there is most. |
| **When the node has kept us waiting for twice what is usual** | Chosen. Arriving bytes earn more time, so a large reply is left alone and a dripping one is not. Time spent hashing does not count. |

Only the last was built. Nodes take turns, and one that lacks the block, is late with its head, was overtaken or has lied goes last. So a paused node is usually known from its
polls before a fetch meets it. One that only withholds receipts costs one wait, of 40 ms to 1 s, every 10 s.

It is not free. With all nodes healthy, in a cut of `real-peak.yaml`, a second node was asked 46 to 53 times for about 600 blocks.

A node is called false only for a whole reply that the hash contradicts. geth answers `[]` for a block that it lacks, and that is no lie. A block is oversize only if `agree` nodes say
so, since nothing can be verified of a reply that is cut short.

## Memory

A semaphore would deadlock: a reply's size is not known at its start, so streams would each hold part and wait for more. A share for each node would be too small at 3,600 nodes.
So nobody waits, and a node may hold no more than is left free, as in a switch's packet buffer. One hostile node gets half for its receipts, and the first 64 kB of any reply are free.

The first version had a hole, which the test found by growing the heap to 12 GB: the JSON decoder ignores an error that comes with bytes, so it read on after the budget had said no.

A receipt must be held whole, since its hash begins with its length. One with 450,000 logs was held three times over, refused, and fetched again for ever. As JSON it is now held once, and fits.
As raw hex it takes four times its length, and does not. A reply that could never fit makes its block oversize, though it may have fewer logs than the limit.

Messages that wait for their sources are outside this budget. They are bounded for each chain, at 27 MB and the blocks being worked on.

## Clients

Reads that a client can cause carry a mark, and each node has a ration of them. One that is over it fails at once, since a queue would be one more thing to flood. A thousand unknown
hashes in under a second were a thousand requests to the node, and are now at most 20 a second, after a first 20. Bytes are paid for afterwards, so one large block
can exceed a second's ration, and nothing more is sent until that is made up.
