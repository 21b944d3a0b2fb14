# A posted block and its consumer waited for each other for ever

**Symptom.** A posted A6, which consumed from B3, and then posted a sibling of it. B3 named a log that A6 lacked. Neither block rose or fell, until an operator voided one. Two of 1,600 simulated seeds found it: 20270110083 and 20270112926, at a8bceb42.

**Cause.** A6 refutes nothing until it is sound, as the sibling would count in its place. It cannot be sound until B3 is judged. The rule for such ties applied only if B3 too was a posted block that its chain had left. Otherwise, the reasoning went, B's nodes could judge A6 first. They had: its message matched, and that decided nothing.

**Cure.** A block also [ties with](../../internal/verdict/hearing.go) a consumer if all its own messages have matched, and it depends on that consumer. One of the two must then fall. A block with a message still open is left to be judged first, since its fall could show the consumer right.

**Test.** `TestBatch_AConsumerOfAWaitingBatchFallsThoughThePostedBlockDependsOnIt`
