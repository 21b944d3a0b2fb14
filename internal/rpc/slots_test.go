package rpc_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/test/eventually"
)

// toil stands for work of any length: it lasts until the test ends, and tells the rationing nothing.
type toil struct {
	rpctest.Backend
	over            <-chan struct{}
	slowProbes      atomic.Bool
	working, paused atomic.Int64
	// shed counts the attackers that were refused, for having waited too long.
	shed atomic.Int64
}

func (w *toil) work() {
	w.working.Add(1)
	<-w.over
}

// Check toils over a check that asks for finality, as if it read the disk.
func (w *toil) Check(ctx context.Context, b *check.Batch) {
	if b.Questions[0].MinLevel == api.Finalized {
		w.work()
	}
	w.Backend.Check(ctx, b)
}

// spareKey begins any number of further keys.
const spareKey = "spare-key-"

func (w *toil) Key(token []byte) (api.Key, bool) {
	if bytes.HasPrefix(token, []byte(spareKey)) {
		return api.Key{Name: string(token)}, true
	}
	return w.Backend.Key(token)
}

// Node is what /readyz asks. It toils once it is told to.
func (w *toil) Node() api.Node {
	if w.slowProbes.Load() {
		w.work()
	}
	return w.Backend.Node()
}

// newToil gives the public two slots, of which an address may hold one.
func newToil(t *testing.T, options rpc.Options) (*siege, *toil) {
	w := &toil{over: t.Context().Done()}
	options.JWTSecret, options.Limits = rpctest.Secret, rpc.Limits{MemoryBytes: cmp.Or(options.Limits.MemoryBytes, siegeMemoryBytes), PublicCores: 1}
	s := &siege{T: t, Server: rpc.New(w, options), backend: &w.Backend, ctx: t.Context()}
	s.Handle("toil", rpc.WithoutParams(func(context.Context) (any, error) { w.work(); return nil, nil }))
	s.Handle("toilAfterHangingUp", rpc.WithoutParams(func(ctx context.Context) (any, error) {
		turn := admit.Pause(ctx)
		w.paused.Add(1)
		<-ctx.Done()
		turn.Resume()
		w.work()
		return nil, nil
	}))
	s.Mount("/toil", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { w.work() }))
	s.Door = open(t, s.Server)
	t.Cleanup(s.attackers.Wait)
	return s, w
}

// holds waits until every attacker is at work, waits for a slot or has been shed, and demands that only so many are at work.
func (w *toil) holds(s *siege, class *admit.Class, attackers, slots int64) {
	s.until("all work or wait", func() bool {
		return w.working.Load() >= slots && w.working.Load()+class.Waiting()+w.shed.Load() >= attackers
	})
	if working := w.working.Load(); working != slots {
		s.Errorf("%d are at work, in %d slots", working, slots)
	}
}

func withHeader(request []byte, header string) []byte {
	return bytes.Replace(request, []byte("Host:"), []byte(header+"\r\nHost:"), 1)
}

var toilingCheck = strings.Replace(checkCall(true), "cross-unsafe", "finalized", 1)

func TestAKeysSingleChecksWorkInOneSlot(t *testing.T) {
	s, w := newToil(t, rpc.Options{})
	attackers := rpc.KeySlots() + 8
	s.attack(s.URL, int(attackers), true, withHeader(post(toilingCheck), "Authorization: Bearer "+rpctest.EntryKey))
	s.until("all have come", func() bool { return s.Singles(rpctest.EntryKey) == int(attackers) })
	w.holds(s, s.Keyed(), 1, 1)
	s.serves()
}

func TestWorkOfAnyKindIsHeldToItsClientsSlots(t *testing.T) {
	for name, parts := range map[string][][]byte{
		"a method":    {post(callOf("toil", ""))},
		"a page":      {[]byte("GET /toil HTTP/1.1\r\nHost: localhost\r\n\r\n")},
		"a check":     {post(toilingCheck)},
		"a WebSocket": {upgrade, frame(callOf("toil", "") + strings.Repeat(" ", 126))},
	} {
		t.Run("the public's, by "+name, func(t *testing.T) {
			s, w := newToil(t, rpc.Options{})
			s.attack(s.URL, 8, true, parts...)
			w.holds(s, s.Public(), 8, 1)
			s.serves()
			s.servesAnotherAddress()
		})
		t.Run("a key's, by "+name, func(t *testing.T) {
			s, w := newToil(t, rpc.Options{})
			parts := append([][]byte{withHeader(parts[0], "Authorization: Bearer "+rpctest.EntryKey)}, parts[1:]...)
			class, slots := s.Aside(), rpc.AsideSlots()
			if name == "a check" {
				class, slots = s.Keyed(), rpc.KeySlots()
				parts[0] = withHeader(post(batchOf(2, toilingCheck)), "Authorization: Bearer "+rpctest.EntryKey)
			}
			s.attack(s.URL, int(slots)+8, true, parts...)
			w.holds(s, class, slots+8, slots)
			s.serves()
		})
	}
}

