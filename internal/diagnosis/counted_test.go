package diagnosis

import (
	"fmt"
	"testing"
	"time"
)

func TestACountedFaultIsListedForAWhileAndAGaugeWhileItIsUp(t *testing.T) {
	var counters Counters
	now := time.Now()
	for k, step := range []struct {
		damaged, over float64
		want          string
	}{
		{0, 0, "[]"},
		{1, 9, "[index-failing index-over-budget]"},
		{1, 5, "[index-failing index-over-budget]"},
		{1, 5, "[index-over-budget]"},
		{2, 0, "[index-failing]"},
	} {
		now = now.Add(6 * time.Minute)
		totals := map[string]float64{
			"belay_index_damaged_total": step.damaged, "belay_index_over_budget_bytes": step.over,
		}
		var kinds []string
		for _, trouble := range counters.Observe(now, totals) {
			kinds = append(kinds, string(trouble.Kind))
		}
		if got := fmt.Sprint(kinds); got != step.want {
			t.Errorf("step %d lists %s, and not %s", k, got, step.want)
		}
	}
}
