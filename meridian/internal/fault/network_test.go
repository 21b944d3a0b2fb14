package fault

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// isolate runs the test again in namespaces of its own, and reports whether this is that run.
func isolate(t *testing.T) bool {
	if IsIsolated() {
		return true
	}
	out, err := Isolated(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$").CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fatal(err)
	}
	return false
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func threeHosts(linkDelay time.Duration) (n *Network, a, b, c *Host) {
	n = must(NewNetwork(linkDelay, 0))
	return n, must(n.AddHost(0)), must(n.AddHost(0)), must(n.AddHost(0))
}

func wantOpen(t *testing.T, l Link, least time.Duration) {
	t.Helper()
	if took, arrived, err := Probe(l, 30*time.Second); !arrived || took < least {
		t.Fatalf("%s to %s: arrived %v after %v (%v), want it after at least %v", l.From.Addr, l.To.Addr, arrived, took, err, least)
	}
}

func wantCut(t *testing.T, l Link) {
	t.Helper()
	if _, arrived, err := Probe(l, 100*time.Millisecond); arrived || err != nil {
		t.Fatalf("%s to %s: arrived %v (%v), want silence", l.From.Addr, l.To.Addr, arrived, err)
	}
}

func TestOverlappingCutsHealOneByOne(t *testing.T) {
	if !isolate(t) {
		return
	}
	n, a, b, c := threeHosts(0)
	healOneWay := must(n.Cut([]Link{{a, b}}))
	wantCut(t, Link{a, b})
	wantOpen(t, Link{b, a}, 0)
	wantOpen(t, Link{a, c}, 0)

	healBoth := must(n.Cut([]Link{{a, b}, {b, a}}))
	must(0, healOneWay())
	wantCut(t, Link{a, b})
	wantCut(t, Link{b, a})

	must(0, healBoth())
	wantOpen(t, Link{a, b}, 0)
	wantOpen(t, Link{b, a}, 0)
}

func TestOnlyPacketsThatLeaveTheirRegionAreDelayed(t *testing.T) {
	if !isolate(t) {
		return
	}
	n := must(NewNetwork(0, time.Hour))
	a, beside, far := must(n.AddHost(1)), must(n.AddHost(1)), must(n.AddHost(2))
	wantOpen(t, Link{a, beside}, 0)
	wantCut(t, Link{a, far})
	wantCut(t, Link{far, a})
}

func TestDelaysAddUp(t *testing.T) {
	if !isolate(t) {
		return
	}
	n, a, b, c := threeHosts(20 * time.Millisecond)
	wantOpen(t, Link{a, b}, 20*time.Millisecond)
	heal := must(n.Slow(a, 50*time.Millisecond))
	must(n.Slow(b, 30*time.Millisecond))
	wantOpen(t, Link{c, a}, 70*time.Millisecond)
	wantOpen(t, Link{a, b}, 100*time.Millisecond)
	must(0, heal())
	wantOpen(t, Link{a, c}, 20*time.Millisecond)
}

func TestOnlyTheSlowedHostIsDelayed(t *testing.T) {
	if !isolate(t) {
		return
	}
	n, a, b, c := threeHosts(0)
	heal := must(n.Slow(a, time.Hour))
	wantCut(t, Link{a, b})
	wantOpen(t, Link{b, c}, 0)
	must(0, heal())
	wantOpen(t, Link{a, b}, 0)
}

func TestStreamsArriveWhole(t *testing.T) {
	if !isolate(t) {
		return
	}
	n, a, b, _ := threeHosts(0)
	data := make([]byte, 16<<20)
	rand.Read(data)
	for _, delay := range []time.Duration{0, time.Millisecond, 20 * time.Millisecond} {
		heal := func() error { return nil }
		if delay > 0 {
			heal = must(n.Slow(a, delay))
		}
		began := time.Now()
		if got := stream(Link{a, b}, data); sha256.Sum256(got) != sha256.Sum256(data) {
			t.Fatalf("at %v: got %d bytes that differ from the %d sent", delay, len(got), len(data))
		}
		t.Logf("at %v: %v", delay, time.Since(began))
		must(0, heal())
	}
}

func stream(l Link, data []byte) []byte {
	var listener net.Listener
	var out net.Conn
	must(0, l.To.do(func() (err error) { listener, err = net.Listen("tcp4", fmt.Sprint(l.To.Addr, ":0")); return }))
	defer listener.Close()
	must(0, l.From.do(func() (err error) { out, err = net.Dial("tcp4", listener.Addr().String()); return }))
	go func() {
		must(out.Write(data))
		out.Close()
	}()
	in := must(listener.Accept())
	defer in.Close()
	return must(io.ReadAll(in))
}

func TestPacketsAreLostOnDelayedLinks(t *testing.T) {
	if !isolate(t) {
		return
	}
	const delay = 20 * time.Millisecond
	n, a, b, c := threeHosts(delay)
	heal := must(n.Lose(1))
	wantCut(t, Link{a, b})
	if lost := must(heal()); lost == 0 {
		t.Error("no packet was counted as lost")
	}
	for _, l := range []Link{{a, b}, {b, c}, {c, a}} {
		wantOpen(t, l, delay)
	}
}
