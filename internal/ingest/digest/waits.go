package digest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/base/hedge"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// A block that waits for a source's block falls if that source is abandoned below it. A message that waits has matched
// nothing, so a bit may have flipped in its block number. So a digest tells of a wait only once a second reading
// has found a message that reaches as far. That reading is also the block's second hashing.

var errWaitUnproven = errors.New("a message that waits for its source needs a second reading")

// waitProof is a second reading of the message that reaches furthest into one source.
type waitProof struct {
	*attempt
	// reach is a [hashing.Reach]. It may be read once the attempt has ended.
	reach []uint64
}

// waitsAreProven reports whether a digest may tell of the last look's waits. If not, it has the block read again.
func (m *matching) waitsAreProven(ctx context.Context, state *safety.State) bool {
	if p := m.waitProof; p != nil && !p.ended() {
		return false
	} else if p != nil {
		for i, s := range m.eachSource {
			if i < len(p.reach) {
				s.proven = max(s.proven, p.reach[i])
			}
		}
	}
	proven := true
	for i, s := range m.eachSource {
		if s.waiting > 0 && s.furthest.BlockNumber > max(s.proven, state.Chain(i).Height(api.Finalized)) {
			if !m.endsSoon(state.Chain(i), s) {
				m.beginWaitProof(ctx, i, s.furthest)
				return false
			}
			proven = false
		}
	}
	return proven
}

// endsSoon reports whether a wait is only for an agreed block that is held up by a burst. A second reading would
// hold it up further.
func (m *matching) endsSoon(source safety.Chain, s *sourceMatch) bool {
	return s.highest <= source.Top() && time.Since(m.began) < longWait && m.inBurst()
}

func (m *matching) beginWaitProof(ctx context.Context, source int, furthest ethrpc.Consumed) {
	var before *attempt
	if m.waitProof != nil {
		before = m.waitProof.attempt
	}
	if before != nil && errors.Is(before.failure(), errMisread) {
		return // The block is about to be read from the start.
	}
	p, q := new(waitProof), question{Chain: uint32(m.chain), Block: m.header.Block(), Log: furthest.LogIndex}
	m.waitProof = p
	p.attempt = m.begin(before, func() (err error) {
		defer m.secondReadings.awaitIn(ctx, turnKey{m.chain, m.near(), m.chain})()
		if p.reach, err = m.secondReach(ctx, q, source, furthest.BlockNumber); err != nil && !errors.Is(err, errMisread) {
			err = fmt.Errorf("%w of %s: %w", errWaitUnproven, m.nameOf(q), err)
			sleep.For(ctx, maxLookPace)
		}
		return err
	})
}

// waitTrouble returns why the last proof of a wait failed.
func (m *matching) waitTrouble() error {
	if m.waitProof == nil {
		return nil
	}
	return m.waitProof.failure()
}

// secondReach returns the reach of a second reading that has a block need a source's block with some number.
func (d *Digester) secondReach(ctx context.Context, q question, source int, number uint64) ([]uint64, error) {
	hashers := d.peersInTurn(q)
	attempts := len(hashers)
	if d.onlyVoter() {
		attempts++ // The last is its own.
	}
	return hedge.First(ctx, attempts, d.patienceFor(bulk.Awaited), func(ctx context.Context, k int, _ func(time.Duration)) ([]uint64, error) {
		var h hashing
		var err error
		if k < len(hashers) {
			h, err = d.peerHashing(ctx, order{question: q, class: bulk.Awaited}, hashers[k].addr)
		} else {
			h, err = d.ownHashing(ctx, order{question: q, class: bulk.Awaited, again: true}, nil)
		}
		if err == nil && (source >= len(h.Reach) || h.Reach[source] < number) {
			d.alarm(q, "its messages were misread")
			err = errMisread
		}
		return h.Reach, err
	})
}
