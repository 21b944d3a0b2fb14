//go:build floods

package stories

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/test/proctest"
)

// The control of the others.
func TestIsolationWithNoAttack(t *testing.T) {
	newSiege(t, oneAddress, nil, withTLS).holdsFor(8 * time.Second)
}

// The console's file server builds a part for each range that is asked for.
func TestIsolationFromRangesOfAConsoleFile(t *testing.T) {
	fromEach(t, strangers, func(t *testing.T, who attacker) {
		s := newSiege(t, who, nil, nil)
		s.attack(256, s.repeat([]byte("GET /static/blocks.css HTTP/1.1\r\nHost: localhost\r\nRange: bytes="+strings.Repeat("0-0,", 1999)+"0-0\r\n\r\n")))
		s.holdsFor(15 * time.Second)
	})
}

// This method knows nothing of the rationing, nor the rationing of it. It takes a few tenths of a second.
func init() {
	extensions = append(extensions, func(server *rpc.Server) {
		server.Handle("test_toil", rpc.WithoutParams(func(context.Context) (sum [32]byte, _ error) {
			for range 3_000_000 {
				sum = sha256.Sum256(sum[:])
			}
			return sum, nil
		}))
	})
}

func TestIsolationFromAMethodThatNobodyPriced(t *testing.T) {
	fromEach(t, attackers, func(t *testing.T, who attacker) {
		s := newSiege(t, who, nil, nil)
		s.haltWithin = 250 * time.Millisecond
		s.attack(256, s.repeat(postOf(s.key, toil)))
		s.holdsFor(15 * time.Second)
		if s.metric(s.targets[0], `belay_rpc_calls_total{code="0",method="test_toil"}`) == 0 {
			t.Error("the method never ran")
		}
	})
}

func TestIsolationFromTwoKeysTogether(t *testing.T) {
	s := newSiege(t, anotherKey, nil, nil)
	for _, key := range []string{s.key, s.issue("an accomplice", nil)} {
		s.attack(64, s.repeat(postOf(key, toil)))
	}
	s.holdsFor(15 * time.Second)
}

func TestIsolationFromManyKeysTogether(t *testing.T) {
	for name, body := range map[string]func(*siege) string{"toil": func(*siege) string { return toil }, "forgeries": (*siege).forgedBatch} {
		t.Run(name, func(t *testing.T) {
			s := newSiege(t, anotherKey, nil, nil)
			s.haltWithin = 250 * time.Millisecond
			for _, key := range s.accomplices(32) {
				s.attack(8, s.repeat(postOf(key, body(s))))
			}
			s.holdsFor(15 * time.Second)
		})
	}
}

func TestIsolationFromSeveralFloodsAtOnce(t *testing.T) {
	s := newSiege(t, manyAddresses, nil, withTLS)
	for _, request := range [][]byte{
		postOf(s.accomplices(1)[0], toil), postOf("", toil), postOf("", batchOf(1000, "{}")), []byte("GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n"),
	} {
		s.attack(128, s.repeat(request))
	}
	s.shakeHands(256)
	s.holdsFor(15 * time.Second)
}

func TestIsolationFromBatchesOfForgeries(t *testing.T) {
	fromEach(t, attackers, func(t *testing.T, who attacker) {
		s := newSiege(t, who, nil, nil)
		s.attack(256, s.repeat(postOf(s.key, s.forgedBatch())))
		s.holdsFor(15 * time.Second)
	})
}

func TestIsolationFromHandshakes(t *testing.T) {
	for _, atOnce := range []int{256, 3000} {
		t.Run(strconv.Itoa(atOnce), func(t *testing.T) {
			s := newSiege(t, manyAddresses, nil, withTLS)
			s.shakeHands(atOnce)
			before := s.metric(s.voters[0], strangersTime)
			s.holdsFor(15 * time.Second)
			if spent := s.metric(s.voters[0], strangersTime) - before; spent < 3 {
				t.Errorf("strangers took only %.1f s, which is less than their share", spent)
			}
		})
	}
}

// Whoever asks for the newcomers' name needs no certificate, and gets a whole handshake.
func TestIsolationFromHandshakesOnThePeerPort(t *testing.T) {
	for name, attack := range map[string]func(*siege){
		"whole":    func(s *siege) { s.shakeHandsAt(1400, func(v *node) string { return v.config.Listen.Peer }) },
		"replayed": func(s *siege) { s.attack(500, s.replayHelloToPeers()); time.Sleep(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiege(t, manyAddresses, nil, func(s *siege) { certifyPeers(t, s.voters) })
			s.haltWithin = 250 * time.Millisecond
			attack(s)
			s.holdsFor(8 * time.Second)
			s.voters[2].stop()
			s.voters[2].launch()
			s.voters[2].ready()
		})
	}
}

