package client

import (
	"testing"
	"time"
)

func TestSlowValidatorsAreSentFewRepeats(t *testing.T) {
	r := router{validators: []*validator{{}, {}, {}}}
	l := new(lane)
	const requests = 10_000
	repeats := 0
	for n := range requests {
		order, atOnce := r.route(l, time.Now().Add(time.Duration(n)*time.Second))
		repeats += atOnce - 1
		for _, v := range order[1:] {
			if r.rate(v, false); r.payForHedge(l) {
				repeats++
			}
		}
	}
	if repeats < requests/20 || repeats > requests/8 {
		t.Errorf("%d requests were repeated %d times", requests, repeats)
	}
}

func TestADeadValidatorDoesNotTakeAllTheProbes(t *testing.T) {
	good, dead, stumbled := new(validator), new(validator), new(validator)
	r := router{validators: []*validator{good, dead, stumbled}}
	l := &lane{hedgeDebt: maxHedgeDebt / 2}
	r.rate(dead, false)
	r.rate(stumbled, false)
	for n := range 3 * hedgePrice {
		if order, atOnce := r.route(l, time.Now().Add(time.Duration(n+1)*time.Second)); atOnce == 2 && order[1] == stumbled {
			return
		}
	}
	t.Error("the validator that stumbled got no second chance")
}
