# `belay tx` hid a fate, and missed a transaction

**Found by** a model that was testing as a user.

**How it showed.** During a halt, an undone message was `unknown (halted)`. A wait that ended in an outage said "not found", and one for a long transaction gave no report. Beside a dead chain, a pending transaction was never seen.

**Cause.** The report used a check, which obeys halts and routes. The command showed an old report at its deadline, and asked again only of the chains that had failed.

**Cure.** A report asks a question that no halt binds. After a wait the command looks once more, and while it waits it asks every chain.

**Tests.** `TestReport_AHaltHidesNoMessagesFate`, `TestTxSaysWhatIsTrueWhenItsWaitIsOver`, `TestTxAwaitsAPendingTransactionBesideADeadChain`.

**What is left.** A hash that no living chain has still gets retry while one is dead, even if it is retired. Only its nodes could tell that no block of it has the transaction.
