package digest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/time/rate"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/message"
)

// A chain chooses how often it forges, and its source's provider may count every call. So a source's second readings are kept
// for a while, and rationed by consumer. A block that waits for the ration does not rise, and still falls with its sources.
const (
	readingsKept, readingsKeptFor = 1024, 10 * time.Second
	// readingsPerSecond lets all of a chain's near blocks be refuted in about half of a cascade's time.
	readingsPerSecond = 3
)

// sourceReadings spares the nodes of the chains whose logs are forged.
type sourceReadings struct {
	kept *lru.Cache[question, keptReadings]
	// rations has a [rate.Limiter] by lane.
	rations sync.Map
}

type keptReadings struct {
	readings []reading
	at       time.Time
}

func newSourceReadings() *sourceReadings {
	return &sourceReadings{kept: lru.NewCache[question, keptReadings](readingsKept)}
}

// keep keeps a question's readings, if they agree.
func (s *sourceReadings) keep(q question, readings []reading) {
	if readings[0] == readings[len(readings)-1] {
		s.kept.Add(q, keptReadings{readings, time.Now()})
	}
}

// lacking returns recent readings that all lack a claim's log, or nil.
func (s *sourceReadings) lacking(q question, claim message.Claim) []reading {
	kept, _ := s.kept.Get(q)
	if time.Since(kept.at) > readingsKeptFor || slices.ContainsFunc(kept.readings, func(r reading) bool { return r.has(claim) }) {
		return nil
	}
	return kept.readings
}

// allow reserves nothing ahead. A block that is dropped while it waits must leave no debt to the next.
func (s *sourceReadings) allow(l turnKey) bool {
	ration, _ := s.rations.LoadOrStore(l, rate.NewLimiter(readingsPerSecond, nearBlocks))
	return ration.(*rate.Limiter).Allow()
}

// rereadSource returns the second readings of a block that seems to lack a claim's log.
func (m *matching) rereadSource(ctx context.Context, q question, claim message.Claim) ([]reading, error) {
	for {
		if readings := m.sourceReadings.lacking(q, claim); readings != nil {
			return readings, nil
		}
		// The chain's next block has a ration of its own, as all the others fall with it.
		next := m.header.Number <= m.Replica.Load().Chain(m.chain).Matched()+1
		if m.sourceReadings.allow(turnKey{m.chain, next, int(q.Chain)}) {
			break
		}
		if !sleep.For(ctx, pace) {
			return nil, ctx.Err()
		}
	}
	readings, err := m.rereadPatiently(ctx, q)
	if err == nil {
		m.sourceReadings.keep(q, readings)
	}
	return readings, err
}
