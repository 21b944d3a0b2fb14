// Package ingest holds together what a validator has of the chains that it follows. Below it, watch follows their
// heads, and digest reads their blocks.
package ingest

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/ingest/digest"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// Sources are settlement and the chains, and the index of their logs.
type Sources struct {
	Settlement    *watch.Watcher
	SettlementRPC *ethrpc.Chain
	Logs          match.Logs
	// Opened is when the log index was.
	Opened time.Time

	chains atomic.Pointer[[]digest.Chain]
	// watchers is nil until a chain is added.
	watchers atomic.Pointer[[]*watch.Watcher]
}

// Current returns a validator's sources. The agreed log names the chains, so they are nil until the validator has
// caught up with that. They are never nil once a read of the quorum has succeeded.
type Current func() *Sources

// Add follows one more chain. Only one goroutine may call it.
func (s *Sources) Add(chain digest.Chain) {
	watchers := append(slices.Clip(s.Watchers()), chain.Watcher)
	s.chains.Store(new(append(slices.Clip(s.Chains()), chain)))
	s.watchers.Store(&watchers)
}

// Chains returns the chains by index.
func (s *Sources) Chains() []digest.Chain {
	if chains := s.chains.Load(); chains != nil {
		return *chains
	}
	return nil
}

// Cover reports whether every chain of a state is being followed. For a moment after one is added, a state has more.
func (s *Sources) Cover(state *safety.State) bool {
	return len(s.Chains()) >= len(state.Network().Chains)
}

// Watcher returns the watcher of a chain, or of [verdict.OfSettlement].
func (s *Sources) Watcher(chain int) *watch.Watcher {
	if chain == verdict.OfSettlement {
		return s.Settlement
	}
	return s.Chains()[chain].Watcher
}

// Watchers returns settlement's watcher, and then each chain's. The list is shared, as it is asked for once for each chain.
func (s *Sources) Watchers() []*watch.Watcher {
	if watchers := s.watchers.Load(); watchers != nil {
		return *watchers
	}
	return []*watch.Watcher{s.Settlement}
}

// Nodes implements [verdict.Readings].
func (s *Sources) Nodes(chain int) *verdict.Nodes { return s.Watcher(chain).Nodes() }

// Closed is [watch.Watcher.Closed], or zero for a chain that is not yet followed.
func (s *Sources) Closed(chain int) uint64 {
	if chains := s.Chains(); chain < len(chains) {
		return chains[chain].Watcher.Closed()
	}
	return 0
}
