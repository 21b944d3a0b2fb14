//go:build crashpoints

package stories

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// risesUnharmed waits for a sound block to become cross-unsafe.
func (v *node) risesUnharmed(b *block) {
	v.t.Helper()
	waitFor(v.t, "a decision", func() bool {
		v.outlasts(lookPace, b)
		return v.standing(b) == "cross-unsafe"
	})
}

func TestDigest_TimestampThatIsWrongInAnAnchorIsPutRight(t *testing.T) {
	t.Parallel()
	for name, bit := range map[string]uint64{"too low": 1, "far too high": 1 << 40} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			anchor := n.A.Move(n.A.Head().ChildAt(genesisTime+1, hello))
			v := n.configure("validator-0")
			v.follows(n.A).Anchor.Timestamp ^= bit
			v.start().risesUnharmed(n.B.Add(consume(anchor.Message(0))))
			v.shows("cross-unsafe", n.A.Add(hello))
			v.stop()
			v.start().says(anchor.Message(0), "valid finalized")
		})
	}
}

// A's node serves A1, but never shows it as its head. So a digest is the first record with its timestamp.
func TestDigest_TimestampThatIsMisreadInABlockKnownOnlyFromItsBatchInvalidatesNothing(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0").start(flipAt("timestamp"))
	countSeconds(v)
	source := n.A.Head().Child(hello)
	n.S.Add(post(source))
	v.shows("cross-safe", source)
	n.B.Add()
	v.risesUnharmed(n.B.Add(consume(source.Message(0))))
}

// A1 and A2 share a timestamp, and are below the anchor. The index reaches only A2, and has too early a time for it.
// The node serves A2's receipts only once, or a second hashing would keep that time out of the index.
func TestDigest_TimestampThatIsMisreadInTheOldestIndexedBlockInvalidatesNothing(t *testing.T) {
	n := newNetwork(t)
	source := n.A.Head().ChildAt(genesisTime+1, hello)
	oldest := source.ChildAt(source.Time, hello)
	n.A.Move(oldest.Child(hello))
	v := n.configure("validator-0")
	var served atomic.Bool
	v.endpoints[n.A].Tamper(chaintest.Receipts, func(reply string) string {
		if strings.Contains(reply, source.Hash.Hex()) || (strings.Contains(reply, oldest.Hash.Hex()) && served.Swap(true)) {
			return ""
		}
		return reply
	})
	v.start(flipAt("indexed-timestamp")).neverSays(2*time.Second, "invalid", source.Message(0), api.LocalUnsafe)
	consumer := n.B.Add(consume(source.Message(0)))
	v.raisesAlarmAbout(consumer)
	v.outlasts(time.Second, consumer)
	v.endpoints[n.A].Heal()
	v.risesUnharmed(consumer)
}

// The message names a block below the anchor, with a later timestamp than the anchor's. A's node has neither block.
func TestDigest_TimestampOfAnAnchorRefutesInTimeThoughNoNodeServesItsHeader(t *testing.T) {
	if known.Bug(t, "C-old-header", `10 s after its publication, B1 is not invalid`) {
		return
	}
	n := newNetwork(t)
	past := grow(n.A, 2)
	v := n.configure("validator-0")
	head := grow(n.A, 2)[1]
	v.endpoints[n.A].Tamper(chaintest.Everything, func(reply string) string {
		if strings.Contains(reply, past[0].Hash.Hex()) {
			return notFound(reply)
		}
		return reply
	})
	v.start().shows("cross-unsafe", head)
	wrong := past[0].Message(0)
	wrong.Identifier.Timestamp = head.Time
	v.invalidatesNewBlock(n.B.Move(n.B.Head().ChildAt(head.Time, consume(wrong))))
}
