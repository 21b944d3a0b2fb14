package peer

import (
	"math"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// caller is a connection whose first message has come.
type caller struct {
	net.Conn
	from net.IP
}

func (c caller) Read(p []byte) (int, error)  { return len(p), nil }
func (c caller) Write(p []byte) (int, error) { return len(p), nil }
func (c caller) Close() error                { return nil }
func (c caller) RemoteAddr() net.Addr        { return &net.TCPAddr{IP: c.from} }

type callers struct {
	net.Listener
	next chan net.IP
}

func (c callers) Accept() (net.Conn, error) { return caller{from: <-c.next}, nil }

func TestStrangersHandshakesHaveAShareOfTheCoresAndDelayNoMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const strangers, takes = 1000, time.Millisecond
		port := callers{next: make(chan net.IP, 1)}
		r := newRooms(port)
		r.handshakes = newHandshakes()
		accept := func(from net.IP) *guest { port.next <- from; return must(r.Accept()).(*guest) }
		shakeHands := func(g *guest) (took time.Duration) {
			began := time.Now()
			must(g.Read(make([]byte, 1)))
			time.Sleep(takes)
			must(g.Write(nil))
			return time.Since(began)
		}
		voters := net.IPv4(10, 0, 0, 1)
		accept(voters).admit("voter")

		began := time.Now()
		var flood sync.WaitGroup
		for k := range strangers {
			g := accept(net.IPv4(192, 0, 2, byte(k%200)))
			flood.Go(func() { shakeHands(g) })
		}
		synctest.Wait()
		if took := shakeHands(accept(voters)); took > takes {
			t.Errorf("a member's handshake took %v", took)
		}
		if took := shakeHands(accept(net.IPv4(10, 0, 0, 2))); took > 50*takes {
			t.Errorf("one from a new address took %v", took)
		}
		flood.Wait()
		used := float64(strangers*takes) / float64(time.Since(began)+25*time.Millisecond) // They may have saved up a little.
		if allowed := cores * strangersShare; used > math.Ceil(100*allowed)/100 {
			t.Errorf("strangers used %.2f cores, and are allowed %.2f", used, allowed)
		}
	})
}
