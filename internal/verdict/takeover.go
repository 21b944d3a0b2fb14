package verdict

import "time"

// ReadsSettlement reports whether the agreed log has every block that settlement had [SupportAllowance] ago.
// Otherwise a restored cluster may have posted its takeover there, and acknowledged a halt that this one will never
// hear of. So nothing is valid then, not even a finalized log, and no sequencer's gate is open.
func (e *Evidence) ReadsSettlement() bool {
	recorded := e.settlement().recorded(e.window(SupportAllowance))
	if !recorded {
		e.want(OfSettlement)
	}
	return recorded
}

// TakeoverWait returns how long after a takeover is posted the voters that it stops may still say valid.
// Their nodes may trail by [MaxLag], or have frozen. One more MaxLag is for an answer that is on its way.
func TakeoverWait(settlementBlockTime time.Duration) time.Duration {
	return max(SupportAllowance, frozenAfterBlocks*settlementBlockTime) + 2*MaxLag
}
