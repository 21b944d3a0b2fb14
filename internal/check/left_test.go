package check

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/verdict"
)

// lastAsked is a chain whose only node was asked at some time, and showed no block.
type lastAsked time.Time

func (at lastAsked) Nodes(int) *verdict.Nodes {
	return &verdict.Nodes{Agree: 1, Readings: []*verdict.Reading{{Reply: verdict.Reply{Asked: time.Time(at)}}}}
}

func TestAChainHasLeftABlockOnlyByARequestFromAfterTheQuestion(t *testing.T) {
	arrived, b := time.Now(), api.Block{Number: 1}
	stale := Evidence{Arrived: arrived, Readings: lastAsked(arrived.Add(-time.Millisecond))}
	if stale.HasLeft(0, b) || !slices.Contains(stale.Wanted, 0) {
		t.Error("an earlier reading counts, or no later one is asked for")
	}
	fresh := Evidence{Arrived: arrived, Readings: lastAsked(arrived.Add(time.Millisecond))}
	if !fresh.HasLeft(0, b) || len(fresh.Wanted) > 0 {
		t.Error("a later reading is not enough")
	}
}
