package obey

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/meridian-network/belay/test/optest"
)

func TestARebuildOutlastsAnElectionOfTheConductors(t *testing.T) {
	p := newPair(t, asStandby)
	p.heldUpBy("to pass settlement's block")
	p.elect()
	p.restart()
	p.bothPass()
	p.wantSequencing(false, true)
	p.wantSecondToFinish(p.replacement())
}

func TestARebuildOutlastsAnElectionAfterTheSequencersStart(t *testing.T) {
	p := newPair(t, asStandby)
	p.heldUpBy("the conductors stay paused")
	p.wantAnElectionOutlasted()
}

func TestARebuildThatBeginsWithNoLeaderOutlastsTheElection(t *testing.T) {
	p := newPair(t, asStandby)
	p.rollup.SetLeader(false)
	p.heldUpBy("to pass settlement's block")
	p.wantAnElectionOutlasted()
}

func (p *pair) wantAnElectionOutlasted() {
	p.elect()
	p.bothPass()
	p.wantSequencing(false, true)
	p.wantSecondToFinish(p.replacement())
}

func TestANewLeaderWaitsForTheLastOnesBlocks(t *testing.T) {
	p := newPair(t, asStandby)
	p.heldUpBy("the conductors stay paused")
	sound := p.seal()
	p.belayHas(sound)
	p.elect()
	if p.bothPass(); p.second.Active() {
		t.Fatal("the new leader would undo a sound block")
	}
	must(t, p.second.CatchUp())
	p.wantSecondToFinish(sound.Block())
}

// Its agent is held up between its look at Belay and its start, and the first sequencer seals meanwhile.
func TestANewLeaderLooksAgainBeforeItSeals(t *testing.T) {
	p := newPair(t, asStandby)
	p.heldUpBy("the conductors stay paused")
	p.rollup.Replicas = nil
	during(p.second.Server, "admin_startSequencer", func() { p.belayHas(p.seal()); p.elect() })
	for range 12 {
		if _ = p.itsAgent.pass(t.Context()); p.itsAgent.maySeal() == nil {
			t.Fatal("the new leader would undo a sound block")
		}
	}
	if !p.second.Leads() {
		t.Error("it never tried to start")
	}
}

func TestAPauseThatComesLateIsUndone(t *testing.T) {
	p := newPair(t, asStandby)
	during(p.conductors[0].Server, "conductor_pause", func() { panic(http.ErrAbortHandler) })
	_ = p.itsAgent.pass(t.Context())
	p.settle()
	must(t, optest.Dial(t, p.conductors[0].URL).Call(nil, "conductor_pause")) // The standby's call arrives.
	p.itsPasses()
	p.wantRunningOn(p.replacement())
}

func TestAConductorThatMissedThePauseHoldsUpNoStart(t *testing.T) {
	late := optest.Serve(t, func(optest.Call) (any, error) { return false, nil })
	late.Intercept(optest.Down)
	r := newRig(t, func(r *rig) { r.config.Obey.Conductors = append(r.config.Obey.Conductors, late.URL) })
	r.heldUpBy("waiting for the rollup node to reset")
	late.Intercept(nil)
	r.conductors[1].Intercept(optest.Down)
	if r.passes(); !r.rollup.Active() {
		t.Error("nobody sequences")
	}
}

func TestConductorsBehindOneProxyAreToldApart(t *testing.T) {
	r := newRig(t, func(r *rig) {
		paths := http.NewServeMux()
		proxy := httptest.NewServer(paths)
		t.Cleanup(proxy.Close)
		for i, conductor := range r.conductors {
			path := fmt.Sprint("/", i)
			target, err := url.Parse(conductor.URL)
			must(t, err)
			paths.Handle(path, http.StripPrefix(path, httputil.NewSingleHostReverseProxy(target)))
			r.config.Obey.Conductors[i] = proxy.URL + path
		}
	})
	must(t, optest.Dial(t, r.conductors[1].URL).Call(nil, "conductor_pause"))
	r.settle()
	first, _ := r.conductors[0].Look()
	if second, _ := r.conductors[1].Look(); first || !second {
		t.Errorf("the agent's pause lasts: %t; the operator's: %t", first, second)
	}
}

// op-batcher replies to a stop only once its transactions have ended.
func TestTheConductorsArePausedWhileTheBatcherIsSlowToStop(t *testing.T) {
	r := newRig(t)
	var paused bool
	during(r.batcher.Server, "admin_stopBatcher", func() { paused, _ = r.conductors[0].Look() })
	if r.settle(); !paused {
		t.Error("they were at work, though the sequencer could not seal")
	}
}
