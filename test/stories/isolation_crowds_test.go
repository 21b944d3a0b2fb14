//go:build floods

package stories

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// onSocket opens a WebSocket, and sends opening once and then again for ever, if there is any. It discards what comes.
func (s *siege) onSocket(key string, opening, again []byte) func(context.Context, *node) {
	return func(ctx context.Context, v *node) {
		conn := s.dial(ctx, v)
		if conn == nil {
			return
		}
		defer conn.Close()
		if s.trusted != nil {
			conn = tls.Client(conn, s.trusted)
		}
		_, _ = fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
			"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n", key)
		in := bufio.NewReader(conn)
		if status, _ := skipReply(in); status != 101 {
			return
		}
		go func() {
			for n, err := conn.Write(opening); err == nil && len(again) > 0; n, err = conn.Write(again) {
				s.sent.Add(int64(n))
			}
		}()
		_, _ = io.Copy(io.Discard, in)
	}
}

func TestIsolationFromTinyFrames(t *testing.T) {
	for name, frames := range map[string][2][]byte{
		"pings":     {nil, frameOf(pingFrame, "")},
		"messages":  {nil, frameOf(textFrame, "")},
		"fragments": {frameOf(0x01, ""), frameOf(0, "")},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiege(t, manyAddresses, nil, withTLS)
			s.haltWithin = 250 * time.Millisecond
			for _, key := range append(s.accomplices(8), slices.Repeat([]string{""}, 8)...) {
				s.attack(4, s.onSocket(key, frames[0], bytes.Repeat(frames[1], 10_000)))
			}
			s.holdsFor(8 * time.Second)
		})
	}
}

// Every notice wakes every subscriber.
func TestIsolationFromAllTheSubscriptionsThereMayBe(t *testing.T) {
	for _, keys := range []int{0, 1, 4} {
		t.Run(fmt.Sprint(keys, " keys"), func(t *testing.T) {
			s := newSiege(t, manyAddresses, nil, nil)
			subscribe := frameOf(textFrame, batchOf(8, `{"jsonrpc":"2.0","id":1,"method":"belay_subscribe","params":["notices"]}`))
			s.attack(256, s.onSocket("", subscribe, nil))
			for _, key := range s.accomplices(keys) {
				s.attack(512/min(keys, 2), s.onSocket(key, subscribe, nil))
			}
			time.Sleep(3 * time.Second)
			t.Log("subscriptions:", s.metric(s.voters[0], `belay_rpc_in_use{class="keyed",limit="subscriptions"}`), s.metric(s.voters[0], `belay_rpc_in_use{class="public",limit="subscriptions"}`))
			s.holdsFor(8 * time.Second)
		})
	}
}

// A held check is looked at twice a second, at no cost to its sender.
func TestIsolationFromVastHeldChecks(t *testing.T) {
	for _, keys := range []int{1, 8} {
		t.Run(fmt.Sprint(keys, " keys"), func(t *testing.T) {
			s := newSiege(t, anotherKey, nil, nil)
			claims := slices.Repeat([]message.Claim{s.sound.Message(0).Claim()}, 24)
			body := batchOf(1000, heldCheck(append(claims, s.unseen())))
			for _, key := range s.accomplices(keys) {
				s.attack(max(2, 8/keys), s.repeat(postOf(key, body)))
			}
			time.Sleep(3 * time.Second)
			t.Log("held:", s.metric(s.voters[0], `belay_rpc_in_use{class="keyed",limit="held"}`))
			s.holdsFor(8 * time.Second)
		})
	}
}

