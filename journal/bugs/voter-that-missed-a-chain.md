# A voter that had missed `chains add` confirmed without the chain

**How it showed.** A model that tested the operator's tools added chain D while one voter was down, and restored an older backup at that voter. It took the confirmation, though both other voters were running and knew of D. A finalized consumer of D became invalid for ever.

**Cause.** A validator consulted only its own note of added chains, and its own configuration.

**Cure.** Until the confirmation, `admin_confirmChains`, `admin_addChain` and `admin_lostChains` ask every voter and every live reader for theirs. So any validator refuses to confirm, and any can add the chain with its old anchor.
A peer that sends heartbeats and does not answer makes the call say retry. A reader that is down holds nothing up.

**Test.** `TestRestore_AVoterThatWasDownWhenAChainWasAddedLearnsOfItFromItsPeers`.

**Cost.** One more path between validators, `/chains`, which earlier builds lack. To give a chain up, its note must be deleted at every running validator.
If every validator that saw the chain is down or lost, only the operator can know of it.

**What a further testing model found.** Both peers were paused for a second during the call, seemed to be gone, and then committed the confirmation. A majority's answers were tried, and the next testing model broke that:
a voter on a new machine has no note. So it now says retry until every voter has answered (`TestAConfirmationNeedsTheWordOfEveryMember`). The cost is that a voter which dies before the confirmation must be started, or removed.
