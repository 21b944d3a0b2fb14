package stories

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/test/chaintest"
)

// Settlement finalizes at once, and its provider's finalized tag is always above its latest.
func TestSettlement_FinalityThatIsAheadOfTheHeadCounts(t *testing.T) {
	n, v := alone(t)
	e, a1 := v.endpoints[n.S], n.A.Add(hello)
	e.Lag(n.S.Add(post(a1)))
	v.shows("cross-safe", a1)
	ahead, err := rpc.Dial(n.S.Serve(t).URL)
	must(t, err)
	t.Cleanup(ahead.Close)
	e.Tamper(chaintest.Calls("finalized"), func(reply string) string {
		var tag json.RawMessage
		_ = ahead.Call(&tag, "eth_getBlockByNumber", "finalized", false) // It fails only as the story ends.
		envelope, _, _ := strings.Cut(reply, `"result"`)
		return envelope + `"result":` + string(tag) + "}"
	})
	v.meetsFault(n.S, 1)
	grow(n.S, 4)
	n.every(time.Second/2, func() {
		final := n.S.Add()
		n.S.Finalize(final)
		e.Lag(final.Parent.Parent.Parent.Parent.Parent)
	})
	inTime(t, "its batch is final", func() (string, bool) {
		got := v.standing(a1)
		return "A1 is " + got, got == "finalized"
	})
}
