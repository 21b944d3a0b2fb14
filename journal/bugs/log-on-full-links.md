# After an outage, the log committed nothing on links that had carried it easily

**Who found it.** Two models that tested 12f1ce31 on narrowed links.

**How it showed.** Six chains needed 1 Mbit/s between voters, and had 4. After a partition of 30 s nothing was committed for 60 s, the leader changed 27 times, and a halt failed at every voter. They all said that they were ready.
It passed with no outage, or with no cap. cf3234a8 failed in the same way.

**Cause.** The backlog made records large and late, and [each layer answered by sending them again](../full-links.md). Acknowledgements, heartbeats and halts waited behind the copies.

**Cure.** The rules in that entry. A validator is also not ready while it has records waiting, and none has been committed for 5 s.

**Tests.** `internal/raftlog/protocol/backlog_test.go`, `TestAFindingIsGivenUpOnlyOnceTheLogAgreesNothing`, `TestNewsIsLeftToTheFirstValidatorWhileItsRecordMayOnlyBeLate`, `TestABlockWhoseDigestMayOnlyBeWaitingForTheLogIsNotOvertaken`,
`TestALongListOfWorkLeavesRoomOnAFullStream`, `TestAPeerWhoseReplyIsLateIsAliveWhileItsBytesArrive`, `TestTheLogIsStalledOnlyWhileARecordWaitsAndNothingIsAgreed`.

## With nodes on the same link

A second model put nodes and peers on one link of 5 Mbit/s, with 100 ms of queue. Receipts filled it, the voters held an election a second, and halts failed for 15 s.
The rules above did not cure that alone: validators asked their nodes for 10 to 25 Mbit/s, the peers' streams lost packets, and the slowest halts took 6 to 16 s.
Once downloads from nodes kept the queue short too, one run had one election, and its slowest halt took 1.4 s. The load took 4.6 Mbit/s of that link before the peers' traffic, so checks got retry.
