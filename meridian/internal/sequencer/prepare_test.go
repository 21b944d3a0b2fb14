package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

func TestTheBlocksThatCascadesRebuildArePreparedFirst(t *testing.T) {
	w := must(workload.Parse([]byte(`
duration: 10s
events:
  - {at: 7s, do: rollback, chain: 1, depth: 2}
  - {at: 9s, do: rollback, chain: 2, depth: 2}`)))
	s := &sequencer{plan: traffic.NewPlan(w, time.Unix(1000, 0))}
	s.pace = s.plan.Chains[0]
	want := []attempt{{3, 1}, {4, 1}, {4, 2}, {5, 1}, {2, 0}, {3, 0}, {4, 0}, {5, 0}, {6, 0}, {7, 0}}
	if got := s.likelyAttempts(); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
