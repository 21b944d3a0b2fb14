# C3: a forgery that could not be proven hid its block's other messages

**How it showed.** A block forged a message of a chain whose nodes were down, and consumed a true one of a healthy chain. That chain rolled back, and the block never fell.

**Cause.** The comparison stopped at the first refutation, and the block's goroutine tried its second reading for ever. No link was recorded.

**Cure.** A refutation that needs its source read again is set aside, one for each source, and another goroutine tries it (`digest/trial.go`). The comparison goes on meanwhile. So links are recorded,
a source that comes later is matched, and a forgery of another chain is proven. A block that has looked wrong for 3 s is passed to the next validator by the planner, even if its own goroutine is held up.

**Tests.** `TestForgery_ABlockFallsWithItsSourceThoughItsForgeryOfADeadChainCannotBeProven`, `TestForgeryThatCannotBeReadAgainHidesARollback`, `TestForgeryFallsThoughAnEarlierOneInItsBlockCannotBeProven`,
`TestForgery_ABlockWithAForgeryThatCannotBeProvenFallsWithASourceThatCameLater` and `TestABlockThatHasLongLookedWrongIsPassedOn`.

**Cost.** A forged block is compared to its end. Its trials begin half a second apart, so each source that does not answer can put off another's by that much.

`digest/borrow.go` is gone. It lent a block to the validator that heard settlement. The validator that has the block now has a peer ask settlement's nodes for it.

## What a separate model's review found

Only a block's first forgery of each source was ever tried. If the nodes had pruned the block that it named, a second forgery was never proven. They now take turns (`TestForgeryFallsThoughAnEarlierOneOfTheSameSourceCannotBeProven`).
