package stories

import (
	"testing"

	"github.com/meridian-network/belay/test/known"
)

// There is no archive, and the only disk takes none of A's logs. The block may be finalized only if its logs will last.
func TestArchive_WithNoneNoFinalizedLogIsOnlyInMemory(t *testing.T) {
	if known.Bug(t, "no-room-anywhere", `a finalized log is lost`) {
		return
	}
	n, v := alone(t)
	v.shows("cross-unsafe", n.C.Add(hello))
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
