package stories

import (
	"testing"

	"github.com/meridian-network/belay/api"
)

// The user's node is a block ahead of those that Belay reads.
func TestStream_ACursorJustAboveTheNodesWaitsForThem(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	v.pages(streamAfter(a1, api.CrossUnsafe))
	n.A.Pause()
	ahead := n.A.Head().Child(hello)
	sound, wrong := streamAfter(ahead, api.CrossUnsafe), streamAfter(ahead, api.CrossUnsafe)
	wrong.After.Hash = a1.Hash
	for _, request := range []api.BlocksRequest{sound, wrong} {
		if got := v.page(request); got != "retry" {
			t.Fatalf("a cursor above the head got %s", got)
		}
	}
	early := followBlocks(t, ahead, api.CrossUnsafe, v)
	early.gets(n.A.Move(ahead.Child(hello)))
	v.refusesCursor(wrong, api.CodeCursorTooOld, "cannot be placed")
}
