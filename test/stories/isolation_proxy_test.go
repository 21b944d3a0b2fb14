//go:build floods

package stories

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// All clients come through a trusted proxy, which passes on what one stranger sends.
func TestIsolationFromAStrangerBehindAProxy(t *testing.T) {
	const forwarded = "Host: localhost\r\nX-Forwarded-For: 203.0.113.7\r\n"
	for name, request := range map[string]string{
		"served":  "GET /timeline HTTP/1.1\r\n" + forwarded + "\r\n",
		"refused": "GET /timeline HTTP/1.1\r\n" + forwarded + "Origin: https://elsewhere.example\r\n\r\n",
	} {
		for _, secure := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " tls=", secure), func(t *testing.T) {
				s := newSiege(t, manyAddresses, nil, func(s *siege) {
					for _, v := range s.voters {
						v.config.Listen.Proxies = []string{"127.0.0.0/8"}
					}
					if secure {
						withTLS(s)
					}
				})
				s.targets = s.voters[:1]
				s.attack(1000, s.repeat([]byte(request)))
				time.Sleep(2 * time.Second)
				s.checksOverHTTP(8 * time.Second)
				s.holdsFor(8 * time.Second)
			})
		}
	}
}

// checksOverHTTP has the sequencer check on one open connection, for some time.
func (s *siege) checksOverHTTP(span time.Duration) {
	var work sync.WaitGroup
	s.t.Cleanup(work.Wait)
	conn, err := net.Dial("tcp", s.voters[0].config.Listen.RPC)
	must(s.t, err)
	if s.trusted != nil {
		conn = tls.Client(conn, s.trusted)
	}
	check, _ := json.Marshal(checkOf(s.sound.Message(0), api.CrossUnsafe))
	request := postOf(s.honestKey, fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"belay_check","params":[%s]}`, check))
	work.Go(func() {
		defer conn.Close()
		var took []time.Duration
		for in, began := bufio.NewReader(conn), time.Now(); time.Since(began) < span; time.Sleep(20 * time.Millisecond) {
			due := time.Now()
			_, _ = conn.Write(request)
			if status, err := skipReply(in); status != 200 {
				s.t.Errorf("a check over HTTP got %d, %v", status, err)
				return
			}
			took = append(took, time.Since(due))
		}
		slices.Sort(took[1:])
		s.t.Logf("figures: %d checks over HTTP, median %v, p99 %v", len(took), took[len(took)/2], took[len(took)*99/100])
		if took[len(took)*99/100] > 50*time.Millisecond {
			s.t.Error("a check over HTTP is promised within 50 ms")
		}
	})
}

// A proxy can reuse no connection that has been a WebSocket, or whose client has hung up.
func TestIsolationFromSocketsBehindAProxy(t *testing.T) {
	s := newSiege(t, manyAddresses, nil, func(s *siege) {
		for _, v := range s.voters {
			v.config.Listen.Proxies = []string{"127.0.0.0/8"}
		}
		withTLS(s)
	})
	s.targets = s.voters[:1]
	s.attack(1000, func(ctx context.Context, v *node) {
		if raw := s.dial(ctx, v); raw != nil {
			defer raw.Close()
			conn := tls.Client(raw, s.trusted)
			n, _ := conn.Write([]byte("GET / HTTP/1.1\r\nHost: localhost\r\nX-Forwarded-For: 203.0.113.7\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
				"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"))
			s.sent.Add(int64(n))
			_, _ = skipReply(bufio.NewReader(conn))
		}
	})
	time.Sleep(2 * time.Second)
	s.checksOverHTTP(8 * time.Second)
	s.holdsFor(8 * time.Second)
}

// A proxy that passes bytes on makes a connection for each of its client's.
func TestIsolationFromHandshakesBehindAProxy(t *testing.T) {
	s := newSiege(t, manyAddresses, nil, func(s *siege) {
		for _, v := range s.voters {
			v.config.Listen.Proxies, v.config.Listen.ProxyProtocol = []string{"127.66.0.0/24"}, true
		}
		withTLS(s)
	})
	s.targets = s.voters[:1]
	opening := append([]byte("PROXY TCP4 203.0.113.7 127.0.0.1 1000 443\r\n"), clientHello(s.trusted)...)
	s.attack(3000, func(ctx context.Context, v *node) {
		ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		defer cancel()
		if conn := s.dial(ctx, v); conn != nil {
			n, _ := conn.Write(opening)
			s.sent.Add(int64(n))
			_, _ = bufio.NewReaderSize(conn, 16).Peek(1)
		}
	})
	time.Sleep(2 * time.Second)
	s.holdsFor(8 * time.Second)
}
