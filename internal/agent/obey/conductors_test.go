package obey

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/optest"
)

// electedInMidRebuild returns a pair whose conductors have elected the second node's, while they are paused.
func electedInMidRebuild(t *testing.T) *pair {
	p := newPair(t, asStandby)
	p.heldUpBy("to pass settlement's block")
	p.rollup.SetLeader(false)
	p.second.SetLeader(true)
	p.restart()
	return p
}

func TestARebuildOutlastsAnElectionOfTheConductors(t *testing.T) {
	p := electedInMidRebuild(t)
	for range 12 {
		_, _ = p.obeyer.pass(t.Context()), p.itsAgent.pass(t.Context())
	}
	if p.second.Active() == p.rollup.Active() {
		t.Fatal("nobody sequences, or both do")
	}
	p.settle()
	p.wantRunningOn(p.replacement())
}

func TestTheLeadStaysWithASequencerThatAnOperatorHasStarted(t *testing.T) {
	p := electedInMidRebuild(t)
	p.heldUpBy("waiting for the rollup node to reset")
	p.second.SetActive(true)
	p.belay.Intercept(optest.Down)
	p.passes()
	p.belay.Intercept(nil)
	p.belay.With(func(s *agenttest.Script) { // No gossip has brought that block.
		s.Blocks["0x3"] = api.BlockReport{Standing: api.Live, ParentHash: p.replacement().Hash}
	})
	p.passes()
	if running, _ := p.batcher.State(); !running || p.rollup.Active() || !p.second.Leads() {
		t.Errorf("the batcher runs: %t; the old leader sequences: %t; the new one leads: %t",
			running, p.rollup.Active(), p.second.Leads())
	}
}

func TestTheStatusSaysHowToStartASequencerThatHasStoppedAgain(t *testing.T) {
	r := newRig(t)
	r.heldUpBy("the conductors stay paused")
	r.rollup.SetActive(false)
	r.heldUpBy("call admin_startSequencer")
	r.rollup.SetActive(true)
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestAConductorThatMissedThePauseIsNoSignOfAResume(t *testing.T) {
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
			paths.Handle(path, http.RedirectHandler(conductor.URL, http.StatusTemporaryRedirect))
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