// replayHelloToPeers begins a handshake, and waits for its first reply. That costs the attacker next to nothing.
func (s *siege) replayHelloToPeers() func(context.Context, *node) {
	hello := clientHello(&tls.Config{InsecureSkipVerify: true, ServerName: peer.NewcomerName}) //nolint:gosec // The story is not about trust.
	return func(ctx context.Context, v *node) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if conn := s.dial(ctx, &node{config: &config.Config{Listen: config.Listen{RPC: v.config.Listen.Peer}}}); conn != nil {
			n, _ := conn.Write(hello)
			s.sent.Add(int64(n))
			_, _ = conn.Read(make([]byte, 1))
		}
	}
}

func (s *siege) shakeHands(atOnce int) {
	s.shakeHandsAt(atOnce, func(v *node) string { return v.config.Listen.RPC })
}

// shakeHandsAt gives the attackers processes of their own. In this one, thousands of them would keep the sequencer from its turn.
func (s *siege) shakeHandsAt(atOnce int, address func(*node) string) {
	for _, v := range s.targets {
		attacker := exec.CommandContext(s.t.Context(), os.Args[0])
		attacker.Env = []string{fmt.Sprintf("%s=%d %s", handshakesVariable, atOnce, address(v))}
		proctest.Start(s.t, attacker, os.Stderr)
		s.t.Cleanup(func() { _ = attacker.Wait() })
	}
	time.Sleep(3 * time.Second) // so that the sequencer subscribes to notices at the flood's height
}

const (
	handshakesVariable = "STORY_HANDSHAKES"
	strangersTime      = `belay_rpc_busy_seconds_total{class="strangers"}`
)

// init makes this process an attacker, until it is killed.
func init() {
	var atOnce int
	v := &node{config: new(config.Config)}
	if _, err := fmt.Sscan(os.Getenv(handshakesVariable), &atOnce, &v.config.Listen.RPC); err != nil {
		return
	}
	s := &siege{who: manyAddresses, trusted: &tls.Config{InsecureSkipVerify: true, ServerName: peer.NewcomerName}} //nolint:gosec // The story is not about trust.
	for range atOnce {
		go func() {
			for ; ; time.Sleep(10 * time.Millisecond) {
				if conn := s.dial(context.Background(), v); conn != nil {
					_ = tls.Client(conn, s.trusted).Handshake()
					_ = conn.Close()
				}
			}
		}()
	}
	select {}
}

// The blank lines before a request are all scanned again for each record of TLS, which may hold one byte.
func TestIsolationFromHeadersInTinyTLSRecords(t *testing.T) {
	fromEach(t, strangers, func(t *testing.T, who attacker) {
		s := newSiege(t, who, nil, withTLS)
		s.attack(64, s.sendInTinyRecords)
		s.holdsFor(15 * time.Second)
	})
}

func (s *siege) sendInTinyRecords(ctx context.Context, v *node) {
	request := []byte(strings.Repeat("\r\n", 4000) + "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	raw := &gathering{Conn: s.dial(ctx, v)}
	if raw.Conn == nil {
		return
	}
	defer raw.Close()
	conn := tls.Client(raw, s.trusted)
	if conn.Handshake() != nil {
		return
	}
	raw.held = new(bytes.Buffer)
	for in := bufio.NewReader(conn); ; raw.held.Reset() {
		for i := range request {
			_, _ = conn.Write(request[i : i+1])
		}
		if _, err := raw.Conn.Write(raw.held.Bytes()); err != nil {
			return
		}
		s.sent.Add(int64(raw.held.Len()))
		if _, err := skipReply(in); err != nil {
			return
		}
	}
}

// saveUpDebt opens connections that have each had one long reply. When replies had a price, that was owed
// until the next read. If the connection closed instead, all keys waited until the debt had been earned.
func saveUpDebt(s *siege, key string, span time.Duration) (handOver func()) {
	request := postOf(key, batchOf(400, `{"jsonrpc":"2.0","id":1,"method":"rpc.discover"}`))
	ctx, hangUp := context.WithCancel(s.t.Context())
	var saving sync.WaitGroup
	var owing atomic.Int64
	for _, v := range s.targets {
		saving.Go(func() {
			for began := time.Now(); time.Since(began) < span; {
				if conn := s.dial(ctx, v); conn != nil {
					_, _ = conn.Write(request)
					if status, _ := skipReply(bufio.NewReaderSize(conn, 256<<10)); status == 200 {
						owing.Add(1)
					}
				}
			}
		})
	}
	saving.Wait()
	s.t.Logf("%d connections to each validator have had one reply", int(owing.Load())/len(s.targets))
	return hangUp
}

func TestIsolationFromAnotherKeyThatHangsUp(t *testing.T) {
	s := newSiege(t, anotherKey, nil, nil)
	time.AfterFunc(500*time.Millisecond, saveUpDebt(s, s.key, 80*time.Second))
	s.holdsFor(8 * time.Second)
}
