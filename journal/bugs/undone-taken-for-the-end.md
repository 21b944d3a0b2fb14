# An undone transaction was taken for gone, and was then finalized

**Who found it.** Two models, one testing the clients and one acting as the operator on call, at 12f1ce31.

**How it showed.** A payment and a transfer shared a block with a stranger's message, whose source was rolled back. go-ethereum included both again, and Belay finalized them. The guide's exchange and relayer had exited, so the deposit was never credited, and the transfer never delivered. After a forced abandon, whose prompt said "for good", a late batcher brought the same block back. The runbook had told its users to start over.

**The cause.** Both clients' waits ended at an undo, and the programs, the prompts and the runbook took that for the end.

**The cure.** `waitForLevel` takes `onUndone`, and Go has `AwaitTransactionLive`. Both go on until the transaction has its level, and the guide's programs use them. `belay tx`, the console, the prompts and the runbook say to send again only with the same nonce.

The guide's relayer needed more. The delivery of the undone message stays in the destination's pool, so it now takes that nonce at a higher fee. It also looks at the source every minute, as such a delivery may never be included. The programs in `examples/viem` follow streams of blocks, and needed no change. On real processes, with go-ethereum and agents, the deposit was credited and the transfer delivered once.

**Tests.** `TestReport_AWaitCanOutlastAnUndo`, `TestTheExchangeCreditsOnlyWhatStands`, `TestNoCommandCallsAnUndoneTransactionGoneForGood`, and the TypeScript client's `with onUndone, a wait outlasts an undo`. No test has the guide's relayer deliver a transfer that has returned.

**Cost.** Such a wait asks every 3 s while the transaction is undone, and ends only with its context or signal.

**Not chosen.** To make the old calls wait through an undo. A released program that relies on their return, as a relayer does to deliver again, would hang.

**What is left.** The trouble `not-posting` names only the blocks that are late, and not all that are unposted.
