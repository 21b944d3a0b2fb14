# B-flip-timestamp: one validator's reading of a timestamp made a sound block invalid (cured in part)

**How it showed.** An independent review saw that a block's timestamp in the agreed log comes from one reading. A story then flipped a bit of it on one voter, after the header's hash was checked.
A sound consumer of that block became invalid for ever, whichever of three voters compared it. A node cannot cause this: a false timestamp does not give the block's hash.

**Cause.** A message is refuted without its source's logs if an agreed timestamp rules it out: that of the block it names, of the chain's head, or of its finalized head. Only the consumer was then read again.

**Cure.** Both validators that read the consumer again also give the timestamp that they have seen in that header, if it is among the chain's last 1,024 that they read.
If either would allow the message, there is an alarm, and no refutation. No node is asked, so no refutation waits longer, and nothing changes unless two readings of one header differ.

**Tests.** `TestAMisreadTimestampFellsNoSoundBlock` fails without the cure. In it a forgery that neither reading allows still falls. `BELAY_FLIP_AT=timestamp` spoils each chain's block 1.

**Cost.** A request for a second reading, and its reply, have one more field, which an earlier version refuses. The consumer now waits, even if a later message of it is forged, and its chain is not told to rebuild.

## Still open

`TestABlockRisesThoughItsSourcesTimestampWasMisread` shows the first of these.

- A sound consumer still falls if neither reader has the right header: with a sole voter, or once the others have restarted. If the message also matches a fallen block, no second validator is asked.
  The same goes for the timestamp of the oldest indexed block, which refutes messages of still older ones.
- The agreed timestamp stays wrong, and checks go by it. The core refuses a digest with the right one, so unless the faulty validator made the digest, that block never rises. An operator must void it.

To ask the nodes for that header would close the first gap. But a forgery would then wait for a source that is slow or gone, on sound machines too.
A whole cure needs the header itself in the agreed log, so that every validator checks its hash. That changes the record of every block, and was not tried.

A wrong message could pass only if it had guessed the flipped timestamp, and the same validator made the fingerprints.
