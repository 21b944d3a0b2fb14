package digest

import (
	"context"
	"fmt"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// passedByOnRival returns a refutation of a message that names an unbuilt block, if its source has left a posted block
// that waits for this one, and has passed this one's timestamp on the other branch. See [verdict.Tie].
func (m *matching) passedByOnRival(state *safety.State, source int, consumed ethrpc.Consumed) *safety.Refutation {
	s, c := m.sources[source], state.Chain(source)
	// A block that rests on this one is no older, and a branch with a later timestamp refutes the message by itself.
	mayTie := c.Firm() > c.Height(api.CrossUnsafe) && c.At(c.Top()).Time == consumed.Timestamp
	if s.soughtTie || !mayTie || source == m.chain || source >= len(m.Chains()) {
		return nil
	}
	s.soughtTie = true
	m.followNodes()
	consumer := safety.Link{Chain: uint32(m.chain), Block: m.header.Block()}
	nodes, settlement := m.Chains()[source].Watcher.Evidence(), m.Settlement.Settlement(state)
	proven := s.tie.Look(consumer, m.header.Time, consumed.BlockNumber, c, nodes, settlement, time.Now())
	if m.lacksProof = m.lacksProof || s.tie.Suspected(); !proven {
		return nil
	}
	refutation := m.refutation(consumed, api.ReasonNoSuchLog)
	m.grounds = grounds{consumed: consumed, rereadConsumer: true, source: source}
	refutation.Against, m.grounds.passedBy = s.tie.Blocks()
	m.restOn(refutation, new(state.Basis(source)))
	return refutation
}

// confirmPassed checks that timestamp against its block's hash.
func (m *matching) confirmPassed(ctx context.Context, g grounds) error {
	if g.passedBy == (api.Block{}) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	q := blockQuestion(g.source, g.passedBy)
	timestamp, err := m.provenTime(ctx, g.source, g.passedBy)
	if err != nil {
		return fmt.Errorf("%w of the header of %s: %w", errNoSecondReading, m.nameOf(q), err)
	}
	if timestamp <= m.header.Time {
		m.alarm(q, "its timestamp was misread")
		return errMisread
	}
	return nil
}
