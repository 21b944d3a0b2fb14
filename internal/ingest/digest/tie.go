package digest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

var errOnRival = errors.New("a posted block of its source waits for it, and a rival of that block has the log")

// rivalLog says that a block which is not agreed has the log of the consumer's message with an index.
type rivalLog struct {
	rival   api.Block
	message uint32
}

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
	left, rival := s.tie.Blocks()
	if m.isOnRival(rival, consumed) {
		s.soughtTie = false // Another message may be forged.
		return nil
	}
	refutation := m.refutation(consumed, api.ReasonNoSuchLog)
	refutation.Against, m.grounds = left, grounds{consumed: consumed, rereadConsumer: true, source: source, rival: rival}
	m.restOn(refutation, new(state.Basis(source)))
	return refutation
}

// confirmPassed checks a rival's timestamp against its block's hash.
func (m *matching) confirmPassed(ctx context.Context, g grounds) error {
	if g.rival.PassedBy == (api.Block{}) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	q := blockQuestion(g.source, g.rival.PassedBy)
	timestamp, err := m.provenTime(ctx, g.source, g.rival.PassedBy)
	if err != nil {
		return fmt.Errorf("%w of the header of %s: %w", errNoSecondReading, m.nameOf(q), err)
	}
	if timestamp <= m.header.Time {
		m.alarm(q, "its timestamp was misread")
		return errMisread
	}
	return nil
}

// rivalFor is [verdict.Suspicion.RivalFor], but for a rival that is known to have the log.
func (m *matching) rivalFor(state *safety.State, source int, consumed ethrpc.Consumed, absent verdict.Finding) verdict.Rival {
	c := state.Chain(source)
	if c.Firm() <= c.Height(api.CrossUnsafe) || source == m.chain || source >= len(m.Chains()) {
		return verdict.Rival{}
	}
	m.followNodes()
	absent.Consumer = &safety.Link{Chain: uint32(m.chain), Block: m.header.Block()}
	nodes, settlement := m.Chains()[source].Watcher.Evidence(), m.Settlement.Settlement(state)
	rival := m.suspicion.RivalFor(absent, m.header.Time, consumed.BlockNumber, c, nodes, settlement, time.Now())
	if m.isOnRival(rival, consumed) {
		return verdict.Rival{}
	}
	return rival
}

func (m *matching) isOnRival(rival verdict.Rival, consumed ethrpc.Consumed) bool {
	return slices.ContainsFunc(rival.ToRead(), func(b api.Block) bool {
		_, found := m.onRival.Load(rivalLog{b, consumed.LogIndex})
		return found
	})
}

// confirmRivals checks that each rival at the height that is named lacks the log.
func (m *matching) confirmRivals(ctx context.Context, g grounds) error {
	for _, rival := range g.rival.ToRead() {
		if err := m.confirmRival(ctx, g, rival); err != nil {
			return err
		}
	}
	return nil
}

// confirmRival reads one twice, as no index has it.
func (m *matching) confirmRival(ctx context.Context, g grounds, rival api.Block) error {
	q := question{Chain: uint32(g.source), Block: rival, Log: g.consumed.Claim.LogIndex}
	for range 2 {
		readings, err := m.rereadPatiently(ctx, q)
		if slices.ContainsFunc(readings, func(r reading) bool { return r.has(g.consumed.Claim) }) {
			m.onRival.Store(rivalLog{q.Block, g.consumed.LogIndex}, true)
			return errOnRival
		} else if err != nil {
			return err
		}
	}
	return nil
}
