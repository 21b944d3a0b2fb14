# The tail of a long batch was finalized, though the batch extended nothing

**Who found it.** A model that was testing the core's limits, at 12f1ce31.

**How it showed.** Blocks 1 to 16,384 were settled. A second batch had 1 to about 16,700, so it did not extend them. Its last block was finalized. With 16,383 settled, the batch was rightly ignored.

**The cause.** The watcher cuts a batch every 16,384 hashes, to fit a record. The core took each piece for a batch, and the second began on the settled head.

**The cure.** Under rules 4 a later piece is marked. It counts only if the piece before it settled the head that it extends. That piece may be final and forgotten by then, so each chain notes which batch settled its finalized head. A restore's search for rivals goes by the same rule.

Noting that a piece was *ignored* was considered first. But ignored batches are merged when they are shed, and dropped when they are spent, and the note would have had to survive both.

**Tests.** `TestABatchInPiecesCountsAsItWouldWhole` fails without it. See also `TestALaterPieceCountsIfTheAnchorEndsThePieceBefore` and `TestTheLaterPiecesOfALongBatchAreMarkedOnceTheRulesAllow`. The first case holds on real processes, as does its control.
The naive model has no pieces.

**Cost.** Two numbers for each chain in a checkpoint. The old rule holds until rules 4 are active and the chain has finalized a block under them.

## What else is cut into pieces

These were read, and not run.

| What | Why a piece cannot count alone |
|---|---|
| A digest with many edges | [Each piece names the one before](a14-pieces.md). |
| A long branch, of a chain or of settlement | Each record names its base, which must be on the agreed branch. |
| A chain's batches in one block of settlement | Each record says how many it skips, and the core takes only the next. |
| A batch of over 262,144 hashes | Only its beginning is kept. |
| The batches that come with a new chain, and those that `belay init` replays | They are not cut. Their places count whole batches, so a later reading of that block can repeat some pieces, which extend nothing. |
