package admit

import (
	"testing"
	"time"
)

func TestAClientWithNoKeyThatReadsNothingLeavesLittleInTheKernel(t *testing.T) {
	l, accepted := newListener(t, func(*Listener) {})
	if err := dialFrom(t, l, "127.0.0.2"); err != nil {
		t.Fatal(err)
	}
	conn := <-accepted
	defer conn.Close()
	conn.Serve(conn.Public())
	_ = conn.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
	// That includes what the client's own socket has taken.
	if taken, _ := conn.Write(make([]byte, 16<<20)); taken > 1<<20 {
		t.Errorf("the kernel took %d bytes", taken)
	}
}
