# A14: the last piece of a digest completed a block that had lost the others

**How it showed.** A block with over 32,768 edges is digested in pieces. It left its branch and returned between two of them, and reached cross-unsafe though its support was circular.

**Cause.** A block loses its edges when it leaves the branch, and also in a restore. Nothing told the last piece that the earlier ones were gone.

**Cure.** Each piece names the one before it, and a block lists the pieces that it holds. A piece whose predecessor is missing is refused as stale, and the digester sends them all again.
To keep a gone block's edges would have mended the first case and not the restore.

**Tests.** `TestACircleIsFoundThoughItsBlockLeftAndReturnedBetweenTwoPiecesOfItsDigest` and `TestAPieceOfADigestCompletesNoBlockThatHasLostTheOthers`. With small horizons, the simulation has one edge to a piece.

**Cost.** A hash of each such piece. Optional fields: `Piece` and `Follows` in a digest, and `Pieces` in a checkpoint's block.

## What a separate model's review found

Nothing. It read how the pieces of several validators' digests can interleave. And it had a block of 70,000 edges on a circle leave and return for 15 s, with three voters. Neither block of the circle reached cross-unsafe.
