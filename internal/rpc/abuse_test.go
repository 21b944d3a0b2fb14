package rpc_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/test/eventually"
)

const validReply = `{"jsonrpc":"2.0","id":1,"result":{"verdict":"valid","level":"cross-unsafe","notice":"0x0"}}`

func awaitInUse(t *testing.T, server *rpc.Server, resource admit.Resource, want int64) {
	t.Helper()
	eventually.Holds(t, fmt.Sprintf("%d of resource %d is in use", want, resource), func() bool { return server.Public().InUse(resource) == want })
}

func awaitSessions(t *testing.T, server *rpc.Server, want int64) {
	t.Helper()
	eventually.Holds(t, fmt.Sprint(want, " WebSockets are open"), func() bool { return server.Sessions() == want })
}

func requireReply(t *testing.T, url, body, want string) {
	t.Helper()
	if reply := overHTTP(t, url, nil, body); !strings.Contains(reply, want) {
		t.Errorf("got %.200s, want %s", reply, want)
	}
}

// begin sends the start of a request that announces a body of some length.
func begin(t *testing.T, url string, length int, sent string) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", length, sent)
	must(t, err)
	return conn
}

func TestFloodOfForgedChecksLeavesHonestAnswersRight(t *testing.T) {
	t.Parallel()
	server := rpc.New(new(rpctest.Backend), rpc.Options{Limits: rpc.Limits{PublicCores: 0.05}})
	door := open(t, server)
	forged := batchOf(200, strings.Replace(checkCall(false), `"payloadHash":"0x0`, `"payloadHash":"0xf`, 1))
	var flood sync.WaitGroup
	for range 16 {
		flood.Go(func() {
			for range 10 {
				reply := overHTTP(t, door.URL, nil, forged)
				refusedWhole := !strings.HasPrefix(reply, "[") && strings.Contains(reply, "-321401")
				if strings.Count(reply, "no-such-log") != 200 && !refusedWhole {
					t.Errorf("forged checks got %.200s", reply)
				}
			}
		})
	}
	for answered := 0; answered < 20; {
		if reply := overHTTP(t, door.URL, nil, checkCall(true)); reply == validReply {
			answered++
		} else if !strings.Contains(reply, `"retry","reason":"overloaded"`) {
			t.Fatalf("an honest check got %s", reply)
		}
	}
	flood.Wait()
	awaitInUse(t, server, admit.Memory, 0)
}

func TestLongBodiesAndBatchesAreRefused(t *testing.T) {
	door := open(t, rpctest.NewServer(new(rpctest.Backend)))
	if reply := overHTTP(t, door.URL, nil, batchOf(1000, checkCall(true))); reply != batchOf(1000, validReply) {
		t.Errorf("the longest batch got %.200s", reply)
	}
	requireReply(t, door.URL, batchOf(1001, checkCall(true)), "1 to 1000 calls")
	requireReply(t, door.URL, strings.Repeat(" ", 4<<20+1), "bytes at most")
	if reply := overWebSocket(t, door.URL, nil, strings.Repeat(" ", 4<<20+1)); !strings.Contains(reply, "bytes at most") {
		t.Errorf("over a WebSocket, got %s", reply)
	}
}

func TestStalledBodiesHoldOnlyWhatTheySent(t *testing.T) {
	server := rpctest.NewServer(new(rpctest.Backend))
	server.SetTransferTimeout(time.Hour)
	door := open(t, server)
	const sent = 100 << 10
	stalled := []net.Conn{begin(t, door.URL, 4<<20, "["), begin(t, door.URL, 4<<20, strings.Repeat(" ", sent))}
	eventually.Holds(t, "what was sent is held", func() bool { return server.Public().InUse(admit.Memory) > sent })
	requireReply(t, door.URL, checkCall(true), validReply)
	// Each may have been given the buffers of an earlier request.
	if held := server.Public().InUse(admit.Memory); held > 3<<20 {
		t.Errorf("they announced 8 MiB, and hold %d bytes", held)
	}
	for _, conn := range stalled {
		must(t, conn.Close())
	}
	awaitInUse(t, server, admit.Memory, 0)
}

