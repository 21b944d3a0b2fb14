# Two reports and a page said what was not so

**Who found it.** Two models, one testing the clients and one checking a record of requests, at 12f1ce31.

**How it showed.** A sequencer lost a posted block, included one of its transactions in a rival, and was sent back. `belay_undone` listed that deposit, which was cross-safe throughout. While settlement's receipts were slow, `belay_block` called a final block `unknown`, though the node served it. And the page on the OP Stack said that sync timestamps never go back, but the safe one does when settlement drops a batch.

**The cause.** The listing had all of each replaced block. Any block of settlement above the agreed finalized one, and not on the agreed branch, was `unknown`.

**The cure.** For a chain that was sent back, the listing leaves out what the posted blocks hold. It does so after a page is made, so cursors mean the same on every release. If those blocks are over 128, or nobody has one, the page is `incomplete`. A block that the nodes have gets retry until it is read, or a rival is finalized. The page is corrected. Both cases passed on real processes.

**Tests.** `TestReport_ATransactionThatStoodInAPostedBlockIsNotListedAsUndone`, `TestReport_ABlockOfSettlementThatIsYetToBeReadIsNotUnknown`.

**Cost.** Such a page reads up to 128 more blocks, mostly from the record of transfers. A block that settlement has replaced gets retry, and not `unknown`, until its height is final.
