package rpc_test

import (
	"bytes"
	"context"
	"flag"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/golang-jwt/jwt/v5"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

var rewrite = flag.Bool("rewrite", false, "regenerate the replies in testdata/*.txt")

// TestTranscripts pins the wire. In a transcript, "-->" goes to the public
// listener, "==>" to the admin one, and "<--" is the reply, byte for byte.
func TestTranscripts(t *testing.T) {
	for path, want := range transcripts(t) {
		for name, send := range map[string]func(*testing.T, string, http.Header, string) string{"http": overHTTP, "websocket": overWebSocket} {
			t.Run(filepath.Base(path)+"/"+name, func(t *testing.T) {
				backend := new(rpctest.Backend)
				backend.Publish()
				backend.Publish()
				backend.Forget(1)
				server := rpctest.NewServer(backend)
				server.HandleOperations(new(rebuildRecords))
				door := open(t, server)
				var got strings.Builder
				for line := range strings.Lines(want) {
					if strings.HasPrefix(line, "<--") {
						continue
					}
					got.WriteString(line)
					if body, ok := strings.CutPrefix(line, "--> "); ok {
						got.WriteString("<-- " + send(t, door.URL, nil, body) + "\n")
					} else if body, ok := strings.CutPrefix(line, "==> "); ok {
						got.WriteString("<-- " + send(t, door.AdminURL, operator(t), body) + "\n")
					}
				}
				if *rewrite {
					must(t, os.WriteFile(path, []byte(got.String()), 0o644))
				} else if got.String() != want {
					t.Errorf("the replies differ; review them with -rewrite and git diff:\n%s", &got)
				}
			})
		}
	}
}

// rebuildRecords keeps the record of one chain's rebuild, and has no other operation.
type rebuildRecords struct {
	rpc.Operations
	record latest.Value[api.RebuildRecord]
}

func (r *rebuildRecords) RebuildRecord(context.Context, message.ChainID) (api.RebuildRecord, error) {
	return r.record.Load(), nil
}

func (r *rebuildRecords) SetRebuildRecord(_ context.Context, change api.RebuildRecordChange) error {
	r.record.Store(change.Record)
	return nil
}

func TestNotificationsGetNoReply(t *testing.T) {
	server := rpctest.NewServer(new(rpctest.Backend))
	const notification = `{"jsonrpc":"2.0","method":"belay_node"}`
	for _, body := range []string{notification, "[" + notification + "," + notification + "]"} {
		if reply := server.Answer(nil, []byte(body)); len(reply) > 0 {
			t.Errorf("%s got %s", body, reply)
		}
	}
}

func transcripts(t testing.TB) map[string]string {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("no transcripts")
	}
	texts := map[string]string{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		must(t, err)
		texts[path] = string(text)
	}
	return texts
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, server *rpc.Server) rpctest.Door {
	door := rpctest.Open(server)
	t.Cleanup(door.Stop)
	t.Cleanup(http.DefaultClient.CloseIdleConnections)
	return door
}

func signed(t *testing.T, method jwt.SigningMethod, key any, claims jwt.MapClaims) http.Header {
	token, err := jwt.NewWithClaims(method, claims).SignedString(key)
	must(t, err)
	return http.Header{"Authorization": {"Bearer " + token}}
}

func operator(t *testing.T) http.Header {
	return signed(t, jwt.SigningMethodHS256, rpctest.Secret[:], jwt.MapClaims{"iat": time.Now().Unix(), "id": "ada"})
}

func fetch(t *testing.T, method, url string, header http.Header, body string) (status int, reply string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	must(t, err)
	if header != nil {
		request.Header = header
	}
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(bytes.TrimSpace(text))
}

func overHTTP(t *testing.T, url string, header http.Header, body string) string {
	t.Helper()
	_, reply := fetch(t, http.MethodPost, url, header, body)
	return reply
}

func dial(t *testing.T, url string, header http.Header) *websocket.Conn {
	t.Helper()
	conn, _, err := websocket.Dial(t.Context(), url, &websocket.DialOptions{HTTPHeader: header})
	must(t, err)
	conn.SetReadLimit(-1)
	t.Cleanup(func() { _ = conn.CloseNow() })
	return conn
}

func ask(t *testing.T, conn *websocket.Conn, body string) string {
	t.Helper()
	must(t, conn.Write(t.Context(), websocket.MessageText, []byte(body)))
	_, reply, err := conn.Read(t.Context())
	must(t, err)
	return string(reply)
}

func overWebSocket(t *testing.T, url string, header http.Header, body string) string {
	return ask(t, dial(t, url, header), body)
}
