# C-slow-receipts: a rollback waits for a block of settlement that cannot be read (open)

**How it shows.** A chain drops blocks while settlement's nodes show a block whose receipts are slow, or never come. The notice waits, beyond 10 s if need be.

**The two worlds.** That block has no batch of the dropped ones, and a notice is due. Or it has one, and the notice would be false.

**Checked.** A separate model's review found that this holds only if the header's bloom has the inbox, the event and the chain's ID. Otherwise the header, which its hash vouches for, shows that there is no such batch.
For a block whose bloom has them, only its receipts tell. No peer has more to say, as one that can read the block records it.

**Narrowed.** A block whose bloom lacks the inbox or the event is now recorded with no receipts: `TestABlockWhoseBloomHasNoBatchNeedsNoReceipts`. A bloom with no bit set is not believed, as some chains keep none.
The chain's ID is not looked for, so another chain's batch still holds a rollback up.

**Tests.** Those of its row in the README.
