package stories

import (
	"os"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/s3test"
)

// hasNotLost fails unless a finalized log is valid within 10 s.
func (v *node) hasNotLost(m message.Message) {
	v.t.Helper()
	for began := time.Now(); ; time.Sleep(5 * lookPace) {
		if got := v.ask(checkOf(m, api.Finalized)); got == "valid finalized" {
			return
		} else if time.Since(began) > 10*time.Second {
			v.t.Fatalf("a finalized log is lost, and gets %s", got)
		}
	}
}

func TestArchive_LogsThatNoDiskTakesOutlastTheirChain(t *testing.T) {
	if known.Bug(t, "no-room-for-logs", `a finalized log is lost`) {
		return
	}
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.Archive = &s3test.Start(t).Archive
	v.start().shows("cross-unsafe", n.C.Add(hello))
	v.stop()
	v.hasNoRoomFor(n.A)
	v.start()
	source := n.finalize(1, hello)[0]
	v.says(source.Message(0), "valid finalized")
	v.stop()
	refusesAll(v.endpoints[n.A])
	v.start().shows("finalized", source)
	v.hasNotLost(source.Message(0))
}

func TestArchive_ObjectsAreBelievedAfterARestoreWithNeitherANoteNorTheLogsCopy(t *testing.T) {
	if known.Bug(t, "lost-digests", `a finalized log is lost`) {
		return
	}
	n, v, past, backup := archivedAfterABackup(t)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	must(t, os.RemoveAll(v.digestsFolder()))
	v.restoreAndRetireA(backup)
	v.hasNotLost(past[7].Message(0))
}
