package admit

import (
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/meridian-network/belay/test/known"
)

// idleListener accepts nothing. It also returns the class of keys.
func idleListener(t *testing.T) (*Listener, *Class) {
	class := NewClass("all", Size{Cores: 1}, prometheus.NewRegistry())
	return Listen(t.Context(), nil, Policy{Strangers: class, Regulars: class, Probes: class, Room: 8}), class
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
			l.hasTimeFor(shared)
		}
		if !l.hasTimeFor(shared) {
			t.Error("the sequencer's connection is reset")
		}
	})
}

// The front door counts 64 kB for a connection. A client that sends a body without end, or reads no reply, fills both buffers.
func TestTheKernelHoldsNoMoreForAConnectionThanIsCounted(t *testing.T) {
	if known.Bug(t, "D12-bodies", `the kernel may hold \d+ bytes`) {
		return
	}
	l, accepted := newListener(t, func(*Listener) {})
	if err := dialFrom(t, l, "127.0.0.2"); err != nil {
		t.Fatal(err)
	}
	conn, held := <-accepted, 0
	defer conn.Close()
	_ = conn.raw.Control(func(fd uintptr) {
		for _, buffer := range []int{syscall.SO_RCVBUF, syscall.SO_SNDBUF} {
			bytes, _ := syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, buffer) //nolint:gosec // A descriptor is small.
			held += bytes
		}
	})
	if held > 64<<10 {
		t.Errorf("the kernel may hold %d bytes for a new connection", held)
	}
}
