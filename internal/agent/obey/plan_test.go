package obey

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/agentlink"
)

// failSaves has each save of the plan fail, until the returned function is called.
func (r *rig) failSaves() (mend func()) {
	folder := filepath.Dir(r.obeyer.file.path)
	must(r.t, os.Rename(folder, folder+"-away"))
	return func() { must(r.t, os.Rename(folder+"-away", folder)) }
}

func (r *rig) troubles() string {
	var status agentlink.Status
	r.obeyer.Report(&status)
	return fmt.Sprint(status.Troubles)
}

func TestADiskThatFailsStopsNoRebuild(t *testing.T) {
	proxy := new(proxied)
	r := newRig(t, func(r *rig) { r.holdback = proxy })
	mend := r.failSaves()
	r.heldUpBy("waiting for the rollup node to reset")
	if proxy.from == 0 || !strings.Contains(r.troubles(), "cannot be saved") {
		t.Errorf("blocks are withheld from %d, and the troubles are %s", proxy.from, r.troubles())
	}
	mend()
	if _ = r.obeyer.pass(t.Context()); strings.Contains(r.troubles(), "cannot be saved") {
		t.Errorf("the troubles are still %s", r.troubles())
	}
	r.restart()
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestADiskThatFailsStartsNothingTwice(t *testing.T) {
	r := newRig(t, func(r *rig) { r.conductors, r.config.Obey.Conductors = nil, nil })
	r.heldUpBy("waiting for the rollup node to reset")
	r.failSaves()
	r.passes()
	r.rollup.SetActive(false)
	if r.passes(); r.rollup.Active() {
		t.Error("the agent has started a sequencer that an operator had stopped")
	}
	r.rollup.SetActive(true)
	r.wantRunningOn(r.replacement())
}