// Keys that have been idle are as modest as the sequencer. They all send the most that a short turn takes, at once, each second.
func TestIsolationFromKeysThatPulse(t *testing.T) {
	for _, keys := range []int{4, 32} {
		t.Run(fmt.Sprint(keys, " keys"), func(t *testing.T) {
			s := newSiege(t, anotherKey, nil, nil)
			check := checkOf(s.sound.Message(0), api.LocalUnsafe)
			check.Messages = slices.Repeat(check.Messages, 4000)
			text, _ := json.Marshal(check)
			body := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"belay_check","params":[%s]}`, text)
			t.Log(len(body))
			for _, key := range s.accomplices(keys) {
				request := postOf(key, body)
				s.attack(2, func(ctx context.Context, v *node) {
					if conn := s.dial(ctx, v); conn != nil {
						defer conn.Close()
						n, _ := conn.Write(request[:len(request)-1])
						s.sent.Add(int64(n))
						time.Sleep(time.Until(time.Now().Add(500 * time.Millisecond).Truncate(2 * time.Second).Add(2 * time.Second)))
						_, _ = conn.Write(request[len(request)-1:])
						_, _ = skipReply(bufio.NewReader(conn))
					}
				})
			}
			s.holdsFor(8 * time.Second)
		})
	}
}

func TestIsolationFromVastBodiesThatNeverEnd(t *testing.T) {
	s := newSiege(t, manyAddresses, nil, withTLS)
	s.targets = s.voters[:1]
	body := batchOf(1000, `{"jsonrpc":"2.0","id":1,"method":"rpc.discover","params":[`+strings.Repeat(" ", 4000)+`]}`)
	for _, key := range append(s.accomplices(32), slices.Repeat([]string{""}, 32)...) {
		request := postOf(key, body)
		s.attack(30, func(ctx context.Context, v *node) {
			if raw := s.dial(ctx, v); raw != nil {
				defer raw.Close()
				conn := tls.Client(raw, s.trusted)
				n, _ := conn.Write(request[:len(request)-rand.N(2)])
				s.sent.Add(int64(n))
				time.Sleep(5 * time.Second)
			}
		})
	}
	s.holdsFor(20 * time.Second)
}

// With its chain's key, a sequencer reaches the digester and the agreed log.
func TestIsolationFromAnotherSequencersWord(t *testing.T) {
	for _, method := range []string{"declareLinks", "announceRewind"} {
		t.Run(method, func(t *testing.T) {
			s := newSiege(t, anotherKey, nil, nil)
			s.haltWithin = 250 * time.Millisecond
			key := s.issue("another sequencer", s.A)
			s.attack(128, func(ctx context.Context, v *node) {
				var calls []string
				for range 100 {
					b := api.Block{Number: 1 + rand.Uint64N(3), Hash: common.BytesToHash(fmt.Append(nil, rand.Uint64()))}
					params := announcement(s.A, b, b, uint64(time.Now().UnixNano()))
					if method == "declareLinks" {
						params = []any{s.A.ID, api.Declaration{Block: b, Links: []api.ChainBlock{{ChainID: s.B.ID, Block: s.sound.Block}}}}
					}
					call, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": "belay_" + method, "params": params})
					calls = append(calls, string(call))
				}
				s.once(ctx, v, postOf(key, "["+strings.Join(calls, ",")+"]"))
			})
			s.holdsFor(8 * time.Second)
			t.Log("taken:", s.metric(s.voters[0], `belay_rpc_calls_total{code="0",method="belay_`+method))
		})
	}
}

// A request takes its buffers from a pool, where a stranger has left large ones.
func TestIsolationOfHeldChecksFromAStrangersBuffers(t *testing.T) {
	for _, padding := range []int{0, 300_000} {
		t.Run(fmt.Sprint(padding), func(t *testing.T) {
			s := newSiege(t, manyAddresses, nil, nil)
			s.targets = s.voters[:1]
			request := postOf("", "{}"+strings.Repeat(" ", padding))
			s.attack(200, func(ctx context.Context, v *node) {
				if conn := s.dial(ctx, v); conn != nil {
					defer conn.Close()
					_, _ = conn.Write(request[:len(request)-1])
					time.Sleep(time.Until(time.Now().Truncate(2 * time.Second).Add(2 * time.Second)))
					_, _ = conn.Write(request[len(request)-1:])
					_, _ = skipReply(bufio.NewReader(conn))
				}
			})
			time.Sleep(2 * time.Second)
			var early atomic.Int64
			check := postOf(s.honestKey, heldCheck([]message.Claim{s.unseen()}))
			for range 500 {
				conn, err := net.Dial("tcp", s.voters[0].config.Listen.RPC)
				must(t, err)
				defer conn.Close()
				_, _ = conn.Write(check)
				go func() { _, _ = skipReply(bufio.NewReader(conn)); early.Add(1) }()
				time.Sleep(10 * time.Millisecond)
			}
			t.Logf("figures: %d of 500 checks were not held; the key holds %.0f MB", early.Load(), s.metric(s.voters[0], `belay_rpc_in_use{class="keyed",limit="held"}`)/1e6)
			if early.Load() > 0 {
				t.Error("all have room to wait")
			}
		})
	}
}

// A single check is so short that queueing it costs a good part of what it does.
func TestIsolationFromSingleChecksOnManyConnections(t *testing.T) {
	for _, connections := range []int{500, 2000} {
		t.Run(fmt.Sprint(connections), func(t *testing.T) {
			s := newSiege(t, anotherKey, nil, nil)
			s.haltWithin = 250 * time.Millisecond
			check, _ := json.Marshal(checkOf(s.sound.Message(0), api.CrossUnsafe))
			s.attack(connections, s.repeat(postOf(s.key, fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"belay_check","params":[%s]}`, check))))
			time.Sleep(2 * time.Second)
			s.holdsFor(8 * time.Second)
		})
	}
}
