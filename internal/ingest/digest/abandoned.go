package digest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// The core lets no block wait for an abandoned chain, so a digest that tells of such a wait makes its block
// invalid for ever. None is reported while there is a sign of the chain's return, or while anyone may have the logs.

var errLogsOutOfReach = errors.New("it needs logs of an abandoned chain that are out of reach")

// returns is what is known of the abandoned chains that may be coming back.
type returns struct {
	// signs has, by chain, when some validator last saw a new block of it.
	signs map[int]time.Time
	// This validator has watched for signs without a pause from awake to looked.
	awake, looked time.Time
}

// noteReturns looks for signs, here and in the heartbeats. It returns the chains that show one here. The caller holds the lock.
func (d *Digester) noteReturns(state *safety.State, chains []Chain, now time.Time) (returning []uint32) {
	r := &d.returns
	if now.Sub(r.looked) > verdict.MaxLag {
		r.awake, r.signs = now, map[int]time.Time{}
	}
	r.looked = now
	for i := range d.planner.queues {
		c := state.Chain(i)
		if !c.Abandoned() || c.Forced() {
			continue
		}
		toldOf := func(m member) bool { return slices.Contains(m.returning, uint32(i)) }
		if showsNewBlock(c, chains[i].Watcher.Nodes(), now) {
			returning, r.signs[i] = append(returning, uint32(i)), now
		} else if slices.ContainsFunc(d.team, toldOf) || slices.ContainsFunc(d.resting, toldOf) {
			r.signs[i] = now
		}
	}
	return returning
}

// showsNewBlock reports whether a chain's nodes have either returned or frozen on such a block. Their next block, or its absence, will tell which.
func showsNewBlock(c safety.Chain, nodes *verdict.Nodes, now time.Time) bool {
	shown, any := nodes.Concurred(verdict.AgreedChain(c), verdict.Lately(now))
	head := shown.Head()
	return any && head.Number > c.Height(api.Finalized) && !c.Has(head) && !c.IsGone(head)
}

// mayBeReturning reports whether there has lately been a sign of a chain's return, or one may have been missed.
func (d *Digester) mayBeReturning(chain int, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := &d.returns
	return now.Sub(r.looked) > verdict.MaxLag || now.Sub(r.awake) < longWait || now.Sub(r.signs[chain]) < longWait
}

// awaitsReturn reports whether the block waits for an abandoned chain whose return may be about to be agreed.
// Even with no sign of that its nodes get some time, as they may be far away.
func (m *matching) awaitsReturn(state *safety.State) bool {
	for i, s := range m.sources {
		if c := state.Chain(i); !s.waits || !c.Abandoned() || c.Forced() {
			continue
		}
		patience := verdict.MaxLag + longWait
		if chains := m.Chains(); i < len(chains) && !chains[i].Watcher.Silent(time.Now()) {
			patience = verdict.AbandonedLogsPatience
		}
		if time.Since(m.suspicion.Since) < patience || m.mayBeReturning(i, time.Now()) {
			return true
		}
	}
	return false
}

// giveUpOn has the next digest say that a source's logs cannot be had, if that chain is abandoned.
func (m *matching) giveUpOn(state *safety.State, source int) {
	if s := m.sources[source]; !s.inVain && state.Chain(source).Abandoned() {
		s.inVain, m.reported = true, -1
	}
}

// search asks every place but its chain for the block of one log.
type search struct {
	*attempt
	of message.Position
}

// searchForLogs gives up on each abandoned chain whose logs have long been missing, once every place has said that it lacks them.
func (m *matching) searchForLogs(ctx context.Context, state *safety.State) (trouble error) {
	for _, i := range slices.Sorted(maps.Keys(m.sources)) {
		s, c := m.sources[i], state.Chain(i)
		if s.unindexed == nil || !c.Abandoned() || m.logsLacked.Total < verdict.AbandonedLogsPatience {
			continue
		}
		last := s.search
		if last != nil && !last.ended() {
			trouble = errors.Join(trouble, last.failure())
		} else if last != nil && last.failure() == nil && last.of == *s.unindexed {
			m.giveUpOn(state, i)
		} else {
			s.search = m.beginSearch(ctx, c, *s.unindexed, last)
			trouble = errors.Join(trouble, s.search.failure())
		}
	}
	return trouble
}

func (m *matching) beginSearch(ctx context.Context, c safety.Chain, of message.Position, last *search) *search {
	var hash common.Hash
	if n := of.BlockNumber; n >= c.Height(api.Finalized) && n <= c.Top() {
		hash = c.At(n).Hash
	}
	var before *attempt
	if last != nil {
		before = last.attempt
	}
	return &search{of: of, attempt: m.begin(before, func() error {
		if err := m.Logs.Filler.ConfirmLost(ctx, of, hash, m.keepers()); err != nil {
			sleep.For(ctx, maxLookPace)
			return fmt.Errorf("%w: block %d of chain %s, and %w. Bring that back, or void this block", errLogsOutOfReach, of.BlockNumber, of.ChainID, err)
		}
		return nil
	})}
}

// keepers returns the addresses of the other validators that may hold logs: every voter, alive or not, and the live readers.
func (d *Digester) keepers() []string {
	peers := slices.Clone(d.Health.Peers())
	for _, member := range d.Health.Members() {
		if member.Voter && member.Name != d.Health.Name && !slices.Contains(peers, member.Peer) {
			peers = append(peers, member.Peer)
		}
	}
	return peers
}
