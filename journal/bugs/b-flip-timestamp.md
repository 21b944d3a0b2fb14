# B-flip-timestamp: one validator's reading of a timestamp made a sound block invalid

**How it showed.** A separate model's review saw that a block's timestamp in the agreed log comes from one reading. A story then flipped a bit of it on one voter, after the header's hash was checked.
A sound consumer of that block became invalid for ever, whichever of three voters compared it. A node cannot cause this: a false timestamp does not give the block's hash.

**Cause.** A message is refuted without its source's logs if an agreed timestamp rules it out: that of the block it names, of the chain's head, or of its finalized head. Only the consumer was then read again.

**Cure.** Both validators that read the consumer again also give the timestamp that they have seen in that header, if it is among the chain's last 1,024 that they read.
If either would allow the message, there is an alarm, and no refutation. No node is asked, so no refutation waits longer, and nothing changes unless two readings of one header differ.

**Tests.** `TestDigest_AMisreadTimestampInvalidatesNoSoundBlock` fails without the cure. In it a forgery that neither reading allows still falls. `BELAY_FLIP_AT=timestamp` spoils each chain's block 1.

**Cost.** A request for a second reading, and its reply, have one more field, which an earlier version refuses. The consumer now waits, even if a later message of it is forged, and its chain is not told to rebuild.

## What that first cure left open

`TestDigest_ABlockRisesThoughItsSourcesTimestampWasMisread` shows the first of these.

- A sound consumer still falls if neither reader has the right header: with a sole voter, or once the others have restarted. If the message also matches a fallen block, no second validator is asked.
  The same goes for the timestamp of the oldest indexed block, which refutes messages of still older ones.
- The agreed timestamp stays wrong, and checks go by it. The core refuses a digest with the right one, so unless the faulty validator made the digest, that block never rises. An operator must void it.

To ask the nodes for that header would close the first gap. But a forgery would then wait for a source that is slow or gone, on sound machines too.
A whole cure needs the header itself in the agreed log, so that every validator checks its hash. That changes the record of every block, and was not tried.

A wrong message could pass only if it had guessed the flipped timestamp, and the same validator made the fingerprints.

## The whole cure: the header is in the record

A record that first gives a block's timestamp now carries the header's RLP, and the core takes the timestamp from the bytes that give the hash. Under [rules 2](../formats.md) that is compulsory.
The second reading of timestamps, above, is deleted.

A review of the storage had tried that in +102 and −73 lines, and the consumer rose, with a sole voter too. Its trial was changed in these ways:

| The trial | Now | Why |
|---|---|---|
| Every header in memory held its RLP. | One store for each chain holds it from the reading until the block is agreed, in at most 4 MB. What is missing is read again. | The gate keeps each node's branch down to the finalized head. By calculation, a day without finality on 120 chains of 3 nodes would have taken up to 10 GB. A chain may also make each header 128 kB long. |
| Heads and digests both carried it: 1.2 kB for each block. | A digest does only if its block is known only from a batch: about 630 bytes for each block. | The core already holds the other timestamps. |
| Borrowed headers had none. | A peer sends the RLP with them. | |
| Anchors had none. | An `AnchorHeader` record brings it, and puts a wrong timestamp right. Until then that timestamp refutes nothing. | It cannot be in the record that adds the chain. A cluster is founded, or restored, while a chain's nodes are down, and de916af3's configurations have no header. |

Two siblings were mended with it. A refutation names the agreed timestamp that it rests on, so the other replicas refuse it if a bit has flipped in its proposer's state. The deleted second reading had covered that case.
And the timestamp of the oldest indexed block, which is not agreed, is read again from the nodes before it refutes an older message.

The core demands headers only of dated records, which are all that a validator proposes. About a hundred places in the tests make up hashes, and go on applying records with no date.

**Tests.** `TestDigest_ABlockRisesThoughItsSourcesTimestampWasMisread`, and those named `TestTimestamp…`. One flips every bit of a head's record in turn. `scripts/guards.sh Timestamps` disables each of seven parts of the cure, and a test notices each.

**Cost.** A header of 626 bytes takes 2.8 µs to read and hash, in each of three runs on a busy machine. At the target's 60 blocks a second the agreed log grows by 38 kB more a second.
A record holds 512 kB of headers, so a chain catches up by about 850 blocks at a time, where it did by 2,048.
`TestAnnouncement_AChainWithALongBacklogStallsNobodyByItsAnnouncements` has three voters agree on 250,000 blocks. On three cores it took 118 s, against 98 s at de916af3.
That is one run of each on a busy machine, and the first has this release's other changes too. No workload was compared.
A forgery that only an unread anchor or the oldest indexed block rules out now waits until a node of its source serves that header.

**Left.** Timestamps that de916af3 agreed stay believed.
