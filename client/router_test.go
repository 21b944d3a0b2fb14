package client

import (
	"testing"
	"time"
)

// A race ends after three doubts. A caller that repeats some questions in turn must still reach every validator with each.
func TestNoCycleOfQuestionsAlwaysMeetsTheSameValidators(t *testing.T) {
	r := &router{}
	for index := range 5 {
		r.validators = append(r.validators, &validator{index: index})
	}
	r.preferred = r.validators[0]
	for cycle := 1; cycle <= 8; cycle++ {
		asked := map[int]bool{}
		for k := range 100 * cycle {
			if order, _ := r.route(new(requestKind), time.Now()); k%cycle == 0 {
				asked[order[0].index], asked[order[1].index], asked[order[2].index] = true, true, true
			}
		}
		if len(asked) < len(r.validators) {
			t.Errorf("one of %d questions is put only to %v", cycle, asked)
		}
	}
}
