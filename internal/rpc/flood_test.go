package rpc_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/test/eventually"
)

// Each attack goes on until it has used up what it is after, and only then is the door tried. The
// attacker has the address of its victims, so that nothing but their key tells them apart.

const siegeMemoryBytes = 48 << 20

// siege is a front door under attack.
type siege struct {
	*testing.T
	*rpc.Server
	rpctest.Door
	backend *rpctest.Backend
	// waiting counts the calls of belay_halts.
	waiting *atomic.Int64
	// from is the address that attacks come from, if it is set.
	from net.Addr
	// attackers end with ctx.
	ctx       context.Context
	attackers sync.WaitGroup
}

// besieged never answers belay_halts, as a validator that has no quorum would not for a while.
type besieged struct {
	rpctest.Backend
	waiting atomic.Int64
}

func (b *besieged) Halts(ctx context.Context) ([]api.Halt, error) {
	defer admit.Pause(ctx).Resume()
	b.waiting.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func newSiege(t *testing.T, publicCores float64) *siege {
	b := new(besieged)
	s := &siege{T: t, backend: &b.Backend, waiting: &b.waiting}
	s.Server = rpc.New(b, rpc.Options{JWTSecret: rpctest.Secret, Limits: rpc.Limits{MemoryBytes: siegeMemoryBytes, PublicCores: publicCores}})
	s.SetTransferTimeout(time.Hour)
	s.Door, s.ctx = open(t, s.Server), t.Context()
	t.Cleanup(s.attackers.Wait)
	return s
}

// attack opens connections, sends something on each, and leaves them open. It reads the replies unless it is deaf.
func (s *siege) attack(url string, connections int, deaf bool, parts ...[]byte) (closed *atomic.Int64) {
	closed = new(atomic.Int64)
	for range connections {
		conn, err := (&net.Dialer{LocalAddr: s.from}).Dial("tcp", strings.TrimPrefix(url, "http://"))
		must(s, err)
		context.AfterFunc(s.ctx, func() { _ = conn.Close() })
		s.attackers.Go(func() {
			for _, part := range parts {
				if _, _ = conn.Write(part); isUpgrade(part) {
					_, _ = conn.Read(make([]byte, 1024))
				}
			}
		})
		if !deaf && (len(parts) == 0 || !isUpgrade(parts[0])) {
			s.attackers.Go(func() { _, _ = io.Copy(io.Discard, conn); closed.Add(1) })
		}
	}
	return closed
}

var upgrade = []byte("GET / HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
	"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n")

func isUpgrade(request []byte) bool {
	return bytes.Contains(request[:min(len(request), 256)], []byte("Upgrade: "))
}

func post(body string) []byte {
	return fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

// frame is a WebSocket's message of 126 to 65,535 bytes, with a mask of zero.
func frame(body string) []byte {
	return append(append(binary.BigEndian.AppendUint16([]byte{0x81, 0x80 | 126}, uint16(len(body))), 0, 0, 0, 0), body...)
}

func (s *siege) until(what string, holds func() bool) { eventually.Holds(s.T, what, holds) }

func callOf(method, params string) string {
	return `{"jsonrpc":"2.0","id":1,"method":"` + method + `","params":[` + params + `]}`
}

func keyed(key string) http.Header { return http.Header{"Authorization": {"Bearer " + key}} }

// serves demands, on new connections and at the first attempt, all that the promise of isolation covers.
func (s *siege) serves() {
	sequencer := keyed(rpctest.SequencerKey)
	subscriber := dial(s.T, s.URL, sequencer)
	if reply := ask(s.T, subscriber, callOf("belay_subscribe", `"notices","0x0"`)); !strings.Contains(reply, `"result"`) {
		s.Errorf("a sequencer's subscription got %s", reply)
	}
	for _, c := range []struct {
		url        string
		header     http.Header
		body, want string
	}{
		{s.URL, sequencer, batchOf(1000, checkCall(true)), batchOf(1000, validReply)},
		{s.URL, sequencer, callOf("belay_gate", `"901"`), `"halts":[]`},
		{s.AdminURL, operator(s.T), callOf("admin_halt", `{}`), `"result":"0x1"`},
	} {
		if reply := overHTTP(s.T, c.url, c.header, c.body); !strings.Contains(reply, c.want) {
			s.Errorf("%.80s got %.200s", c.body, reply)
		}
	}
	s.backend.Publish()
	_, notice, err := subscriber.Read(s.ctx)
	if must(s, err); !strings.Contains(string(notice), `"number":"0x1"`) {
		s.Errorf("a sequencer was pushed %s", notice)
	}
	for _, path := range []string{s.URL + "/healthz", s.URL + "/readyz", s.URL + "/metrics", s.AdminURL + "/healthz"} {
		if status, reply := fetch(s.T, http.MethodGet, path, nil, ""); status != http.StatusOK {
			s.Errorf("%s got %d %.200s", path, status, reply)
		}
	}
}

func TestFloodsOfWorkWaitForThePublicsTurn(t *testing.T) {
	const ping, emptyFrame = "\x89\x80\x00\x00\x00\x00", "\x00\x80\x00\x00\x00\x00"
	for name, parts := range map[string][][]byte{
		"discover":     {bytes.Repeat(post(batchOf(1000, callOf("rpc.discover", ""))), 20)},
		"checks":       {bytes.Repeat(post(batchOf(100, checkCall(false))), 200)},
		"junk":         {bytes.Repeat(post("{"), 10_000)},
		"pages":        {bytes.Repeat([]byte("GET /nothing HTTP/1.1\r\nHost: localhost\r\n\r\n"), 10_000)},
		"pings":        {upgrade, bytes.Repeat([]byte(ping), 100_000)},
		"empty frames": {upgrade, []byte("\x01\x80\x00\x00\x00\x00"), bytes.Repeat([]byte(emptyFrame), 200_000)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const attackers = 16
			s := newSiege(t, 0.001)
			s.attack(s.URL, attackers, false, parts...)
			s.until("every attacker waits, and not just for its handshake", func() bool {
				return s.Public().Waiting() == attackers && (len(parts) == 1 || s.Sessions() == attackers)
			})
			s.serves()
		})
	}
}

func liveBytes() int64 {
	admit.PrepareProcess() // or its ballast might come between two samples
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The first only sets pooled buffers aside.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse) //nolint:gosec // It is far below 2^63.
}

