package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/loopback"
)

// loseState leaves the node's disk as a kill does once its blocks are written, and none of its state. After a real
// kill, chance would decide how many of the blocks are.
func (g *geth) loseState() {
	must(g.t, g.process.Signal(syscall.SIGTERM))
	sure(g.process.Wait())
	folder := g.command[slices.Index(g.command, "--datadir")+1]
	must(g.t, os.Remove(filepath.Join(folder, "geth", "triedb", "merkle.journal")))
	g.start()
}

// crashedUnsaved returns a node that has crashed on block 2 and been moved back there, and another that is on block 3.
// No agent runs, so any fault is the node's own.
func crashedUnsaved(t *testing.T) (crashed, twin *geth) {
	crashed, twin = startGeth(t, 901, loopback.Host(t), "eth"), startGeth(t, 901, loopback.Host(t), "eth")
	crashed.seal(1)
	second := crashed.seal(2)
	twin.catchUp(crashed)
	twin.seal(3)
	crashed.loseState()
	crashed.rewind(second.Block)
	return crashed, twin
}

func TestANodeThatCrashesBeforeItHasSavedAnyStateGoesOn(t *testing.T) {
	if known.Bug(t, "unsaved-geth", `did not take block 3: .*SYNCING`) {
		return
	}
	crashed, twin := crashedUnsaved(t)
	crashed.catchUp(twin)
}

func TestANodeThatCrashedUnsavedGoesOnOnceItIsRestartedOnItsOldHead(t *testing.T) {
	t.Parallel()
	crashed, twin := crashedUnsaved(t)
	crashed.saveState()
	crashed.catchUp(twin)
}
