# C-vast-receipts: a block with over 4 GB of receipts missed its cascade

**How it showed.** By reading. A block could have few logs and still never be read, so it had no links, and did not fall with its sources. The contract allows that only of a block with too many logs.

**Cause.** A reply was cut at 4 kB for each log that a block may have, or at 1 GB if that was more. But one log can be of any length.

**Cure.** A reply of receipts has no bound on its length. That bound guarded nothing that has none of its own: memory is lent, spools leave half of the free disk, and a read has a timeout.
Each slice of a reply now pays for its own few hundred bytes too.

**Tests.** `TestReceiptsAreNotCutShortForTheirLength` shows that the reply is not cut. Whole blocks of 4.4 GB were read once, outside the tests, on a busy machine: 2,200 receipts in 16 s, and 11 receipts, through a file, in 31 s.

**Cost.** A node that sends a reply without end is cut off by the timeout, and no longer after 4 GB. The other nodes are asked meanwhile, as before, and the first good reply ends it.
Where a block needs a file, such a node can take a quarter of the free disk for that long.

## What a separate model's review found

The bound did guard two things. Any node can have its reply put in a file, by making it too long for memory.

| How | Cure | Test |
|---|---|---|
| Decoding copied a long name, number, bloom or error message out of the file, with no loan. One node could so run a validator out of memory. | The longest such token is paid for first (`copied.go`). | `TestNoPartOfASpooledReplyIsCopiedIntoMemoryUnpaid` |
| One node could hold all the room for files, and keep out the other nodes' replies, other chains' and settlement's. | One reply gets a quarter of the free disk, one chain a third, and all together half. | `TestRepliesWithoutEndLeaveRoomOnTheDiskForOthers` |

`TestMemoryIsBoundedWhateverANodeSends` also failed now and then under the race detector, on ten busy cores, as each slice's buffer grew by doubling. It is now made at its size.

**Cost.** The largest reply that can be read through a file is half of what it was, and it is scanned once more. Two chains together can still take all the room.

## What stays open

A source is rolled back just after such a block is published. In one world the block's last log consumes from it, and the block must fall within 10 s. In the other it does not, and the block is sound.
The headers' hashes differ, but only the whole reply shows which world it is, and a chain can make that longer than any link carries in 10 s. So Belay is late, and never wrong. A sequencer avoids it by declaring its links.

A block is still never read if that takes over a minute, or if it needs a file and the disk lacks the room. A longer timeout would also lengthen the wait for a node that drips its reply.
`TestABlockWithFewLogsIsReadThoughItFitsNeitherInMemoryNorOnDisk` is expected to fail.
