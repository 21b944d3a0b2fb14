package peer

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meridian-network/belay/test/eventually"
)

func TestBytesCountAsArrivedThoughNobodyReadsThem(t *testing.T) {
	const lately = 50 * time.Millisecond
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near, far := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())
	defer near.Close()
	defer far.Close()
	l := newLink(&stream{Conn: far}, "a")
	eventually.Holds(t, "the stream is silent", func() bool { return !l.receivedWithin(lately) })
	eventually.Holds(t, "a byte has just come", func() bool { return must(near.Write([]byte{0})) == 1 && l.receivedWithin(lately) })
}

func TestAQueueExcusesAGapBetweenBytesAndDistanceDoesNot(t *testing.T) {
	const lately, second = 50 * time.Millisecond, 1_000_000
	for name, c := range map[string]struct {
		info     unix.TCPInfo
		received bool
	}{
		"a gap as long as the queue": {unix.TCPInfo{Last_data_recv: 1000, Rtt: second + 100, Min_rtt: 100}, true},
		"a longer one":               {unix.TCPInfo{Last_data_recv: 1100, Rtt: second + 100, Min_rtt: 100}, false},
		"a gap on a long path":       {unix.TCPInfo{Last_data_recv: 100, Rtt: second, Min_rtt: second}, false},
		"a mean below the least":     {unix.TCPInfo{Last_data_recv: 100, Rtt: 100, Min_rtt: 200}, false},
	} {
		if showsBytesWithin(&c.info, lately) != c.received {
			t.Errorf("with %s, that bytes are arriving is %v", name, !c.received)
		}
	}
}
