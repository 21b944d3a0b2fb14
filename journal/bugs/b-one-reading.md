# One validator's reading made a sound block invalid

**How it showed.** A separate model's review of flaky tests found it. `TestDigest_AValidatorThatFlipsBitsInvalidatesNoSoundBlock` [failed once](e-tests-that-failed-now-and-then.md), when every process stopped for 2.3 s.
In that story one validator misreads every block in the same way. A sound block became invalid for ever.

**Cause.** A refutation had its grounds read again, by the refuter and by a peer. But either reading was enough if the other did not come, so the faulty validator was the only witness when:

- its peers were paused or slow for 2 s, or had missed their heartbeats for 0.4 s;
- its peers did not hear the chain, or had just woken and had yet to hear it;
- it had made the source's fingerprints, and the refuter's own nodes were slow or failed.

The audit repaired fingerprints by the same rule. And if the source was abandoned and could not be read, the block fell even though the second reading had shown that its message was misread.

**Cure.** A refutation or a repair needs the readings of two validators, and no timer ends that wait (`digest/witness.go`). A request to a peer that has gone silent is only made again, of the others.

To wait for a peer that hears the chain would break the 10 s where one validator alone does. So a validator whose nodes are silent, fail or stall reads another's copy of the block: its header and its receipts (`ethrpc/blockcopy.go`).
It checks those against the block's hash, so their sender cannot spoil them, and it hashes the logs itself. A refutation needs a quorum to be recorded, and every quorum has such a second reader.

A block falls for its abandoned source only once its own message has been read again. That reading now confirms the block's timestamp too. Two readings that differ about a log raise the alarm.

**Tests.** Each fails without the cure:

- `TestDigest_NoSoundBlockFallsThoughTheFaultyValidatorsPeersArePaused`
- `TestDigest_NoSoundBlockFallsOnAFaultyPeersReadingAlone`
- `TestDigest_AFaultyValidatorThatAloneHearsTheChainsInvalidatesOnlyAForgery`, in which the third voter is dead, and a forgery still falls
- `TestDigest_AMisreadMessageInvalidatesNoBlockThoughItsSourceIsAbandoned`

`TestACopyGivesItsBlocksLogsOrAnError` flips bits in a copy, and cuts it short. The simulation has a stand-in for a copy's bytes, as it has for a node's replies. No test was replaced.

**Cost.** A refutation waits for the slower of two readings, where it waited at most 2 s for that. A copy sends a block's receipts between two validators, and through a temporary file on each.
It begins a second late if the nodes are heard but stall. The peers have one new path, `/digest/copy`. While the only two live validators disagree, the block waits for a third, with an alarm.

**What is left.**

- A cluster's only voter has a quorum by itself, and makes do with its own second reading if no reader gives one. That catches a bit that flips once, but not one that flips every time.
- B-flip-abandoned, in the README. A spoiled fingerprint of an abandoned chain's block, which no node serves, is a lost log, and whatever waits for such a log falls within 10 s.
  To wait instead would hold every forgery of that chain until an operator voids it, on sound machines too. Only hashing every block twice would tell the two apart.
- A source's timestamp in the agreed log comes from one reading: [B-flip-timestamp](b-flip-timestamp.md).
- So did the block number for which a digest says that it waits, until [it got a second reading](spoiled-fingerprint.md).
