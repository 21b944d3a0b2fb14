package digest

import (
	"context"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/message"
)

const (
	// maxMismatches bounds the blocks of one chain that are being corroborated at once, for claims that differ.
	maxMismatches = 16
	// mismatchPause follows a failure, so that a flood of forgeries cannot have a block read without end.
	mismatchPause = 500 * time.Millisecond
)

// mismatches has the blocks that are to be corroborated at once, by chain.
type mismatches struct {
	mu      sync.Mutex
	byChain map[uint32]map[api.Block]*mismatch
	added   chan question
}

type mismatch struct {
	// waiting tells each check that the try has ended, and earlier does so for those that joined before the last
	// [mismatches.age]. None joins it once ended is set.
	waiting, earlier []func()
	ended            bool
}

// Corroborated reports whether a claim that differs from a block's fingerprints is surely wrong. With no claim, it
// speaks of any. If not, it has the log or the block hashed again at once, and the asker's wait joins that. It does not block.
func (d *Digester) Corroborated(chain message.ChainID, b api.Block, claim *message.Claim, asker fill.Asker) bool {
	state := d.Replica.Load()
	i, _ := state.IndexOf(chain)
	if d.ledger.has(state.Chain(i), b) {
		return true
	}
	q := blockQuestion(i, b)
	if claim != nil && claim.BlockNumber == b.Number && d.servesLogs(q) {
		known, differs := d.single.judge(q, claim)
		if differs || (!known && d.wantedLogs.join(q, claim.Position, asker)) {
			return differs
		}
	}
	d.mismatches.join(q, asker.Join)
	return false
}

// join has a block corroborated, and reports whether that may be waited for. If so, it calls wait, which returns nil
// or what ends the wait.
func (m *mismatches) join(q question, wait func() (leave func())) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byChain[q.Chain] == nil {
		m.byChain[q.Chain] = map[api.Block]*mismatch{}
	}
	one := m.byChain[q.Chain][q.Block]
	if one == nil && len(m.byChain[q.Chain]) < maxMismatches {
		select {
		case m.added <- q:
			one = new(mismatch)
			m.byChain[q.Chain][q.Block] = one
		default:
		}
	}
	if one == nil || one.ended {
		return false
	}
	if leave := wait(); leave != nil {
		one.waiting = append(one.waiting, leave)
	}
	return true
}

// age lets go of the checks that were already waiting for a block at the last call. If end is set, no more join it
// until it is forgotten.
func (m *mismatches) age(q question, end bool) {
	m.mu.Lock()
	var over []func()
	if one := m.byChain[q.Chain][q.Block]; one != nil {
		over, one.earlier, one.waiting, one.ended = one.earlier, one.waiting, nil, one.ended || end
	}
	m.mu.Unlock()
	for _, leave := range over {
		leave()
	}
}

// wake wakes every check that waits for a block, and lets no more join.
func (m *mismatches) wake(q question) {
	m.age(q, true)
	m.age(q, true)
}

func (m *mismatches) forget(q question) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.byChain[q.Chain], q.Block)
}

func (d *Digester) keepCorroboratingMismatches(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case q := <-d.mismatches.added:
			d.workers.Go(func() { d.corroborateMismatch(ctx, q) })
		case q := <-d.wantedLogs.added:
			d.workers.Go(func() { d.corroborateWantedLogs(ctx, q) })
		}
	}
}

// corroborateMismatch lets each check have its whole wait, however late it has joined. Once the hashing has run for as long
// with no burst, the nodes are taken to hang, and new checks get retry at once. In a burst it is only waiting for its turn.
func (d *Digester) corroborateMismatch(ctx context.Context, q question) {
	defer d.mismatches.forget(q)
	trying, tried := context.WithCancel(ctx)
	d.workers.Go(func() {
		for wasCalm := !d.inBurst(); sleep.For(trying, fill.MaxWait); {
			calm := !d.inBurst()
			d.mismatches.age(q, wasCalm && calm)
			wasCalm = calm
		}
	})
	err := d.corroborateInTime(ctx, q, bulk.Awaited)
	tried()
	d.mismatches.wake(q)
	if err != nil && !d.hasFallen(q) {
		unhashedTotal.Inc()
		sleep.For(ctx, mismatchPause)
	}
}

func (d *Digester) corroborateInTime(ctx context.Context, q question, class bulk.Class) error {
	if int(q.Chain) >= len(d.Chains()) {
		return errNotServed
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	err := d.corroborate(ctx, q, class)
	if err != nil {
		d.Logger.Debug("could not have a block hashed again", "chain", q.Chain, "block", q.Block, "error", err)
	}
	return err
}
