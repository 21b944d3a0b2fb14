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
// invalid for ever. None is reported while the chain's nodes show the block, or while anyone may have the logs.

var errLogsOutOfReach = errors.New("it needs logs of an abandoned chain that are out of reach")

// returns is what is known of the abandoned chains that may be coming back.
type returns struct {
	// signs has, by chain, the highest new block that some validator has lately seen.
	signs map[uint32]sign
	// This validator has watched for signs without a pause from awake to looked.
	awake, looked time.Time
}

type sign struct {
	number uint64
	seen   time.Time
}

func (s sign) shows(number uint64, now time.Time) bool {
	return s.number >= number && now.Sub(s.seen) < longWait
}

// noteReturns looks for signs, here and in the heartbeats. It returns those that it sees here. The caller holds the lock.
func (d *Digester) noteReturns(state *safety.State, chains []Chain, now time.Time) (own []newHead) {
	r := &d.returns
	if now.Sub(r.looked) > verdict.MaxLag {
		r.awake, r.signs = now, map[uint32]sign{}
	}
	r.looked = now
	for i := range d.planner.queues {
		if number, shown := newBlockOf(state.Chain(i), chains[i], now); shown {
			own = append(own, newHead{uint32(i), number})
		}
	}
	r.note(own, now)
	for _, m := range slices.Concat(d.team, d.resting) {
		r.note(m.returning, now)
	}
	return own
}

func (r *returns) note(heads []newHead, now time.Time) {
	for _, head := range heads {
		if !r.signs[head.Chain].shows(head.Number+1, now) {
			r.signs[head.Chain] = sign{head.Number, now}
		}
	}
}

// newBlockOf returns the height of a new block on which an abandoned chain's nodes have either returned or frozen. Their next block, or its absence, will tell which.
func newBlockOf(c safety.Chain, of Chain, now time.Time) (number uint64, shown bool) {
	if !c.Abandoned() || c.Forced() {
		return 0, false
	}
	branch, any := of.Watcher.Nodes().Concurred(verdict.AgreedChain(c), verdict.Lately(now))
	head := branch.Head()
	return head.Number, any && head.Number > c.Height(api.Finalized) && !c.Has(head) && !c.IsGone(head)
}

// mayReturnWith reports whether a chain has lately shown a new block that high, or such a sign may have been missed.
func (d *Digester) mayReturnWith(chain int, number uint64, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := &d.returns
	return now.Sub(r.looked) > verdict.MaxLag || now.Sub(r.awake) < longWait || r.signs[uint32(chain)].shows(number, now)
}

// awaitsReturn reports whether the block waits for an abandoned chain whose return may be about to be agreed.
// Even with no sign of that its nodes get some time, as they may be far away.
func (m *matching) awaitsReturn(state *safety.State) bool {
	for i, s := range m.sources {
		if c := state.Chain(i); m.waitsForForgotten(c, s) {
			return true
		} else if !s.waits || !c.Abandoned() || c.Forced() {
			continue
		}
		patience := verdict.MaxLag + longWait
		if chains := m.Chains(); i < len(chains) && !chains[i].Watcher.Silent(time.Now()) {
			patience = verdict.AbandonedLogsPatience
		}
		if time.Since(m.suspicion.Since) < patience || m.mayReturnWith(i, s.highest, time.Now()) {
			return true
		}
	}
	return false
}

// waitsForForgotten reports whether the block waits for an abandoned chain's block that was finalized and archived, in a part of the log that is lost.
func (m *matching) waitsForForgotten(c safety.Chain, s *sourceMatch) bool {
	return s.waits && c.Abandoned() && s.highest > c.Height(api.Finalized) && m.Logs.Index.Forgotten(c.ID(), s.highest)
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
		if m.waitsForForgotten(c, s) && time.Since(m.suspicion.Since) >= verdict.AbandonedLogsPatience {
			trouble = errors.Join(trouble, fmt.Errorf("%w: block %d of chain %s, which this validator's note of digests has as finalized and archived, "+
				"though the cluster has forgotten that. Bring back a node of that chain, or void this block", errLogsOutOfReach, s.highest, c.ID()))
		}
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
