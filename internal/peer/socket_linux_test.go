package peer

import (
	"net"
	"testing"
	"time"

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
