# C13: the other late notices

## Cured

**A second reading that was lost in an outage** (seed 4531585). Its request was given up only after 5 s, though the nodes were heard again. It is now sent once more when they are.
The first is not cancelled, or a chain that is heard only at times would never be read. The cost is one more read. `TestForgery_ASecondReadingThatIsLostInAnOutageIsSentAgain`.

**Validators that are cut off held a block in turn** (seed 3970641). Each waited half a second beyond its nodes' usual time before it passed the block on. One that has heard none of the nodes for a second no longer adds that.
Each still waits the usual time, which is up to 1 s for each distant node. `TestAValidatorThatHearsNoNodePassesABlockOnWithoutWaiting`.

**A validator whose records are held** (seed 3920899) was cured with [C3](c3-unprovable-forgery.md), and **blocks beyond a full queue** with [C8](c8-crowded-and-huge-blocks.md).

**A late consumer whose source rewound again** took 16 s, as each further low head first had to get its own notice. A node that has stayed below the live head for 8 s now shows the log absent too. `TestALateConsumerDoesNotWaitForAFurtherLowHeadOfItsSource`.

The seeds replay only with the validator that they first ran with, so these tests stage their causes.

## Open

Each has a test that is expected to fail. No cure was built.

| Bug | How it shows | Cause | Test |
|---|---|---|---|
| C13-waits-in-a-row | A forgery waits 4.5 s for its source's next block. A batch then displaces the block that lacks the log: 10.5 s. Seed 4503911 had two such waits in a row. | Nothing is refuted by a block that is in doubt, and the conflict waits for settlement's next block. Neither branch has the log, but nothing looks at both. | `TestAForgeryDoesNotWaitForItsSourceAndThenForAConflict` |
| C13-further-batch | A slow chain has left a posted block, and a further batch lands. It is sent back only at its next block (seed 4604582). | The record names the present settled head, and the chain may have posted that from behind frozen nodes (`stillAstray`, in `verdict/off_branch.go`). A cure would send it back to the head that was proven, and the core refuses that. | `TestAFurtherBatchDoesNotMakeASendingBackWaitForASlowChain` |