func TestRepliesThatAreNeverReadStayWithinTheMemoryLimit(t *testing.T) {
	s := newSiege(t, 1000)
	// Each 2 kB asks for 130 kB of errors.
	requests := bytes.Repeat(frame(batchOf(1000, "1")), 200)
	before := liveBytes()
	s.attack(s.URL, 64, true, upgrade, requests)
	s.until("an attacker is refused memory", s.Public().Overloaded)
	for samples := 0; samples < 10; {
		// A collection counts as live whatever is allocated while it runs, so a sample needs the validator to be still.
		spent := s.Public().Spent()
		if grown := liveBytes() - before; s.Public().Spent() != spent {
			continue
		} else if samples++; grown > siegeMemoryBytes/2 {
			t.Fatalf("memory grew by %d MiB", grown>>20)
		}
	}
	s.serves()
}

func TestStalledBodiesLeaveMemoryForOthers(t *testing.T) {
	s := newSiege(t, 1000)
	request := post(strings.Repeat(" ", 1<<20))
	s.attack(s.URL, 32, false, request[:len(request)-1])
	s.until("an attacker is refused memory", s.Public().Overloaded)
	s.serves()
	s.servesAnotherAddress()
}

// servesAnotherAddress demands that one anonymous client cannot shut out another.
func (s *siege) servesAnotherAddress() {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	other := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}
	conn, _, err := websocket.Dial(s.ctx, s.URL, &websocket.DialOptions{HTTPClient: other})
	must(s, err)
	defer conn.CloseNow() //nolint:errcheck // The test is over.
	for _, body := range []string{batchOf(100, checkCall(true)), callOf("belay_subscribe", `"notices"`)} {
		if reply := ask(s.T, conn, body); strings.Contains(reply, "overloaded") {
			s.Errorf("from another address, %.80s got %.200s", body, reply)
		}
	}
}

func TestSubscriptionsCannotAllBeSeized(t *testing.T) {
	s := newSiege(t, 1000)
	for refused := false; !refused; {
		refused = strings.Contains(ask(t, dial(t, s.URL, nil), batchOf(8, callOf("belay_subscribe", `"notices","0xffff"`))), "overloaded")
	}
	s.serves()
	s.servesAnotherAddress()
}

// manyChains takes any key for a chain's, but the entry point's.
type manyChains struct{ rpctest.Backend }

func (b *manyChains) Key(token []byte) (api.Key, bool) {
	if string(token) != rpctest.EntryKey {
		token = []byte(rpctest.SequencerKey)
	}
	return b.Backend.Key(token)
}

func TestSixHundredSequencersSubscriptionsLeaveAnEntryPointItsOwn(t *testing.T) {
	door := open(t, rpctest.NewServer(new(manyChains)))
	subscribe := func(key string, times int) {
		if reply := ask(t, dial(t, door.URL, keyed(key)), batchOf(times, callOf("belay_subscribe", `"notices","0xffff"`))); strings.Contains(reply, "error") {
			t.Fatalf("%s got %s", key, reply)
		}
	}
	for k := range 150 {
		subscribe(fmt.Sprint("chain-", k), 4) // Each has four sequencers, which spares connections.
	}
	for range 32 {
		subscribe(rpctest.EntryKey, 8)
	}
}

