# D4: a reader's certificate crashed voters, and could not be revoked

**How it showed.** A reader's request for a read, with a term, made each follower panic. And a thief who had stopped all checks could not be revoked, since revoking began with a check of the quorum.

Every message of the peer protocol was then gone through. Each row is something that a reader could do.

| Message | What happened | Cure | Test |
|---|---|---|---|
| A read with a term | The follower forwarded it, and raft panicked. | It is dropped. | `TestMember_AReadersRequestForAReadCrashesNoVoter`, `TestNoRaftMessageOfAReadersEndsAVoter` |
| A false index for the read barrier | `belay members revoke` failed with all other reads. | Revoking needs only the agreed log. | `TestMember_AReaderThatHasStoppedAllChecksCanBeRevoked` |
| A join with an address of megabytes, or a read padded to that size | Voters sent it on. One that is too long closes their stream, and a roster is sent again for ever. | An address has at most 300 bytes, and a reader's raft message 256. | `TestAReaderCannotMakeVotersSendWhatNoStreamCarries` |
| Joins without end | The roster was always changing, so no voter could rejoin, and nobody be revoked. | A voter's request that has had to wait goes before any reader's. | `TestAReaderThatJoinsWithoutEndKeepsOutNoVoterAndCanBeRevoked` |
| A proposal under a voter's next request ID | The voter's own was dropped, and taken for done. So was a revocation. | A request ends only at its own record, and is a repeat only from the same sender. | `TestAReaderCannotAnswerOrBlockAnothersRequest` |
| A status from a former voter that the files still list | The voters believed its list of members, and shut each other out. | A validator that follows a log with that removal does not. | `TestAFormerVoterCannotChangeTheMembers` |
| A head with a huge list of nodes, or a digest with one of waits | The work grows with the square of the list. | The core refuses them. | `TestListsWhoseWorkIsQuadraticAreShort` |

Nothing was found in the frames, the heartbeats, the exchange of fingerprints, the second readings or the checkpoints. Those were only read. `TestNoRelayedReplyMakesTheGatePanic` gives the gate made-up loans.

**What a reader can still do** is what the threat model says: give wrong answers, stop checks, and slow the log until it is revoked. A voter that is just starting believes any voter that its file names,
since its own disk may be old. So take a former voter out of the files.

**Cost.** A reader's join may wait up to ten election timeouts behind a voter's. No format changes.

## What a separate model's review found

A revocation that may have been agreed was called "refused", as other changes were in D14. Both now give the same error (`TestAChangeOfMembersThatMayHaveBeenMadeIsNotCalledRefused`).
