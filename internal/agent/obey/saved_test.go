package obey

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/optest"
)

// Each release's agent was killed as it replaced block 2. The files are never regenerated.
func TestAReleasesPlanOpensWhole(t *testing.T) {
	for release, oldHead := range map[string]uint64{"659892ff": 5, "12f1ce31": 4} {
		dir := t.TempDir()
		must(t, os.CopyFS(filepath.Join(dir, "obey"), os.DirFS("testdata/"+release)))
		file, p, err := openPlan(dir)
		must(t, err)
		file.close()
		old := p.Inherited
		stoppedAll := len(old.Conductors) == 2 && old.Sequencer && old.Batcher
		if !stoppedAll || old.Owed != p.Order || p.Withheld != 2 || p.Recipe == nil || old.OldHead != oldHead {
			t.Errorf("%s: got %+v and %+v", release, p, old)
		}
	}
}

// inherits stops the programs as an earlier release did, and restarts the agent on that release's plan.
func (r *rig) inherits(members map[string]any) {
	for _, c := range r.conductors {
		must(r.t, optest.Dial(r.t, c.URL).Call(nil, "conductor_pause"))
	}
	r.rollup.SetActive(false)
	must(r.t, optest.Dial(r.t, r.batcher.URL).Call(nil, "admin_stopBatcher"))
	members["format"], members["sequencer"], members["batcher"] = 1, true, true
	members["conductors"] = []string{r.obeyer.conductors[0].Name(), r.obeyer.conductors[1].Name()}
	text, err := json.Marshal(members)
	must(r.t, err)
	must(r.t, os.WriteFile(r.obeyer.file.path, text, 0o600))
	r.restart()
}

func TestARebuildThatAnEarlierReleaseBeganIsFinished(t *testing.T) {
	t.Run("12f1ce31", func(t *testing.T) {
		r := newRig(t)
		r.inherits(map[string]any{"owed": order{FirstReplaced: r.invalid.Block(), RebuildOn: r.sound.Block()}})
		r.settle()
		r.wantRunningOn(r.replacement())
	})
	t.Run("659892ff, which saved no order yet", func(t *testing.T) {
		r := newRig(t)
		r.inherits(map[string]any{})
		r.settle()
		r.wantRunningOn(r.replacement())
	})
	t.Run("659892ff, and nothing is owed now", func(t *testing.T) {
		r := newRig(t)
		r.belay.With(func(s *agenttest.Script) { s.Gate.Rebuild, s.Blocks[r.invalid.Hash.Hex()] = nil, api.BlockReport{} })
		r.inherits(map[string]any{})
		r.settle()
		r.wantRunningOn(r.oldHead.Block())
	})
}
