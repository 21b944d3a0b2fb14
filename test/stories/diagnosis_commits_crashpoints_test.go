//go:build crashpoints

package stories

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/crashpoint"
)

// Settlement is healthy, but the voter's disk has stalled. So its new block cannot be recorded, and A1 cannot fall.
func TestDiagnosis_ARollbackThatWaitsForAStalledDiskDoesNotBlameSettlement(t *testing.T) {
	n, stall := newNetwork(t), filepath.Join(t.TempDir(), "stall")
	v := n.configure("validator-0").start(crashpoint.StallVariable + "=" + stall)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	must(t, os.WriteFile(stall, nil, 0o600))
	n.S.Add()
	replace(a1)
	slowCommits := func(t api.Trouble) bool { return t.Kind == api.TroubleSlowCommits }
	waitFor(t, "commits to have been slow for as long as a wait for settlement takes to be named", func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool {
			return slowCommits(t) && time.Since(t.Since) > 3*time.Second
		})
	})
	waitFor(t, "the validator to be unready", func() bool {
		node, err := v.client.Node(t.Context())
		return err == nil && !node.Ready && strings.Contains(node.Problem, "has committed nothing")
	})
	v.accusesNoNode()
	if v.namesAWaitForSettlement() {
		t.Error("the status blames settlement")
	}

	must(t, os.Remove(stall))
	v.told("rollback A1: A0 B0")
	waitFor(t, "the trouble to end", func() bool { return !slices.ContainsFunc(v.status().Diagnosis, slowCommits) })
}
