# B-just-posted-answer: a check called the log of a block that had just been posted invalid

**How it showed.** In one simulated seed of some 9,000, with every node healthy. A chain replaced an agreed block W by X. While W's rollback waited its second, X's batch landed, and the chain dropped X too and built Y.
W fell, Y was agreed, and a check of X's log said invalid. Settlement's nodes trailed by 0.6 s. X had been canonical since it was built, so the answer was true of no moment.

**Cause.** An answer does not wait for settlement's nodes to catch up. That is safe where an agreed block is replaced, as its rollback has waited. X was never agreed, so nothing had waited for it.

**Cure.** A log is not called absent from an unposted block that is under a second old, if `agree` nodes have just left a branch as high that was never agreed. The check says retry.

**Test.** `TestNoLogIsAbsentFromABlockThatHasJustReplacedOneThatWasNeverAgreed`.

**Cost.** After two changes of branch in a row, a forgery of the new blocks gets retry for up to a second.
