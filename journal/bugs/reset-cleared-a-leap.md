# An op-node's reset had a block finalized that it had only synced to

**Who found it.** A model that was testing [the cure for unwatched syncs](synced-tags.md).

**How it showed.** After a sync to an unposted block, the validators restarted, and rightly waited. The op-node then named no safe head for 1.5 s, and kept its finalized one. The block became finalized. The op-node was a mock, and nobody checked that a real one resets so.

**The cause.** A finalized head was vetted only if it equalled the safe head. No safe head at all passed for one that had moved on.

**The cure.** It is vetted unless the safe head is above it.

**Test.** `TestDerived_AResetAfterAnUnseenSyncPostsNothing`.

**Cost.** A validator that first asks during a reset credits nothing until that ends.
