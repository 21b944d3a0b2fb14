# With conductors and no active sequencer, nobody stops the batcher

**Who found it.** A model that was testing [the replicas' wait](replica-went-first.md), on go-ethereum with a fake batcher and conductors.

**How it showed.** No sequencer was active for 10 s from a notice. The batcher sent the invalid block after 6 s, and it was posted.

**The cause.** By `stopsBatcher`, every agent under conductors takes itself for a standby's until it has stopped an active sequencer.

**It is open.** No cure was tried, as none is both small and plainly safe. If every agent stopped a shared batcher, one could start it again while another's node still had the block. The agent of the conductors' leader could do it, but the lead may move in mid-rebuild, so that stop would have to be handed over.

**Test.** `TestTheBatcherIsStoppedThoughNoSequencerIsActive`, which is marked as `nobody-stops-the-batcher`.
