package client

import (
	"testing"
	"time"
)

func TestSlowValidatorsAreSentFewRepeats(t *testing.T) {
	r := router{validators: []*validator{{}, {}, {}}}
	const requests = 10_000
	repeats := 0
	for n := range requests {
		order, atOnce := r.route(time.Now().Add(time.Duration(n) * time.Second))
		repeats += atOnce - 1
		for _, v := range order[1:] {
			if r.rate(v, false); r.payForHedge() {
				repeats++
			}
		}
	}
	if repeats < requests/20 || repeats > requests/8 {
		t.Errorf("%d requests were repeated %d times", requests, repeats)
	}
}
