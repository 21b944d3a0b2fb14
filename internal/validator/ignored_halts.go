package validator

import (
	"maps"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// ignoredHalts counts the messages that chains consume against halts. The state forgets a block once it is final, so
// those blocks are added up here.
type ignoredHalts struct {
	mu    sync.Mutex
	final map[message.ChainID]finalCount
}

// finalCount has the messages that a chain has consumed against one halt, in its final blocks up to a height.
type finalCount struct {
	Halt              hexutil.Uint64
	Through, Messages uint64
}

// observe is given each change of the state before any question can see it.
func (h *ignoredHalts) observe(before, after *safety.State) {
	if len(before.HaltsInForce()) == 0 || len(after.Forgotten()) == 0 {
		return
	}
	for i := range before.Network().Chains {
		final := after.Chain(i).Height(api.Finalized)
		if final <= before.Chain(i).Height(api.Finalized) {
			continue
		}
		if halt, messages := h.countUpTo(before, i, min(final, before.Chain(i).Top())); messages > 0 {
			h.note(map[message.ChainID]finalCount{before.Chain(i).ID(): {halt.Number, final, messages}})
		}
	}
}

// note takes each count that is later than the one in hand. Those of an earlier run may be, as the log is replayed.
func (h *ignoredHalts) note(counts map[message.ChainID]finalCount) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.final == nil {
		h.final = map[message.ChainID]finalCount{}
	}
	for id, count := range counts {
		if count.Through > h.final[id].Through {
			h.final[id] = count
		}
	}
}

func (h *ignoredHalts) counts() map[message.ChainID]finalCount {
	h.mu.Lock()
	defer h.mu.Unlock()
	return maps.Clone(h.final)
}

// count returns the messages that a chain consumed later than a halt allows: one
// block time after it began, and a little for the clocks. The state does not say
// where a block's messages came from, so another chain's halt is not held against it.
// A halt that a backup held may have been resumed in the log that was lost, so it counts only from the restore.
func (h *ignoredHalts) count(state *safety.State, chain int) (_ api.Halt, messages uint64) {
	return h.countUpTo(state, chain, state.Chain(chain).Top())
}

func (h *ignoredHalts) countUpTo(state *safety.State, chain int, top uint64) (_ api.Halt, messages uint64) {
	const slackSeconds = 2
	c, inForce := state.Chain(chain), state.HaltsInForce()
	k := slices.IndexFunc(inForce, func(h api.Halt) bool { return h.CoversAllTo(c.ID()) })
	if k < 0 {
		return api.Halt{}, 0
	}
	h.mu.Lock()
	final := h.final[c.ID()]
	h.mu.Unlock()
	if final.Halt != inForce[k].Number {
		final = finalCount{}
	}
	began := uint64(max(inForce[k].At.Unix(), state.RestoredAt().Unix())) + slackSeconds
	for n := top; n > max(c.Height(api.Finalized), final.Through); n-- {
		if c.At(n-1).Time > began {
			messages += c.At(n).Messages
		}
	}
	return inForce[k], final.Messages + messages
}
