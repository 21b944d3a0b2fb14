//go:build crashpoints

package stories

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/crashpoint"
)

// namesAFailingDisk reports whether a validator lists that trouble of a peer, or its own if the name is empty. It needs no quorum.
func (v *node) namesAFailingDisk(name string) bool {
	known, _ := v.client.LastKnown(v.t.Context())
	return slices.ContainsFunc(known.Status.Diagnosis, func(t api.Trouble) bool {
		return t.Kind == api.TroubleDiskFull && t.Name == name
	})
}

func TestDisk_AVoterWithAFrozenDiskIsNotReadyAndItsPeersSaySo(t *testing.T) {
	voters, stall := newNetwork(t).found(3), filepath.Join(t.TempDir(), "stall")
	frozen := voters[2]
	frozen.launch(crashpoint.StallVariable + "=" + stall)
	start(voters[:2]...)
	frozen.ready()
	must(t, os.WriteFile(stall, nil, 0o600))
	voters[0].halt("a write")
	waitFor(t, "the frozen disk to be named", func() bool {
		return frozen.namesAFailingDisk("") && voters[0].namesAFailingDisk(frozen.config.Name)
	})
	if about, err := frozen.client.Node(t.Context()); err != nil || about.Ready {
		t.Errorf("the voter is ready, or gives %v", err)
	}
	must(t, os.Remove(stall))
	frozen.ready()
	waitFor(t, "the trouble to end", func() bool { return !voters[0].namesAFailingDisk(frozen.config.Name) })
}

func TestDisk_FullDisksAreNamedThoughTheyHaveEndedTheQuorum(t *testing.T) {
	n, voters := threeVoters(t)
	defer n.keepProducing(n.A, time.Second)()
	healthy, full := voters[0], voters[1:]
	for _, v := range full {
		v.fillDisk()
		waitFor(t, "the full disk to be named", func() bool { return healthy.namesAFailingDisk(v.config.Name) })
	}
	for _, v := range full {
		waitFor(t, "a voter with no quorum to name its own disk", func() bool {
			_, err := v.client.Status(t.Context())
			return err != nil && v.namesAFailingDisk("")
		})
	}
}
