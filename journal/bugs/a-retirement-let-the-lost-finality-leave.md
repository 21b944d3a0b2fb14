# After a restore, a retirement let a voter leave with the lost finality

**Who found it.** A model that tried to break [the guard on leaving after a restore](a-voter-left-with-the-lost-finality.md), on real processes.

**How it showed.** One voter had the only index of a dead chain's finalized blocks. The operator retired that chain, as the manual asks after a restore, and removed that voter.
If it ran, the removal succeeded 0.2 s after the retirement, and 5,000 finalized blocks got retry for good. If it was stopped, the removal succeeded with no `--disk-lost`, and the status then said that all was well.

**Cause.** The guard passed over retired chains, as one may never catch up. But the indexes give a retired chain's finality back too, from a second after the retirement, at 1,024 blocks a second.

**Cure.** A retired chain counts until every voter has said that its index does not show the chain's next block as finalized. That is the question that a void asks. Each validator asks it once a second until then, and remembers the answer while it runs.

The first try let every retired chain count that is not derived. If no index had survived, only a void of a finalized block would ever have let a running voter leave.

**Cost.** While a retired chain has not caught up and a voter is down, a validator that has started since cannot ask it. It then says no `done`, and removes no voter but a stopped one with `--disk-lost`.

**Tests.** `TestRestore_NoVoterLeavesWithTheLostFinalityOfARetiredChain`, which failed before, and `TestRestore_ARetiredChainThatNoIndexShowsHoldsUpNoVoter`.
