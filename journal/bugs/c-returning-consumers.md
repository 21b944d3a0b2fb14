# Consumers that kept returning put off their source's rollback

**How it showed.** A testing model suspected it from the code. In a test of the gate, a consumer that fell and returned every half second kept its source from falling for as long as it went on.
One chain cannot return that often, but several can take turns.

**Cause.** The core refuses a fall that would take a consumer which is newer than its proof. The blocks are then closed, so that no digest gives them new links. But a block that returns has its links again with no digest, and counts as new.

**Cure.** A validator holds back a head that would bring back a link to another chain's closed blocks (`verdict.Reopens`). Once the source has fallen the head is recorded, and the block is invalid.

**Test.** `TestConsumersThatKeepReturningDoNotPutOffTheirSourcesFall`. It has the gate and the core, and no whole validator.

**Cost.** That chain's new blocks get retry until the source falls, usually a second later. As with digests, a validator that does not see the source's rollback holds nothing back.

**What a second testing model found.** Two chains each had a low head, and returned to blocks that consume from the other. Each one's fall waited for its own head, and each head for the other's fall, for ever.
Blocks that the replicas have built on are no longer closed (`TestALowHeadClosesNoBlockThatTheReplicasHaveBuiltOn`).
