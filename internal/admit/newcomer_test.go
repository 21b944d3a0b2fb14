package admit

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/meridian-network/belay/test/known"
)

// idleListener accepts nothing. It also returns the class of keys.
func idleListener(t *testing.T) (*Listener, *Class) {
	class := NewClass("all", Size{Cores: 1}, prometheus.NewRegistry())
	return Listen(t.Context(), nil, Policy{Accepting: class, Strangers: class, Regulars: class, Probes: class, Room: 8}), class
}

func TestAKeyThatIsShownFromManyAddressesPushesOutNoOther(t *testing.T) {
	l, keys := idleListener(t)
	home, sequencer, roaming := netip.MustParseAddr("10.0.0.1"), keys.Open(), keys.Open()
	l.noteKey(l.originOf(home), sequencer)
	address := home
	for range 10_000 {
		address = address.Next()
		l.noteKey(l.originOf(address), roaming)
	}
	if l.newcomerAt(home) != sequencer.regular || l.newcomerAt(address) != roaming.regular || len(l.regulars) > 4097 {
		t.Errorf("of %d addresses that are kept, the sequencer's is one: %v", len(l.regulars), l.newcomerAt(home) == sequencer.regular)
	}
}

// A key is read only once its connection has been set up, so until then the two cannot be told apart. The clock stands still here.
func TestAFloodOfConnectionsFromItsAddressKeepsNoSequencerOut(t *testing.T) {
	if known.Bug(t, "D12-connections", `the sequencer's connection is reset`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		l, keys := idleListener(t)
		shared := netip.MustParseAddr("10.0.0.1")
		l.noteKey(l.originOf(shared), keys.Open())
		for range 9000 {
			l.hasTimeFor(shared, &l.ports[0])
		}
		if !l.hasTimeFor(shared, &l.ports[0]) {
			t.Error("the sequencer's connection is reset")
		}
	})
}

// The clock stands still here.
func TestAFloodOfConnectionsKeepsNobodyOutOfTheOtherPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, keys := idleListener(t)
		regular, stranger := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")
		l.noteKey(l.originOf(regular), keys.Open())
		for _, shared := range []netip.Addr{regular, stranger} {
			for l.hasTimeFor(shared, &l.ports[0]) {
			}
			var flood, sequencer Turn
			flood.Take(t.Context(), l.newcomerAt(shared).at[0].account) // It keeps the only slot that its account may have.
			for k := range spareBurst / 4 {
				if !l.hasTimeFor(shared, &l.ports[1]) {
					t.Fatalf("connection %d from %s is reset", k, shared)
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if !sequencer.Take(ctx, l.newcomerAt(shared).at[1].account) {
				t.Errorf("a handshake from %s gets no turn", shared)
			}
			cancel()
			flood.End()
			sequencer.End()
		}
	})
}
