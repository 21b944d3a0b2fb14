# One chain's posted siblings put off another's notice

**Who found it.** A model that was stressing the system.

**How it showed.** C posted 50 siblings that had consumed from A, and A rolled back. Its notice took over 15 s.

**The cause.** Each sibling's refutation let the next batch bring another back, with its links. That counted as a new consumer, for which the core refuses a fall. Only heads and digests waited for a fall that was due.

**The cure.** So does a refutation that would bring such a block back.

**Tests.** `TestCascade_PostedSiblingsPutOffNoOtherChainsRollback`.

**Cost.** That refutation waits for about a second.
