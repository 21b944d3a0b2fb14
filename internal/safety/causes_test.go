package safety_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meridian-network/belay/api"
)

// TestEveryFallTracesToATrueCause judges each notice of a random history by what the chains
// and the operator really did, and by the blocks' own logs. It does not consult the model.
func TestEveryFallTracesToATrueCause(t *testing.T) {
	t.Parallel()
	wanted := []string{"rollback", "invalid-message", "cycle", "settlement-conflict", "settlement-reorg", "abandoned", "voided", "fall two hops from its cause"}
	checkHistories(t, *histories/4, wanted, func(t *rapid.T, counts map[string]int) {
		h := newHistory(t, map[string]int{})
		h.truthful = true
		h.judgeNotice = func(n api.Notice) {
			counts[string(n.Cause)]++
			fault := h.byName[nameOf(n.Fault.Block.Hash)]
			if !h.happened(n.Cause, fault) {
				h.t.Fatalf("the cause of this notice is false:\n%s", describeNotices([]api.Notice{n}))
			}
			for _, fall := range n.Chains {
				if fall.FirstReplaced != nil && !h.mustFall(h.byName[nameOf(fall.FirstReplaced.Hash)], n.Cause, fault) {
					h.t.Fatalf("chain %s is sent too far back by\n%s", letterOf(fall.ChainID), describeNotices([]api.Notice{n}))
				}
				if fall.Via != nil && fall.Via.ChainID != n.Fault.ChainID {
					counts["fall two hops from its cause"]++
				}
			}
		}
		h.run(t)
	})
}

// deeds is what the chains and the operator have done, whether or not the core has heard.
type deeds struct {
	// shown has the blocks that were published, and left those that were published or posted and that their chain then did not have.
	shown, left, voided map[*block]bool
	abandoned           map[int]bool
}

func newDeeds() deeds {
	return deeds{map[*block]bool{}, map[*block]bool{}, map[*block]bool{}, map[int]bool{}}
}

// moveTo makes a block its chain's head.
func (h *history) moveTo(tip *block) {
	h.tips[tip.chain] = tip
	for _, b := range h.blocks {
		if tip.extends(b) {
			h.shown[b] = true
		} else if b.chain == tip.chain && (h.shown[b] || h.everPosted(b)) {
			h.left[b] = true
		}
	}
}

func (w *world) everPosted(b *block) bool {
	return slices.ContainsFunc(w.blocks, func(in *block) bool {
		return slices.ContainsFunc(in.batches, func(batch []*block) bool { return slices.Contains(batch, b) })
	})
}

// happened reports whether a cause is true of a block.
func (h *history) happened(cause api.Cause, b *block) bool {
	rival := func(other *block) bool { return other.chain == b.chain && other.number == b.number && other != b }
	switch cause {
	case api.CauseRollback:
		return h.left[b]
	case api.CauseSettlementConflict:
		return slices.ContainsFunc(h.blocks, func(other *block) bool { return rival(other) && h.everPosted(other) })
	case api.CauseSettlementReorg:
		return slices.ContainsFunc(h.blocks, rival)
	case api.CauseInvalidMessage:
		return slices.ContainsFunc(b.logs, h.contradicted)
	case api.CauseCycle:
		return h.circular(b)
	case api.CauseVoided:
		return h.voided[b]
	}
	return cause == api.CauseAbandoned && h.abandoned[b.chain]
}

// contradicted reports whether a message is forged, or its source has published or posted a block that rules it out.
func (h *history) contradicted(msg *consumed) bool {
	return msg != nil && (msg.forged || slices.ContainsFunc(h.blocks, func(b *block) bool {
		from := msg.from
		return b.chain == from.chain && (h.shown[b] || h.everPosted(b)) &&
			(b.number == from.number && b.original != from.original || b.number < from.number && b.time > from.time)
	}))
}

// emitters returns the blocks that have a message's log.
func (w *world) emitters(msg *consumed) []*block {
	return slices.DeleteFunc(slices.Clone(w.blocks), func(b *block) bool { return msg == nil || msg.forged || b.original != msg.from.original })
}

// circular reports whether some log of a block must come after itself.
func (w *world) circular(b *block) bool {
	for log := range b.logs {
		start, visited := match{log, b}, map[match]bool{}
		for next := w.logsBefore(start); len(next) > 0; next = next[1:] {
			if at := next[0]; at == start {
				return true
			} else if !visited[at] && at.source.time == b.time {
				visited[at], next = true, append(next, w.logsBefore(at)...)
			}
		}
	}
	return false
}

// logsBefore returns the log before one on its chain, and the one that it consumes.
func (w *world) logsBefore(at match) (logs []match) {
	b := at.source
	if at.log > 0 {
		logs = append(logs, match{at.log - 1, b})
	} else if len(b.parent.logs) > 0 {
		logs = append(logs, match{len(b.parent.logs) - 1, b.parent})
	}
	for _, source := range w.emitters(b.logs[at.log]) {
		logs = append(logs, match{b.logs[at.log].log, source})
	}
	return logs
}

// mustFall reports whether a block is the one at fault, or itself consumes from one that depends on that. To have an
// ancestor that does is not enough, for then the notice should have named the ancestor.
func (h *history) mustFall(b *block, cause api.Cause, fault *block) bool {
	visited := map[*block]bool{}
	var consumesFallen, fallen func(*block) bool
	consumesFallen = func(b *block) bool {
		waits := func(msg *consumed) bool {
			return cause == api.CauseAbandoned && msg != nil && msg.from.chain == fault.chain
		}
		return slices.ContainsFunc(b.declares, fallen) || slices.ContainsFunc(b.logs, func(msg *consumed) bool {
			return waits(msg) || slices.ContainsFunc(h.emitters(msg), fallen)
		})
	}
	fallen = func(b *block) bool {
		if b == nil || visited[b] {
			return false
		}
		visited[b] = true
		return b == fault || cause == api.CauseAbandoned && b.chain == fault.chain || consumesFallen(b) || fallen(b.parent)
	}
	return b == fault || consumesFallen(b)
}
