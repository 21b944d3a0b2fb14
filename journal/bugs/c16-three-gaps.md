# C16: a lost witness, a chain with no room, and a slow disk

## C16-lost-witness (open)

**How it shows.** The replicas' word gets a block agreed. The sequencer's node shows it too, and rewinds. The only validator that saw that dies before it has recorded it. There is no notice until a rival comes.

**Why it stays.** Nothing is left that tells this from a node which never got the block, and "a node that is behind shows no rollback". Who has shown a block is recorded at once, so the gap is one append.
A sequencer avoids it by announcing its rewinds.

**Checked.** A separate model's review agrees. A reply that is lost with its only reader is the same as one that was never sent, so no record and no peer can help.
A note on that validator's disk would pass the test, which restarts it, and would do nothing while it stays dead.

**Test.** `TestALowHeadIsReportedThoughOnlyAValidatorThatHasDiedSawItHigher`, expected to fail. The simulation's excuse `forgetshown` is this bug.

**The wrong answer is cured.** In seed 3010085 of the simulation, at f6bfc61, the replicas kept such a block's log valid for 13 s. A sequencer's node that is heard, and has stayed below a block for 8 s while the
replicas built nothing, now makes that block retry even if it is not known to have shown it. `TestABlockSupportsNoAnswerThoughOnlyAValidatorThatHasDiedSawItDropped` shows that.
The cost is a retry in the twin world, where the node has only frozen. That is listed under C14, with `TestAFrozenSequencersNodeCausesNoRetryBesideTwoHealthyReplicas`. With blocks of 2 s or less it cannot arise, as the node counts as frozen by then.

## C16-no-room (open)

**How it shows.** A chain has 262,144 blocks that are unposted or rolled back, which is six days of 2 s blocks. The core refuses its next head. Those blocks do not rise, and miss their sources' cascades, until they are posted.

**Why it stays.** The bound is what keeps one chain from using up a validator's memory, and `TestAChainCannotFillMemoryWithBlocksThatItNeverPosts` holds that side. To keep both promises, the agreed state would have to live on disk. That was not built.

A higher bound cures nothing. Whatever it is, take a block beyond it. In one world it consumed from a source that is rolled back, and in the other it did not. A validator that has kept nothing of it cannot tell which,
and cannot read so many blocks again in 10 s.

**Test.** `TestAChainIsFollowedHoweverManyOfItsBlocksAreUnposted`, expected to fail.

## The stall after a disk slowed (not found)

Checks once stalled for 6.7 s after the leader's disk had slowed. That was on etcd, where [every append waited for the leader's disk](../raft.md#against-etcd). That code is gone, and the stall's cause was never confirmed.

`TestALeadersDiskThatSlowsUnderLoadStallsNoCheck` slows the leader's writes to 50 ms, 1 s and a minute, under appends from every validator, with the real engine and read barrier. No check waits 50 ms at any of them.
It passes with no change. It does not cover the log index's reads from the slow disk, and the run on real machines was not repeated.
