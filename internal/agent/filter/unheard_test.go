package filter

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/optest"
)

func TestAPollThatBelayDoesNotAnswerEmptiesThePool(t *testing.T) {
	r := newRig(t)
	r.admit()
	r.filter.failsafe.maxPollWait = 50 * time.Millisecond
	if r.belay.Intercept(optest.Down); !r.raised() {
		t.Error("the failsafe is off, though a halt may have begun")
	}
}
