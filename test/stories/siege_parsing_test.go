//go:build floods

package stories

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"
)

// The body is whole JSON, but a byte shorter than it says, and its sender then closes its half of the connection.
func TestIsolationFromBodiesThatEndEarly(t *testing.T) {
	for _, method := range []string{"test_toil", "rpc.discover", "belay_node"} {
		for name, missing := range map[string]int{"whole": 0, "short": 1} {
			t.Run(method+" "+name, func(t *testing.T) {
				s := newSiege(t, oneAddress, nil, nil)
				s.haltWithin = 250 * time.Millisecond
				body := batchOf(1000, `{"jsonrpc":"2.0","method":"`+method+`"}`)
				if method == "test_toil" {
					body = toil + strings.Repeat(" ", 9000)
				}
				request := fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body)+missing, body)
				s.attack(128, func(ctx context.Context, v *node) {
					if conn := s.dial(ctx, v); conn != nil {
						defer conn.Close()
						n, _ := conn.Write(request)
						s.sent.Add(int64(n))
						_ = conn.(*net.TCPConn).CloseWrite()
						_, _ = skipReply(bufio.NewReader(conn))
					}
				})
				s.holdsFor(8 * time.Second)
			})
		}
	}
}