func TestKeysThatFloodTogetherKeepNoOtherKeyWaiting(t *testing.T) {
	s, w := newToil(t, rpc.Options{})
	each := rpc.AsideSlots() + 1
	for k := range int64(32) {
		s.attack(s.URL, int(each), true, withSpareKey(post(callOf("toil", "")), k))
		w.holds(s, s.Aside(), (k+1)*each, rpc.AsideSlots()+min(k, 1))
	}
	s.serves()
}

func withSpareKey(request []byte, number int64) []byte {
	return withHeader(request, fmt.Sprint("Authorization: Bearer ", spareKey, number))
}

func TestALargeBodyThatIsNotAllChecksIsReadAside(t *testing.T) {
	s, _ := newToil(t, rpc.Options{Limits: rpc.Limits{MemoryBytes: 1 << 30}})
	for range rpc.AsideSlots() + 1 {
		turn := new(admit.Turn)
		turn.Take(s.ctx, s.Aside().Open())
		defer turn.End()
	}
	s.attack(s.URL, 1, true, withSpareKey(post("{"+strings.Repeat(" ", 1<<20)), 0))
	s.attack(s.URL, 1, true, withSpareKey(post(callOf("belay_gate", `"901"`)+strings.Repeat(" ", 64<<10)), 0))
	s.until("both wait", func() bool { return s.Aside().Waiting() == 2 })
	s.serves()
}

// The end of the socket's bytes ends a turn, and the body is a byte shorter than it said.
func TestClosingHalfOfAConnectionGetsNobodyMoreSlots(t *testing.T) {
	s, w := newToil(t, rpc.Options{})
	request := post(callOf("toil", "") + strings.Repeat(" ", 9000))
	for range 8 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(s.URL, "http://"))
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = conn.Write(request[:len(request)-1])
		must(t, errors.Join(err, conn.(*net.TCPConn).CloseWrite()))
		go func() {
			if status, _ := bufio.NewReader(conn).ReadString('\n'); strings.Contains(status, " 503 ") {
				w.shed.Add(1)
			}
		}()
	}
	w.holds(s, s.Public(), 8, 1)
}

func TestARefusalDoesNotCloseAProxysConnection(t *testing.T) {
	s, _ := newToil(t, rpc.Options{Proxies: admit.Proxies{Networks: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}}})
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.URL, "http://"))
	must(t, err)
	defer conn.Close()
	in, forbidden := bufio.NewReader(conn), withHeader(post(strings.Repeat(" ", 20_000)), "Origin: https://elsewhere.example")
	for _, want := range []int{http.StatusForbidden, http.StatusOK} {
		_, err = conn.Write(map[int][]byte{http.StatusForbidden: forbidden, http.StatusOK: post(checkCall(true))}[want])
		must(t, err)
		response, err := http.ReadResponse(in, nil)
		must(t, err)
		if must(t, response.Body.Close()); response.StatusCode != want {
			t.Errorf("got %d, want %d", response.StatusCode, want)
		}
	}
}

// Each key may take half of the memory that is left. A stranger has left large buffers in the pool.
func TestKeysThatFloodTogetherLeaveAnotherKeyMemory(t *testing.T) {
	s, _ := newToil(t, rpc.Options{})
	for range 64 {
		s.Answer(nil, []byte(checkCall(true)+strings.Repeat(" ", 700_000)))
	}
	for range 32 {
		loan := s.Keyed().Open().Borrow(admit.Memory)
		for size := 1 << 10; loan.Resize(size); {
			size += 1 << 10
		}
	}
	if reply := overHTTP(t, s.URL, keyed(rpctest.SequencerKey), batchOf(100, checkCall(true))); reply != batchOf(100, validReply) {
		t.Errorf("its checks got %.200s", reply)
	}
}

func TestTLSIsHeldToTheStrangersSlots(t *testing.T) {
	var w *toil
	ready := make(chan struct{})
	s, w := newToil(t, rpc.Options{TLS: &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		<-ready
		w.work()
		return nil, errors.ErrUnsupported
	}}})
	close(ready)
	attackers := rpc.StrangerSlots() + 8
	for range attackers {
		s.attackers.Go(func() {
			_, _ = (&tls.Dialer{Config: &tls.Config{ServerName: "localhost"}}).DialContext(s.ctx, "tcp", strings.TrimPrefix(s.URL, "http://"))
		})
	}
	w.holds(s, s.Strangers(), attackers, rpc.StrangerSlots())
}

