package rpc_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

// anyKey takes every token for a key.
type anyKey struct{ rpctest.Backend }

func (*anyKey) Key(token []byte) (api.Key, bool) { return api.Key{Name: string(token)}, true }

// BenchmarkPush times a notice that lists 120 chains, until each one's sequencer has read its part over loopback.
func BenchmarkPush(b *testing.B) {
	backend := new(anyKey)
	door := open(b, rpctest.NewServer(backend))
	block := rpctest.Block(1 << 24)
	heads := api.Heads{LocalUnsafe: block, CrossUnsafe: block, CrossSafe: block, Finalized: block}
	var falls []api.Fall
	var sequencers []*websocket.Conn
	for i := range 120 {
		id := message.ChainIDFromUint64(uint64(i) + 1)
		falls = append(falls, api.Fall{
			ChainID: id, FirstReplaced: block, LastReplaced: block, RebuildOn: block, Old: heads, New: heads,
			Via: &api.ChainBlock{ChainID: id, Block: *block},
		})
		header := http.Header{"Authorization": {fmt.Sprint("Bearer key-", i)}}
		conn, _, err := websocket.Dial(b.Context(), "ws"+strings.TrimPrefix(door.URL, "http"), &websocket.DialOptions{HTTPHeader: header}) //nolint:bodyclose // Dial closes it.
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = conn.CloseNow() })
		call := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"belay_subscribe","params":["notices","0x0","%#x"]}`, i+1)
		if err := conn.Write(b.Context(), websocket.MessageText, []byte(call)); err != nil {
			b.Fatal(err)
		}
		sequencers = append(sequencers, conn)
	}
	readAll := func(want string) {
		for _, conn := range sequencers {
			if _, text, err := conn.Read(b.Context()); err != nil || !strings.Contains(string(text), want) {
				b.Fatalf("%s, %v", text, err)
			}
		}
	}
	readAll(`"result"`)
	var took time.Duration
	for b.Loop() {
		time.Sleep(5 * time.Millisecond) // All wait for the next notice again.
		began := time.Now()
		backend.Publish(falls...)
		readAll(`"rebuildOn"`)
		took += time.Since(began)
	}
	b.ReportMetric(float64(took.Nanoseconds())/float64(b.N), "ns/op")
}
