package admit

import (
	"net"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/eventually"
)

// Each of one client's connections fills the kernel's buffers, by sending what is not read, or by reading nothing.
func TestTheKernelHoldsNoMoreForAClientThanIsCounted(t *testing.T) {
	const connections, share = 80, 1 << 20
	for name, isSent := range map[string]bool{"unread": true, "unsent": false} {
		t.Run(name, func(t *testing.T) {
			keys := NewClass("keys", Size{Cores: 1, Holds: map[Resource]int64{Buffers: 2 * share, Connections: 1000}}, nil)
			l, accepted := newListener(t, func(l *Listener) { l.policy.Public = keys })
			fill := func(account *Account) *Conn {
				client, err := net.Dial("tcp", l.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				conn := <-accepted
				t.Cleanup(func() { _, _ = client.Close(), conn.Close() })
				conn.assign(account)
				writer, much := client, make([]byte, 64<<10)
				if !isSent {
					writer, much = conn.Conn, make([]byte, 256<<10)
				}
				go writer.Write(much) //nolint:errcheck // It may be reset.
				eventually.Holds(t, "the kernel holds it", func() bool { return conn.bufferedBytes() > freeBufferBytes+16<<10 })
				return conn
			}
			greedy, all := keys.Open(), []*Conn{}
			for range connections {
				all = append(all, fill(greedy))
			}
			isOpen := func(c *Conn) bool { return !c.closed } // Only this goroutine sets that.
			l.countBuffers()
			for _, c := range all {
				if !isOpen(c) {
					t.Fatal("a connection was reset for what may have been a burst")
				}
			}
			modest, newcomer := fill(keys.Open()), fill(l.policy.Strangers.Open())
			for range 3 {
				l.countBuffers()
			}
			held, open := 0, 0
			for _, c := range all {
				if isOpen(c) {
					held, open = held+c.buffers.loan.size, open+1
					continue
				}
				eventually.Holds(t, "the socket is closed", func() bool { return c.SetDeadline(time.Time{}) != nil })
			}
			if held == 0 || held > share || open > share/(16<<10) {
				t.Errorf("%d of its connections are open, and hold %d bytes", open, held)
			}
			if !isOpen(modest) || !isOpen(newcomer) {
				t.Errorf("another client's is open: %v, and a new one: %v", isOpen(modest), isOpen(newcomer))
			}
			for _, c := range append(all, modest, newcomer) {
				_ = c.Close()
			}
			if left := keys.InUse(Buffers); left != 0 {
				t.Errorf("%d bytes are still lent", left)
			}
		})
	}
}
