package e2e

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/optest"
)

func TestWithNoConductorsOnlyTheRecordMovesTheSequencer(t *testing.T) {
	t.Parallel()
	r := newFaultyRebuild(t, false)
	first, second := r.hosts[0], r.hosts[1]
	resetting := stepNamed("resetting")

	t.Log("the first op-node is down in mid-rebuild, and an operator starts the second directly")
	r.rebuildWith(resetting, func() func() {
		time.AfterFunc(outage/2, func() { second.rollup.SetActive(true) })
		return r.failRollup(first, syscall.SIGKILL)
	})
	if !first.rollup.Active() {
		t.Fatal("the sequencer has moved")
	}

	t.Log("the same, but the operator changes the record")
	invalid := r.rebuildWith(resetting, func() func() {
		back := r.failRollup(first, syscall.SIGKILL)
		return func() {
			var record api.RebuildRecord
			r.until(func() (err error) { record, err = r.belay.RebuildRecord(t.Context(), r.two.id); return err })
			other := record.Agents[1-slices.Index(record.Agents, record.Sequencer)]
			r.command(0, "The sequencer to run: "+other, "rebuild", "start", 902, other)
			r.command(0, "is closed", "rebuild", 902)
			back()
		}
	})
	if !second.rollup.Active() {
		t.Fatal("the sequencer has not moved")
	}

	t.Log("its agent restarts, and the old branch comes back over the sound blocks")
	r.failAgent(second, syscall.SIGKILL)()
	r.awaitRest()
	r.dropBatches()
	must(t, optest.Dial(t, second.rollup.URL).Call(nil, "admin_stopSequencer"))
	r.until(func() error {
		report, err := r.belay.BlockByHash(t.Context(), r.two.id, second.blockAt("latest").Hash)
		return errors.Join(err, shows(string(report.Standing), string(api.Live)))
	})
	r.until(func() error { return second.rollup.MoveTo(invalid) })
	second.rollup.SetActive(true)
	r.awaitRest()
	r.wantNoSoundBlockUndone()
}