func TestASequencerConnectsThoughProbesHaveSpentTheirTime(t *testing.T) {
	s, w := newToil(t, rpc.Options{})
	w.slowProbes.Store(true)
	each := rpc.StrangerSlots() + 8
	for k := range byte(2) { // One address cannot hold the last slot.
		s.from = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1+k)}
		s.attack(s.URL, int(each), true, []byte("GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
		w.holds(s, s.Probes(), int64(k+1)*each, rpc.StrangerSlots()+int64(k))
	}
	if reply := overHTTP(t, s.URL, keyed(rpctest.SequencerKey), checkCall(true)); reply != validReply {
		t.Errorf("its check, from the same address, got %s", reply)
	}
}

func TestASequencerReconnectsThoughStrangersHoldEverySlot(t *testing.T) {
	s, _ := newToil(t, rpc.Options{})
	check := func() {
		t.Helper()
		ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.URL, strings.NewReader(checkCall(true)))
		must(t, err)
		request.Header, request.Close = keyed(rpctest.SequencerKey), true
		request.Header.Set("Content-Type", "application/json")
		response, err := (&http.Client{Transport: new(http.Transport)}).Do(request)
		must(t, err)
		defer response.Body.Close()
		if reply, _ := io.ReadAll(response.Body); string(reply) != validReply {
			t.Errorf("its check got %s", reply)
		}
	}
	check()
	for range rpc.StrangerSlots() + 1 {
		turn := new(admit.Turn)
		turn.Take(s.ctx, s.Strangers().Open())
		defer turn.End()
	}
	check()
}

func TestHangingUpGetsNobodyMoreSlots(t *testing.T) {
	s, w := newToil(t, rpc.Options{})
	conn := dial(t, s.URL, nil)
	for range 8 {
		must(t, conn.Write(s.ctx, websocket.MessageText, []byte(callOf("toilAfterHangingUp", ""))))
	}
	s.until("all eight wait", func() bool { return w.paused.Load() == 8 })
	must(t, conn.CloseNow())
	w.holds(s, s.Public(), 8, 1)
}

// A WebSocket's reader answers a ping or a close itself, and so waits for any write that is stuck.
func TestAClientThatDoesNotReadHoldsNoSlot(t *testing.T) {
	const ping, closing = "\x89\x80\x00\x00\x00\x00", "\x88\x80\x00\x00\x00\x00"
	for _, last := range []string{ping, closing} {
		s, _ := newToil(t, rpc.Options{Limits: rpc.Limits{MemoryBytes: 1 << 30}})
		s.backend.Publish(make([]api.Fall, 30_000)...) // far more than a socket's buffers hold
		conn, err := net.Dial("tcp", strings.TrimPrefix(s.URL, "http://"))
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		must(t, conn.(*net.TCPConn).SetReadBuffer(4096))
		for _, part := range [][]byte{upgrade, frame(callOf("belay_subscribe", `"notices","0x0"`) + strings.Repeat(" ", 126))} {
			_, err = conn.Write(part)
			must(t, err)
			_, err = conn.Read(make([]byte, 1024))
			must(t, err)
		}
		_, err = io.CopyN(io.Discard, conn, 4096)
		must(t, err)
		_, err = io.WriteString(conn, last)
		must(t, err)
		for range 20 {
			requireReply(t, s.URL, checkCall(true), `"verdict":"valid"`)
		}
		if s.Sessions() != 1 || s.Public().InUse(admit.Memory) < 1<<20 {
			t.Error("the same address was not served while the write was stuck")
		}
	}
}

// It is not parallel, as the whole process has one set of workers.
func TestThePublicGivesWayWhileBlocksWaitToBeHashed(t *testing.T) {
	var hashing sync.WaitGroup
	hashed := make(chan struct{})
	defer hashing.Wait()
	defer close(hashed)
	for range runtime.NumCPU() + 1 {
		hashing.Go(func() { bulk.Go(&hashing, func() { <-hashed }) })
	}
	eventually.Holds(t, "a job waits", bulk.Behind)

	// With a core to spend, the public would rest for no longer than it has worked.
	const work = 20 * time.Millisecond
	server, began := rpc.New(new(rpctest.Backend), rpc.Options{Limits: rpc.Limits{PublicCores: 1}}), make(chan time.Time, 2)
	server.Handle("work", func(context.Context, rpc.Params) (any, error) {
		began <- time.Now()
		time.Sleep(work)
		return nil, nil
	})
	overHTTP(t, open(t, server).URL, nil, batchOf(2, callOf("work", "")))
	if first, second := <-began, <-began; second.Sub(first) < 6*work {
		t.Errorf("the second call began %v after the first", second.Sub(first))
	}
}
