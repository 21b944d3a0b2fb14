// Package flood is the sender of a flood. It runs as a process of its own, beside one validator. In the
// audit's process it would hold up the chains' nodes, and use up the files that their connections need.
package flood

import (
	"bytes"
	"encoding/gob"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
)

// Flag makes the audit's program a sender.
const Flag = "send-flood"

const (
	firstSenders      = 24
	mostSenders       = 3072
	subscriptionsEach = 8
	heldConnections   = 2500 // more than the public may have
	// subscribersStart is their lead on the senders, behind whose requests few of them would get to subscribe.
	subscribersStart = 3 * time.Second
)

// Plan is what to send, and where.
type Plan struct {
	Address  string
	Key      string // may be empty
	Requests [][]byte
	Junk     []byte
	// Subscribe makes the connections that are held open subscriptions which are never read, and not unfinished requests.
	Subscribe bool
}

// Send reads a Plan from standard input, and floods until that is closed. It writes a byte to standard output for
// each request that is turned away, and doubles its senders until one is. A fixed number once proved nothing.
func Send() error {
	var p Plan
	if err := gob.NewDecoder(os.Stdin).Decode(&p); err != nil {
		return err
	}
	go p.hoard()
	go func() {
		if p.Subscribe {
			time.Sleep(subscribersStart)
		}
		var bitten atomic.Bool
		via := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: mostSenders}}
		for started := 0; started < mostSenders && !bitten.Load(); time.Sleep(600 * time.Millisecond) {
			for goal := max(firstSenders, 2*started); started < goal; started++ {
				go p.send(via, &bitten)
			}
		}
	}()
	_, err := io.Copy(io.Discard, os.Stdin)
	return err
}

func (p *Plan) send(via *http.Client, bitten *atomic.Bool) {
	for {
		if i := rand.IntN(len(p.Requests) + 1); i == len(p.Requests) {
			p.turnedAway(via, p.Junk) // It deserves to be, so that proves nothing.
		} else if p.turnedAway(via, p.Requests[i]) {
			bitten.Store(true)
			_, _ = os.Stdout.WriteString(".") // It fails only once the audit has ended.
		}
	}
}

func (p *Plan) turnedAway(via *http.Client, body []byte) bool {
	post, err := http.NewRequest(http.MethodPost, "http://"+p.Address, bytes.NewReader(body))
	if err != nil {
		return false
	}
	post.Header.Set("Content-Type", "application/json")
	if p.Key != "" {
		post.Header.Set("Authorization", "Bearer "+p.Key)
	}
	reply, err := via.Do(post)
	if err != nil {
		return true // It hung up.
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body) // The validator may hang up on a flood.
	return reply.StatusCode == http.StatusServiceUnavailable || bytes.Contains(text, []byte(`"reason":"overloaded"`))
}

// hoard opens connections, and on each begins a request that never ends.
func (p *Plan) hoard() {
	for held := 0; held < heldConnections; time.Sleep(time.Millisecond) {
		if conn, err := net.Dial("tcp", p.Address); err == nil {
			if held++; p.Subscribe {
				go p.subscribe(conn)
			} else {
				_, _ = io.WriteString(conn, "POST / HTTP/1.1\r\n") // The validator may have hung up.
			}
			defer conn.Close()
		}
	}
	select {}
}

// subscribe asks for every notice from the first, as often as one connection may.
func (p *Plan) subscribe(conn net.Conn) {
	const request = `{"jsonrpc": "2.0", "id": 1, "method": "belay_subscribe", "params": ["notices", "0x0"]}`
	dialer := websocket.Dialer{NetDial: func(_, _ string) (net.Conn, error) { return conn, nil }}
	socket, _, err := dialer.Dial("ws://"+p.Address, nil) //nolint:bodyclose // The socket takes the connection over.
	for i := 0; i < subscriptionsEach && err == nil; i++ {
		err = socket.WriteMessage(websocket.TextMessage, []byte(request))
	}
}
