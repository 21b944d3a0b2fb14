# D-false-declaration: a false declaration does not always bind its chain

**Open.** An independent review found it by [holding the core's model against the contract](tests-reviewed.md#two-late-edits-to-the-cores-model).

**How it shows.** "If a declared source falls before Belay has the block's digest or batch, the block is invalid, even if the declaration was false."
A block that names a source which has fallen, or is about to, stands if it consumed nothing from it. No check is wrong, as nothing that the block did consume has fallen.

**Cause.** Belay records a declared link only to a block that is plainly live. It leaves out one to a block that has fallen or is announced as dropped, as it did at baa0000.
It drops the whole declaration if a source's fall is due, or overtakes it with [a moment before the block came](bug-b-consumer-after-batch.md).
If the declaration is true, the block's digest then fells it. If it is false, nothing does.

**Why it is not cured.** To record such a link would fell a sound block, if the source's chain had gone back before the block was built. That was [B-declared-consumer](bug-b-fourth-attack.md).
Only the source's nodes can show that it had not, and they are asked only about a message.

**A cure is left to try.** Keep the link aside with the block, and have the gate refute it as it does a late consumer's message. That needs a new record, and holds the block back meanwhile.

**Test.** `TestAFalseDeclarationBindsThoughItsSourceIsAlreadyAnnounced` is marked.
