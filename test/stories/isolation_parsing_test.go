//go:build floods

package stories

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/message"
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

func TestIsolationFromWhiteSpaceByManyKeys(t *testing.T) {
	s := newSiege(t, anotherKey, nil, nil)
	s.targets = s.voters[:1]
	for _, key := range s.accomplices(8) {
		s.attack(2, s.repeat(postOf(key, "["+strings.Repeat("\r", 4_000_000)+s.forgedBatch()[1:])))
	}
	s.holdsFor(8 * time.Second)
}

// Requests of every kind are spliced, mangled and cut short. Nothing may crash, or stay lent afterwards.
func TestIsolationFromMangledRequests(t *testing.T) {
	s := newSiege(t, manyAddresses, nil, nil)
	key := s.accomplices(1)[0]
	head := " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + key + "\r\n"
	upgrade := "GET /" + head + "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
	held := heldCheck([]message.Claim{s.unseen()})
	frames := string(slices.Concat(frameOf(textFrame, `{"jsonrpc":"2.0","id":1,"method":"belay_subscribe","params":["notices","0x0"]}`),
		frameOf(textFrame, held), frameOf(pingFrame, "x"), frameOf(0x01, "["), frameOf(0x80, held+"]"), frameOf(0xc1, "\x00"), frameOf(0x88, "\x03\xe8")))
	discover := batchOf(3, `{"jsonrpc":"2.0","id":1,"method":"rpc.discover"}`)
	seeds := []string{
		upgrade + "\r\n" + frames,
		upgrade + "Sec-WebSocket-Extensions: permessage-deflate\r\nConnection: close\r\n\r\n" + frames,
		fmt.Sprintf("POST /%sExpect: 100-continue\r\nTransfer-Encoding: chunked\r\nTrailer: X\r\n\r\n%x;a=b\r\n%s\r\n0\r\nX: y\r\n\r\n", head, len(discover), discover),
		fmt.Sprintf("POST /%sContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s", head, len(discover)+9000, discover+strings.Repeat(" ", 9000)),
		"HEAD /static/blocks.css" + head + "\r\n", "GET /static/%2e%2e/blocks.css" + head + "Range: bytes=0-1,-5\r\nAccept-Encoding: gzip\r\n\r\n",
		"OPTIONS *" + head + "\r\n", "CONNECT a:1" + head + "\r\n", "GET http://[::1]/timeline?%zz" + head + "\r\n", "GET /metrics HTTP/1.0\r\n\r\n", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
	}
	var tried atomic.Int64
	stop := s.attack(16, func(ctx context.Context, v *node) {
		text := []byte(seeds[rand.N(len(seeds))] + seeds[rand.N(len(seeds))])
		for range rand.N(4) {
			at := rand.N(min(len(text), 900))
			text = slices.Concat(text[:at], []byte{byte(rand.N(256))}, text[min(len(text), at+rand.N(3)):])
		}
		if conn := s.dial(ctx, v); conn != nil {
			defer conn.Close()
			n, _ := conn.Write(text[:len(text)-rand.N(2)*rand.N(len(text))])
			s.sent.Add(int64(n))
			tried.Add(1)
			if rand.N(2) == 0 {
				_ = conn.(*net.TCPConn).CloseWrite()
			}
			_ = conn.SetReadDeadline(time.Now().Add(rand.N(20 * time.Millisecond)))
			_, _ = io.Copy(io.Discard, conn)
		}
	})
	s.holdsFor(8 * time.Second)
	stop()
	time.Sleep(2 * time.Second)
	for _, limit := range []string{"memory", "held", "subscriptions", "cpu"} {
		for _, class := range []string{"public", "keyed"} {
			if lent := s.metric(s.voters[0], `belay_rpc_in_use{class="`+class+`",limit="`+limit); lent != 0 {
				t.Errorf("after %d requests, the class %s still has %v of %s", tried.Load(), class, lent, limit)
			}
		}
	}
}
