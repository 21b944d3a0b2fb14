package rpc_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
)

const validReply = `{"jsonrpc":"2.0","id":1,"result":{"verdict":"valid","level":"cross-unsafe","notice":"0x0"}}`

func awaitInUse(t *testing.T, server *rpc.Server, budget string, want int64) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); server.InUse(budget) != want; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s in use: %d, want %d", budget, server.InUse(budget), want)
		}
	}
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
	_, err = fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: belay\r\nContent-Length: %d\r\n\r\n%s", length, sent)
	must(t, err)
	return conn
}

func TestFloodOfForgedChecksLeavesHonestAnswersRight(t *testing.T) {
	server := rpctest.NewServer(new(rpctest.Backend))
	server.SetBudget("claims", 300)
	door := open(t, server)
	forged := batchOf(200, strings.Replace(checkCall(false), `"payloadHash":"0x0`, `"payloadHash":"0xf`, 1))
	var flood sync.WaitGroup
	for range 16 {
		flood.Go(func() {
			for range 10 {
				reply := overHTTP(t, door.URL, nil, forged)
				if strings.Count(reply, "no-such-log") != 200 && strings.Count(reply, "overloaded") != 200 {
					t.Errorf("forged checks got %.200s", reply)
				}
			}
		})
	}
	for answered := 0; answered < 100; {
		if reply := overHTTP(t, door.URL, nil, checkCall(true)); reply == validReply {
			answered++
		} else if !strings.Contains(reply, `"retry","reason":"overloaded"`) {
			t.Fatalf("an honest check got %s", reply)
		}
	}
	flood.Wait()
	awaitInUse(t, server, "claims", 0)
	awaitInUse(t, server, "body_bytes", 0)
}

// stuck answers no check until it is released.
type stuck struct {
	rpctest.Backend
	release chan struct{}
}

func (s *stuck) Check(questions []rpc.Question, answers []api.Answer) {
	<-s.release
	s.Backend.Check(questions, answers)
}

func TestOverloadAnswersRetryAndSparesTheOperator(t *testing.T) {
	backend := &stuck{release: make(chan struct{})}
	server := rpctest.NewServer(backend)
	server.SetBudget("claims", 10)
	server.SetBudget("calls", 0)
	server.SetBudget("websockets", 0)
	door := open(t, server)
	var held sync.WaitGroup
	held.Go(func() { requireReply(t, door.URL, batchOf(10, checkCall(true)), "halted") })
	awaitInUse(t, server, "claims", 10)

	requireReply(t, door.URL, checkCall(true), `{"verdict":"retry","reason":"overloaded"}`)
	requireReply(t, door.URL, `{"jsonrpc":"2.0","id":1,"method":"belay_status"}`, "-321401")
	if _, response, err := websocket.Dial(t.Context(), door.URL, nil); err == nil || response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("one WebSocket too many got %v", err)
	}
	if reply := overHTTP(t, door.AdminURL, operator(t), `{"jsonrpc":"2.0","id":1,"method":"admin_halt","params":[{}]}`); !strings.Contains(reply, `"result":"0x1"`) {
		t.Errorf("a halt got %s", reply)
	}
	close(backend.release)
	held.Wait()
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
	server.SetBudget("body_bytes", 1000)
	door := open(t, server)
	begin(t, door.URL, 4<<20, "[")
	hog := begin(t, door.URL, 4<<20, strings.Repeat(" ", 16<<10+1000))
	awaitInUse(t, server, "body_bytes", 1000)
	requireReply(t, door.URL, checkCall(true), validReply)
	requireReply(t, door.URL, strings.Repeat(" ", 16<<10+1), "-321401")
	must(t, hog.Close())
	awaitInUse(t, server, "body_bytes", 0)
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
	awaitInUse(t, server, "websockets", 0)
	awaitInUse(t, server, "body_bytes", 0)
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
	awaitInUse(t, server, "subscriptions", 1)
	awaitInUse(t, server, "websockets", 1)

	body := batchOf(2, `{"jsonrpc":"2.0","id":1,"method":"belay_notices"}`)
	begin(t, door.URL, len(body), body)
	for server.InUse("reply_bytes") == 0 {
		time.Sleep(time.Millisecond)
	}
	awaitInUse(t, server, "reply_bytes", 0)
}
