# Sound consumers of a block that was due to be judged afresh fell for ever

**Who found it.** Models that were testing the core, reviewing the design and tracing seeds.

**How it showed.** A derived block had fallen with a log that reappeared, and was safe. While its op-node or its source was unheard, or receipts were slow, its log was called invalid and its new consumer fell. With no fault at all, derived chains then felled each other again and again. The reverse also happened: a block stood afresh by a log that had gone again.

**The cause.** Refutations lacked the checks' guard, and that guard took a source's agreed branch for its present one. So did the judging afresh.

**The cure.** One test serves both. The block stays fallen if it was voided or is wrong in itself, if its nodes deny that it is safe, or if a log that it needs is proven absent, by the same test in turn. It is judged afresh only once all that it rests on stands. A safe block that returns to the branch is still revived without that look.

**Tests.** `TestADerivedChainsInvalidBlockIsProofOnlyIfItCannotStandAfresh`, `TestABlockIsJudgedAfreshOnlyWhileItsSourcesStand`.

**Cost.** Such a consumer waits for the source's nodes. Judging afresh takes a second and a block longer.
