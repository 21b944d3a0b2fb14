package digest

import (
	"errors"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

func TestARefutationThatRestsOnNodesIsStaleOnceTheyHaveChanged(t *testing.T) {
	w := newWorld(t, 1, 2)
	w.publish(0, 1)
	shared, since := new(watch.Shared), time.Now()
	m := &matching{Digester: &Digester{Options: Options{Settlement: &watch.Watcher{Shared: shared}}}}
	refutation := func() *safety.Refutation {
		shared.InForce.Store(w.state.NodesInForce())
		m.followNodes()
		r := &safety.Refutation{Block: blockOf(0, 1), Parent: blockOf(0, 0).Hash, Source: w.state.Chain(1).ID(), Reason: api.ReasonNoSuchLog}
		m.restOn(r, new(w.state.Basis(1)))
		return r
	}
	before := refutation()
	m.suspicion = verdict.Suspicion{About: blockOf(1, 1), Since: since}
	w.apply(&safety.Configure{Settings: safety.Settings{AbandonAfterMS: 1}})

	if _, err := w.state.Apply(before); !errors.Is(err, safety.ErrStale) {
		t.Errorf("by the earlier nodes it gives %v", err)
	}
	if _, err := w.state.Apply(refutation()); err != nil {
		t.Errorf("by the nodes in force it gives %v", err)
	}
	if m.suspicion.About == blockOf(1, 1) || !m.suspicion.Since.Equal(since) {
		t.Errorf("the suspicion is %+v, and should have begun again, with its time", m.suspicion)
	}
}
