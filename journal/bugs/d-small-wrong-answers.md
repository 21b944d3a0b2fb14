# Seven small wrong answers

Testing models suspected these from reading the code.

| What went wrong | Cause | Cure | Test |
|---|---|---|---|
| TypeScript's `beforeSeal` said `seal` in a chain's halt, if chain IDs were strings or numbers. | It compared them with a bigint by `===`. | Convert them first. | `seal.test.ts` |
| A chain that was just added could be abandoned before a voter had listened to it. | A voter that did not yet follow it was passed over, and one that had just begun called it silent. | Refuse until each voter that follows any chain has listened to this one for a second. | `TestAChainIsNotSilentToAVoterThatIsAboutToFollowIt`, `TestAChainThatWasAddedIsNotSilentUntilItsNodesHaveHadTimeToAnswer` |
| An abandon that had given its notice was reported as refused. | The validator looked at the state afterwards, and the chain's return had already ended the abandon. | It notes each chain's last abandon as it applies the record. | `TestAbandonThatTookEffectIsNotRefusedThoughItsChainReturnsAtOnce` |
| `belay_block` called settlement's blocks below its finalized head `unknown`. | The core keeps none of them. | Ask `agree` nodes that have that head, or say retry. | `TestReport_SettlementsBlocksBelowItsFinalizedHeadAreFinalized` |
| `belay_block` named a notice that does not list the block. | A descendant takes the notice of its lowest invalid ancestor, which may have fallen later. | The report names the earliest notice of any invalid ancestor. Its cause and path still go by the lowest. | `TestAnInvalidBlocksReportNamesTheNoticeThatListsIt` |
| `belay_undone` said `unavailable`, or left out `forgery`, for a minute after a node had recovered. | An absence was cached for every reader. | Only the search for a transaction uses it, as that counts what it passes over. | `TestABlockThatWasNotServedIsAskedForAgain` |
| TypeScript's `announceRewind` sent a request after its signal had aborted. | It looked at the signal only after a failure. | Look before each request. | `seal.test.ts` |

The second was not reproduced in a cluster. Its tests are of the two rules alone.

**A test was changed.** "an announcement is repeated until it is taken, or the signal aborts" began with a signal that had aborted, and counted the request that it sent all the same. Its signal now aborts during the first request. Its assertions are the same.

**Cost.** An old or unknown block of settlement takes up to five reads of the nodes' ration, and a block that is not served takes one at each `belay_undone`. A report of an invalid block walks its invalid ancestors.

## Suspected, and not wrong

- `belay_block` says `live` of a block of settlement without vouching. So it does for a chain's block: only a level is vouched for, and settlement's only level is finalized, which never falls.
- A voter exits with `ErrWentBack` if it has applied entries that its own disk had yet to keep, and the other two disks lose them. No disk that held them is left, and it must drop all that it drew from them. It costs a restart, which the protocol's simulation allows for.

**What a second testing model found.** A chain that had just been added was still abandoned if its node was 700 ms away, as a first reading takes several round trips. It now gets 5 s, and the unit test demands that.
And a hash of zero named settlement's block 0. It is unknown again.
