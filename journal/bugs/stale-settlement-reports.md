# Reports counted a dropped batch as posted

**Who found it.** A model that was recording clients' answers.

**How it showed.** Settlement dropped a block while its node refused requests. `belay_block` called it live, and `unpostedSources` and `belay_exposures` still counted its batch.

**The cause.** They went by the agreed state alone.

**The cure.** Each needs settlement's head to stand. Otherwise the field is left out, or the call says retry.

**Tests.** `TestReport_ADroppedBatchDoesNotCountAsPosted`, `TestReport_ADroppedBlockOfSettlementIsNotLive`.

**Cost.** Those calls wait for a poll of settlement.
