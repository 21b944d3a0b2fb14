# A3-old-gap and A3-left-below: `init` anchored blocks that had never settled

**How it showed.** A chain had posted A1 to A3, over 2,000 settlement blocks ago. It then posted A6 to A9, or its nodes called A9 finalized. `init` anchored it above the unposted A4.
Or a chain had left the sound and final A2, and posted a rival branch. `init` anchored that branch, and asked nothing. `chains add` did the same.

**Cause.** Whether a batch counts depends on every batch before it, and [the search](a3-stray-batches.md) read only the latest. It also took any posted block that the nodes did not show for invalid.

**Cure.** The search now only proposes anchors. `provision/ledger.go` then takes all of each chain's batches, oldest first, and compares every hash with the chain's nodes. It keeps only the settled head, so a long history takes no more memory.

- It begins a day before the earliest chain's genesis, by settlement's timestamps. If the nodes lack that genesis, or a chain's clock is over a day ahead of settlement's, it begins at settlement's first block.
- If the batches end elsewhere than the search thought, the command stops, and names the block from which the chain must post again.
- A posted block that its chain has left is listed, however old, and the command goes on only if the operator says that it was invalid. That is the question which was already asked above the anchors.
- If settlement's nodes lack blocks that are needed, the command stops. `--trust-through NUMBER` lets the operator vouch for settlement up to that block, as a configuration that declares its own anchors does.

**Why a person must answer.** In one world an earlier cluster voided A2, and A rightly rebuilt. In the other A2 was sound, and A left it. Settlement and the nodes are the same in both, and the rival is settled only in the first.
To judge A2 again would not help: a void needs no cause, and the nodes need not keep a block that they have left. A yes is a void, and so is true by decree. `--yes` gives it, except in a restored cluster.

**Tests.** `TestNoUnpostedBlockIsAnchoredHoweverOldTheLastBatchThatCounted` and `TestNoRivalOfASoundFinalBlockIsAnchored` showed the bugs. `provision/ledger_test.go` has old left blocks, the way out of each refusal, and long healthy histories.
`TestInitAndChainsAddAskAboutABlockThatWasLeftBelowTheAnchor` runs the commands.

**Cost.** Without `--trust-through`, both commands read the receipts of every settlement block since the chains began, and every header of each chain that has posted. A year of Ethereum is 2.6 million blocks, so expect hours; it has not been timed.
A chain that has had cascades among its posted blocks needs a yes. No format changes.

**What a separate model's review found.** With `--trust-through`, a chain's first batch after that block was believed. So a gap, a rival of a vouched block, or a false `finalized` tag was anchored, though the operator's word was true.
Each ledger now begins with its chain's last trusted batch (`provision/trusted.go`). If settlement's nodes have dropped that, the command stops until the operator vouches for the next one too.
`TestWhatFollowsTheTrustedBatchesMustExtendThem` shows it. `TestOnlyAnOperatorCanVouchForWhatSettlementsNodesHaveDropped` now wants that refusal, where it wanted anchors.
For a chain that has never posted, the search goes back to its genesis, or as far as the nodes serve.

**What is still trusted.** A chain's first batch ever, whatever block it begins at. The `finalized` tag of a chain that has never posted, or whose batches are all trusted and dropped by settlement's nodes. The hashes in a batch, where the chain's nodes have dropped those headers.
And that a chain posted nothing more than a day before its own genesis.
