package obey

import (
	"os"
	"path/filepath"
	"testing"
)

// That release's agent was killed as it replaced block 2. The file is never regenerated.
func TestAReleasesPlanOpensWhole(t *testing.T) {
	dir := t.TempDir()
	must(t, os.CopyFS(filepath.Join(dir, "obey"), os.DirFS("testdata/659892ff")))
	file, p, err := openPlan(dir)
	must(t, err)
	defer file.close()
	stoppedAll := len(p.Conductors) == 2 && p.Sequencer && p.Batcher
	if !stoppedAll || p.Order.FirstReplaced.Number != 2 || p.Recipe == nil || p.OldHead != 5 {
		t.Errorf("got %+v", p)
	}
}
