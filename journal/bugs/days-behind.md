# A node that was days behind passed for a current one

**Who found it.** A model that was trying to cure `trailing-node`.

**How it showed.** In a unit test, a voter and its node of settlement came back after two days. The node's first blocks counted as current. So a voter that was given up meanwhile could say valid.

**The cause.** A timestamp that was over a day old was taken for no time of day, and such a head needs only to move.

**The cure.** Any past timestamp from 2027 on is a time of day. No validator ran before then, so no node can hide from one anything that is older.

**Tests.** `TestASettlementNodeThatIsDaysBehindIsNotCurrent`.

**Cost.** A chain whose timestamps trail by days must keep its pace for 3 s before it counts, like one that trails by hours.
