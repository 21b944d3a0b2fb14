package intake

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestAConnectionsWindowIsClampedWhileTheLinkIsNarrow(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	window := func() (bytes int) {
		onSocket(tcpOf(conn), func(fd int) { bytes, _ = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP) })
		return bytes
	}
	synctest.Test(t, func(t *testing.T) {
		l := new(Link)
		p, _ := pathOf(tcpOf(conn))
		l.leastRoundTrip(path{host: p.host}) // On a busy machine, the connection's own may be long.
		during(time.Second, share(wide/100, []*Reply{l.Begin().On(t.Context(), conn)}))
		if got := window(); got != leastPackets*p.packetBytes {
			t.Errorf("on a narrow link it is %d bytes", got)
		}
		time.Sleep(2 * narrowFor)
		if l.Begin().On(t.Context(), conn); window() != unbounded {
			t.Errorf("long after, it is %d bytes", window())
		}
	})
}
