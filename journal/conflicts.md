# A batch that differs from what was published

Settlement outranks the sequencer, and an invalid posted block is skipped. At first the core applied the first half of that rule at once,
and the second when the block's digest came. By then the published block was rolled back, and its consumers were invalid for ever. So a forged
batch, or an old one still on its way to settlement, destroyed sound blocks on other chains (`TestAForgedRivalDisplacesNothing`).

The model missed it because it was written to the same rule, in the same order. Two properties now test the outcome instead:
`TestTheOrderOfNewsDecidesNothing` and `TestAReplayFinalizesWhatWasFinalized`.

## Deciding a rival

A *rival* is a posted block that would displace a live one. It has to be digested while it is not on the branch.

| Option | |
|---|---|
| Give each chain a second branch, with digests of its own | Not built. Every cut, the cascade and the search for cycles would have to know which branch they mean. |
| Keep a whole second state, in which every batch has won | Not built. One chain's rival could fall there only because of another's, which then proves invalid. |
| **Keep nothing, and decide in one record** | A validator digests the rival against `State.Supposing`, an ordinary state in which it has won. The `Trial` record makes the core suppose the same, apply those findings, and keep the result only if the rival came out sound. |

States are immutable and cheap, so the third needs no new structure, and the digester's matching works on it unchanged. Only the first differing block must be sound: then
the published ones are gone, whatever becomes of the rest. But the chain is told to rebuild on the settled head, so a validator gives the rest 4 s to be decided too.
I left that out at first, and the audit saw a chain told to rebuild on a forged block. A further notice still corrects that where the 4 s run out, or the batch came first. Rivals that consume from each other go in one trial.

A posted block that displaces nothing still goes on the branch at once. If the chain then publishes another, that is the same conflict heard in the other order, and
gets the same treatment: nobody is told anything, and no message is refuted by that block, until it is known to be sound.

## Replaying history

Settlement does not record which posted blocks were invalid. Say that B1 was posted, its source was rolled back, and B1' was posted and finalized in its place.
A cluster restored from an earlier backup must skip B1 too. `TestAReplayFromABackupFinalizesTheSameBlocks` has seven variants, of which the old build fails five.

Trials alone would mend two of those. They cannot mend the three in which B1 looks sound today, or cannot be read: the same log reappeared, its source returned, or
the nodes dropped its receipts. Nothing on settlement tells those from a chain that posted a sound B1 and then, wrongly, B1'. The chain's nodes do, since a chain that
was told to rebuild has long since obeyed. So where two batches post siblings, and either was already final when the cluster first heard of it, the chain's next head decides.

That is a guess, and it is wrong for a chain that posted both, never obeyed, and was not watched for a whole finality delay. It is not made
about batches that the cluster saw in time. It also needs two waits:

- A long history comes in several records, and B1 must not finalize before the record with B1' arrives. So a record says whether more follow.
- The backup's newest blocks may be stale, and must not be linked to. So a cluster that starts halted digests nothing until the nodes hold its heads, for at most 5 s once settlement is read.

## Junk

One batch of 130,000 hashes was too large for a record, and stopped settlement for every chain. Cutting it into pieces would have kept settlement's next
block waiting, and kept every hash in memory. So a record may leave a chain's batches out, and the core does the same once it holds 16,384 hashes of that chain that are not
yet of settled, matched blocks. It keeps the settlement block's name, and asks for the batches when it has room. Only that chain, and what depends on it, waits.
Forty batches of 4,096 junk hashes: after the tenth, each adds under 100 bytes to the checkpoint (`TestJunkBatchesTakeBoundedRoom`).

## Wrong guesses

- I had a chain's head roll back its unposted blocks before the paused batches were looked at again. The model showed a block rolled back that the same head had just confirmed as posted.
- I thought that a block which the chain both shows and has posted could always refute a message. The order property found a consumer of its replacement, which was already
  posted behind it and counted once it proved invalid (`settlement/consumer-of-a-batch-that-counts-later`).
- A skipped block has had no notice, so it gets one if its chain goes over to it. I forgot to note that it then had, and a chain could flap to it for ever. A long run of the model led to it.

## What is left

Some disputes are never decided, and then that chain and its dependents stay at retry, with `disputed` or `unreadable` in the status:

- no node serves the posted block;
- two rivals each consume from the block that the other would displace, or a posted block depends on a consumer of the very block that it would displace, and that consumer was not matched before the batch came;
- after a restore, the replaced batch was not yet final, and its receipts are gone.

And a replay goes wrong if settlement dropped a block and later took that same block back, and a block that was cross-safe in the backup fell in between. No trace of that is left to read.

The order property allows such a stall. Its worlds are very disorderly, with posted blocks whose sources never come, and about a fifth of them end with a dispute open.
