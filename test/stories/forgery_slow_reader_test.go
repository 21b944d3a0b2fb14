package stories

import (
	"testing"
	"time"
)

// besideASlowReader begins a story with a sole voter, and a reader that is alive, but takes a minute to read a block for
// it. It returns a block of A that has been published since.
func besideASlowReader(t *testing.T) (n *network, voter *node, source *block) {
	n = newNetwork(t)
	all, between := n.foundLinked(1, 1)
	voter = all[0]
	n.startWithPair(all...)
	between[[2]*node{all[1], voter}].repliesLate.Store(true)
	between[[2]*node{voter, all[1]}].repliesLate.Store(true)
	source = n.A.Add(hello)
	voter.shows("cross-unsafe", source)
	return n, voter, source
}

func TestForgery_ASlowReaderDoesNotHoldUpASoleVotersNotice(t *testing.T) {
	n, voter, source := besideASlowReader(t)
	began := time.Now()
	voter.shows("invalid", n.B.Add(consume(forged(source.Message(0)))))
	if took := time.Since(began); took > 10*time.Second {
		t.Errorf("the forgery stood for %v", took)
	}
}

func TestForgery_ASlowReaderDoesNotHoldUpASoleVotersAnswer(t *testing.T) {
	_, voter, source := besideASlowReader(t)
	if took := voter.takes(forged(source.Message(0)), "invalid no-such-log"); took > 10*time.Second {
		t.Errorf("the forgery got retry for %v", took)
	}
}
