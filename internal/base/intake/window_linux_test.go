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
		l.noteDistance(path{host: p.host}) // On a busy machine, the connection's own may be long.
		reply := l.Begin().On(t.Context(), conn)
		during(time.Second, share(wide/100, []*Reply{reply}))
		if got := window(); got != leastPackets*p.packetBytes {
			t.Errorf("on a narrow link it is %d bytes", got)
		}
		if reply.End(); window() != unbounded {
			t.Errorf("once the reply has ended, it is %d bytes", window())
		}
	})
}