func TestHeldChecksCannotTakeAllOfAClientsMemory(t *testing.T) {
	s := newSiege(t, 1000)
	never := strings.NewReplacer(`"minLevel":"cross-unsafe"`, `"wait":30000,"minLevel":"finalized"`).Replace(checkCall(true))
	conn := dial(t, s.URL, nil)
	for range 500 {
		must(t, conn.Write(s.ctx, websocket.MessageText, []byte(never)))
	}
	if _, reply, _ := conn.Read(s.ctx); !strings.Contains(string(reply), "below-level") || s.Public().InUse(admit.Held) == 0 {
		t.Errorf("a check that there was no room to hold got %s", reply)
	}
	requireReply(t, s.URL, checkCall(true), validReply)
	s.serves()
	must(t, conn.CloseNow())
	s.until("the checks are let go", func() bool { return s.Public().InUse(admit.Held)+s.Public().InUse(admit.Memory) == 0 })
}

func TestHeldChecksPayForEachLookAtThem(t *testing.T) {
	s := newSiege(t, 0.01)
	never := strings.NewReplacer(`"minLevel":"cross-unsafe"`, `"wait":30000,"minLevel":"finalized"`).Replace(checkCall(true))
	s.attack(s.URL, 1, false, post(batchOf(1000, never)))
	s.until("the checks are held", func() bool { return s.Public().InUse(admit.Held) > 0 })
	for block := uint64(1000); s.Public().Waiting() == 0; block++ {
		if s.backend.Arrive(block); s.Public().InUse(admit.Held) == 0 {
			t.Fatal("they were looked at for every block, and never had to wait")
		}
		runtime.Gosched()
	}
}

func TestCallsThatWaitForAQuorumHoldUpNoSequencer(t *testing.T) {
	s := newSiege(t, 1000)
	s.attack(s.URL, 16, true, upgrade, bytes.Repeat(frame(batchOf(3, callOf("belay_halts", ""))), 100))
	s.until("many calls wait, or are refused", func() bool { return s.waiting.Load() > 512 || s.Public().Overloaded() })
	s.serves()
}

func TestIdleConnectionsMakeRoomForNewOnes(t *testing.T) {
	s := newSiege(t, 1000)
	kept := dial(t, s.URL, keyed(rpctest.SequencerKey))
	public := s.attack(s.URL, s.Room()+50, false, []byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	admin := s.attack(s.AdminURL, 256+50, false)
	s.until("those too many are closed", func() bool { return public.Load() >= 50 && admin.Load() >= 50 })
	if reply := ask(t, kept, checkCall(true)); reply != validReply {
		t.Errorf("the oldest connection, a sequencer's, got %s", reply)
	}
	s.serves()
	s.servesAnotherAddress()
}

func TestOneKeyCannotTakeAnothersShare(t *testing.T) {
	s := newSiege(t, 1000)
	request := withHeader(post(strings.Repeat(" ", 1<<20)), "Authorization: Bearer "+rpctest.EntryKey)
	s.attack(s.URL, 32, false, request[:len(request)-1])
	s.until("the other key is refused memory", s.Keyed().Overloaded)
	s.serves()
}

func TestOnlyAllowedSitesAreServed(t *testing.T) {
	sites := rpc.Sites{Hosts: []string{"belay.example"}, Origins: []string{"https://app.example"}}
	door := open(t, rpc.New(new(rpctest.Backend), rpc.Options{JWTSecret: rpctest.Secret, Sites: sites}))
	for _, c := range []struct {
		host, origin string
		allowed      bool
	}{
		{"localhost:9650", "", true}, {"10.0.0.7:9650", "", true}, {"[::1]:9650", "", true}, {"Belay.Example", "", true},
		{"belay.example:9650", "http://belay.example:9650", true}, {"localhost", "https://app.example", true},
		{"evil.example", "", false}, {"evil.example", "http://evil.example", false}, {"localhost", "https://evil.example", false},
		{"localhost:9650", "http://localhost:8080", false}, {"localhost", "null", false},
	} {
		header := operator(t)
		if c.origin != "" {
			header.Set("Origin", c.origin)
		}
		for _, url := range []string{door.URL, door.AdminURL} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(checkCall(true)))
			must(t, err)
			request.Host, request.Header = c.host, header
			response, err := http.DefaultClient.Do(request)
			must(t, err)
			must(t, response.Body.Close())
			conn, _, err := websocket.Dial(t.Context(), url, &websocket.DialOptions{Host: c.host, HTTPHeader: header})
			if err == nil {
				_ = conn.CloseNow()
			}
			if (response.StatusCode == http.StatusOK) != c.allowed || (err == nil) != c.allowed {
				t.Errorf("%+v got %s, and for a WebSocket %v", c, response.Status, err)
			}
			if granted := response.Header.Get("Access-Control-Allow-Origin"); url == door.URL && c.origin != "" && (granted == c.origin) != c.allowed {
				t.Errorf("%+v is granted to %q", c, granted)
			}
		}
	}
	if status, _ := fetch(t, http.MethodOptions, door.URL, http.Header{"Origin": {"https://app.example"}}, ""); status != http.StatusOK {
		t.Errorf("a browser's preflight got %d", status)
	}
}
