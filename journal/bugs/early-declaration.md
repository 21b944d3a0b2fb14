# A declaration that came well before its block felled nothing

**Who found it.** A model that was reviewing the core.

**How it showed.** B declared a link 4 s before its node showed the block, and served no receipts. The block outlived its source.

**The cause.** The agreed log had the link only as an unsure one. The validator that would have made it plain gave up after 2 s.

**The cure.** A validator that is slow to read a block takes the unsure links from the agreed state, and declares them again.

**Tests.** `TestDeclarationThatCameEarlyInvalidatesItsBlock`.

**Cost.** One more record for such a block.