func TestSlowSendersAreDropped(t *testing.T) {
	server := rpctest.NewServer(new(rpctest.Backend))
	server.SetTransferTimeout(time.Second)
	door := open(t, server)
	socket := dial(t, door.URL, nil)
	unfinished, err := socket.Writer(t.Context(), websocket.MessageText)
	must(t, err)
	_, err = unfinished.Write(make([]byte, 100_000))
	must(t, err)

	var senders sync.WaitGroup
	for _, conn := range []net.Conn{
		begin(t, door.URL, 10_000, ""),
		begin(t, door.URL, 1<<20, strings.Repeat(" ", 100_000)),
		begin(t, door.AdminURL, 10_000, ""),
	} {
		senders.Go(func() {
			// Each byte comes in good time, but the whole never does.
			for range 600 {
				if _, err := io.WriteString(conn, " "); err != nil {
					return
				}
				time.Sleep(100 * time.Millisecond)
			}
			t.Error("a slow sender was kept for a minute")
		})
	}
	requireReply(t, door.URL, checkCall(true), validReply)
	senders.Wait()
	awaitSessions(t, server, 0)
	awaitInUse(t, server, admit.Memory, 0)
}

func TestClientsThatNeverReadAreDropped(t *testing.T) {
	backend := new(rpctest.Backend)
	server := rpctest.NewServer(backend)
	server.SetTransferTimeout(2 * time.Second)
	door := open(t, server)
	const subscribe = `{"jsonrpc":"2.0","id":1,"method":"belay_subscribe","params":["notices","0x0"]}`
	deaf, honest := dial(t, door.URL, nil), dial(t, door.URL, nil)
	ask(t, deaf, subscribe)
	ask(t, honest, subscribe)
	// Together these are far more than a socket's buffers hold.
	for number := 1; number <= 160; number++ {
		backend.Publish(make([]api.Fall, 400)...)
		_, text, err := honest.Read(t.Context())
		if must(t, err); !strings.Contains(string(text), fmt.Sprintf(`"result":{"number":"%#x"`, number)) {
			t.Fatalf("notice %d is %.200s", number, text)
		}
	}
	awaitInUse(t, server, admit.Subscriptions, 1)
	awaitSessions(t, server, 1)

	body := batchOf(128, `{"jsonrpc":"2.0","id":1,"method":"belay_notices"}`)
	begin(t, door.URL, len(body), body)
	for server.Public().InUse(admit.Memory) < 1<<20 {
		time.Sleep(time.Millisecond)
	}
	awaitInUse(t, server, admit.Memory, 0)
}

func TestDeeplyNestedRequestsAreRefused(t *testing.T) {
	door := open(t, rpctest.NewServer(new(rpctest.Backend)))
	nested := func(depth int) string { return strings.Repeat(`{"":`, depth) + "0" + strings.Repeat("}", depth) }
	withExtra := func(depth int) string { return `{"extra":` + nested(depth-1) + "," + checkCall(true)[1:] }
	requireReply(t, door.URL, withExtra(32), validReply)
	const refusal = `"code":-32600,"message":"JSON may be nested 32 deep at most"`
	for _, body := range []string{withExtra(33), nested(9990), nested(9990) + "x"} {
		requireReply(t, door.URL, body, refusal)
		if reply := overWebSocket(t, door.URL, nil, body); !strings.Contains(reply, refusal) {
			t.Errorf("over a WebSocket, got %s", reply)
		}
	}
}

// Notices and exposures add these counts up.
func TestADeclarationOfMoreMessagesThanABlockCanHaveIsRefused(t *testing.T) {
	door := open(t, rpctest.NewServer(new(rpctest.Backend)))
	block := `{"number":"0x9","hash":"0x` + strings.Repeat("9", 64) + `"}`
	for count, want := range map[string]string{"0xffffffff": `"result":null`, "0xffffffffffffffff": "messages at most"} {
		declare := callOf("belay_declareLinks", `"901",{"block":`+block+`,"links":[],"messages":"`+count+`"}`)
		if reply := overHTTP(t, door.URL, keyed(rpctest.SequencerKey), declare); !strings.Contains(reply, want) {
			t.Errorf("%s messages get %s", count, reply)
		}
	}
}
