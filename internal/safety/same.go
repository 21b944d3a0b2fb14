package safety

// Same reports true only if two views, which may be of different states, show just the same chain. It is quick, and
// may miss that they do. What is worked out from one chain alone can then be kept from one state to the next.
//
// Nothing that a chain points to ever changes, so it compares only the pointers.
func (v Chain) Same(other Chain) bool {
	a, b := v.c, other.c
	if a == nil || a.branch != b.branch || a.marks != b.marks {
		return false
	}
	sameBlocks := a.unmatched == b.unmatched && a.edged == b.edged && a.gone == b.gone
	sameBatches := a.batches == b.batches && a.unread == b.unread
	sameWords := sameSlice(a.rewinds, b.rewinds) && sameSlice(a.waiting, b.waiting) && sameSlice(a.ahead, b.ahead)
	sameDecrees := sameSlice(a.voided, b.voided) && sameSlice(a.reprieves, b.reprieves)
	sameArchive := a.archived == b.archived && a.receipts == b.receipts && a.blockObjects == b.blockObjects &&
		sameSlice(a.archivedOnce, b.archivedOnce)
	sameSpec := a.id == b.id && a.derived == b.derived && a.activation == b.activation && a.anchor == b.anchor
	return sameBlocks && sameBatches && sameWords && sameDecrees && sameArchive && sameSpec
}

func sameSlice[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// Apart returns the same view, which does not keep the rest of its state in memory.
func (v Chain) Apart() Chain { return Chain{new(*v.c)} }
