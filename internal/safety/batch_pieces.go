package safety

// A batch that is too long for a record comes in pieces, and must count just as it would have whole. So a later piece
// counts only if the piece before it has settled the head that it extends.
//
// Example: A1 to A16384 are settled, and a new batch has A1 to A16500. Its second piece begins on the settled head.
// But the first extends nothing, so both are ignored.

// batchName says where a batch, or a piece of one, is on settlement. The zero name is of none.
type batchName struct {
	// In is the number of its settlement block, and Ordinal is one more than its place there.
	In, Ordinal uint64
}

func (b *postedBatch) name() batchName { return batchName{b.In.Number, b.Place + 1} }

// mayFollow reports whether a batch may count, given the one that settled the block which it extends. None has settled
// an anchor, which may lie in the middle of a batch.
func (b *postedBatch) mayFollow(last batchName) bool {
	return !b.LaterPiece || last == (batchName{}) || last == (batchName{b.In.Number, b.Place})
}

// settledBy names the batch that settled a block, from the finalized head up to the settled one.
func (c *chain) settledBy(number uint64) batchName {
	if number == c.final() {
		return c.FinalBatch
	}
	return c.batches.Get(c.batchOf(number)).name()
}
