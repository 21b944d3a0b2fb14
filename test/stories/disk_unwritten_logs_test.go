package stories

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// The disk takes none of A's logs. A dies, and the validator restarts. Finality waits until A is abandoned.
func TestDisk_LogsThatNobodyHasCostNoLevelAndInvalidateNoBlock(t *testing.T) {
	n, v := alone(t)
	v.shows("cross-unsafe", n.C.Add(hello))
	v.stop()
	folders, _ := filepath.Glob(filepath.Join(v.config.DataDir, "index", "format-*"))
	ofA := filepath.Join(folders[0], n.A.ID.String())
	must(t, os.RemoveAll(ofA))
	must(t, os.WriteFile(ofA, nil, 0o600)) // No folder can be made in its place.
	v.start()
	source := n.A.Add(hello)
	consumer := n.B.Add(consume(source.Message(0)))
	n.S.Finalize(n.S.Add(post(source), post(consumer)))
	v.shows("cross-safe", source, consumer)
	v.logs("log index cannot write")

	v.stop()
	refusesAll(v.endpoints[n.A])
	v.start().shows("cross-safe", source, consumer)
	v.withholds(source.Message(0))
	succeeds(t, "the abandon", func() error { return v.abandon(n.A) })
	v.reachesIn(10*time.Second, "finalized", source, consumer)
	v.withholds(source.Message(0))
	late := n.B.Add(consume(source.Message(0)))
	v.waitsForAVoid(late)
}
