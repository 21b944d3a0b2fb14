package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// B leaves the posted B1, so its rival's log is not canonical. It becomes so once B1's source rolls back.
func TestBatch_ARivalsLogIsInvalidOnlyWhileThePostedBlockIsSound(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	n.S.Add(post(b1))
	v.shows("cross-unsafe", b1)
	waitFor(t, "the batch to be read", func() bool { return v.status().Chains[1].Posted.Hash == b1.End().Hash })
	rival := n.B.Move(b1.Parent.ChildAt(b1.Time, emit("rival")))
	v.says(rival.Message(0), "invalid no-such-log")

	n.ticks(replace(a1).Chain)
	n.ticks(n.B)
	n.ticks(n.S)
	for end := time.Now().Add(cascadeTime); time.Now().Before(end); time.Sleep(lookPace) {
		if got := v.ask(checkOf(rival.Message(0), api.LocalUnsafe)); strings.HasPrefix(got, "invalid") {
			t.Fatalf("the log is %s, though the posted block has lost its source", got)
		}
	}
	v.shows("invalid", b1)
	v.says(rival.Message(0), "valid cross-unsafe")
}
