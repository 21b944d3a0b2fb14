package cluster

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPeerWhoseReplyIsLateIsAliveWhileItsBytesArrive(t *testing.T) {
	for _, c := range []struct{ arriveFor, aliveFor time.Duration }{
		{0, aliveWithin}, {time.Second, time.Second}, {time.Hour, lateReplyWithin},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, began := newHealth("a"), time.Now()
			p.ArrivedWithin = func(string, time.Duration) bool { return time.Since(began) < c.arriveFor }
			for p.hear(map[string]beat{"b": working}); len(p.Peers()) > 0; p.survey() {
				time.Sleep(beatPace)
				p.link("b").listen()
			}
			if alive := time.Since(began); alive != c.aliveFor {
				t.Errorf("with bytes for %v, it was alive for %v", c.arriveFor, alive)
			}
		})
	}
}
