package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/audit/record"
)

const (
	firstSenders     = 24 // at each validator
	mostSenders      = 768
	floodConnections = 2500 // held open at each: more than the public may have
	floodBatch       = 500
)

// Flood sends every validator's public listener all that it can, until the context ends: with the key of a
// chain's sequencer, or with none if that is zero. It gives the number of requests that each one turned away.
func (cs *Clients) Flood(ctx context.Context, keyOf record.ChainID) (refused map[string]int) {
	refused = map[string]int{}
	bodies := cs.floodBodies()
	cs.everywhere(func(c *client) {
		count := c.flood(ctx, cs.keys[keyOf], bodies)
		cs.mu.Lock()
		defer cs.mu.Unlock()
		refused[c.validator.Name] = count
	})
	return refused
}

// flood doubles its senders until the validator turns a request away. A fixed number once proved nothing.
func (c *client) flood(ctx context.Context, key string, bodies [][]byte) (refused int) {
	var count atomic.Int64
	var senders sync.WaitGroup
	senders.Go(func() { c.hoard(ctx) })
	via := &http.Client{Transport: &http.Transport{DialContext: c.dial, MaxIdleConnsPerHost: mostSenders}}
	defer via.CloseIdleConnections()
	for started := 0; started < mostSenders && count.Load() == 0 && ctx.Err() == nil; time.Sleep(600 * time.Millisecond) {
		for goal := max(firstSenders, 2*started); started < goal; started++ {
			senders.Go(func() {
				for ctx.Err() == nil {
					if body := pick(bodies); c.turnedAway(ctx, via, key, body) && body[1] != '[' { // Junk deserves it.
						count.Add(1)
					}
				}
			})
		}
	}
	senders.Wait()
	return int(count.Load())
}

// floodBodies are large batches of real checks, of forged ones that wait and of costly reads, and junk.
func (cs *Clients) floodBodies() (bodies [][]byte) {
	head := cs.world.Now().Published[record.FirstChain]
	forged := about(head)
	forged.Messages[0].Number, forged.Wait = head.Number+1000, time.Second
	for _, call := range []object{
		{"method": "belay_check", "params": request(about(head.At(0))).Args},
		{"method": "belay_check", "params": request(forged).Args},
		{"method": "belay_status"},
		{"method": "rpc.discover"},
	} {
		call["jsonrpc"], call["id"] = "2.0", 1
		body, _ := json.Marshal(slices.Repeat([]object{call}, floodBatch)) // It holds only what JSON can.
		bodies = append(bodies, body)
	}
	return append(bodies, bytes.Repeat([]byte("["), 1<<20))
}

func (c *client) turnedAway(ctx context.Context, via *http.Client, key string, body []byte) bool {
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.validator.RPC, bytes.NewReader(body))
	if err != nil {
		return false
	}
	post.Header.Set("Content-Type", "application/json")
	if key != "" {
		post.Header.Set("Authorization", "Bearer "+key)
	}
	reply, err := via.Do(post)
	if err != nil {
		return ctx.Err() == nil // It hung up.
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body) // The validator may hang up on a flood.
	return reply.StatusCode == http.StatusServiceUnavailable || bytes.Contains(text, []byte(`"reason":"overloaded"`))
}

// hoard opens connections, begins a request on each, and never finishes it.
func (c *client) hoard(ctx context.Context) {
	var held []net.Conn
	for ; len(held) < floodConnections && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if conn, err := c.validator.Dial(c.validator.RPC); err == nil {
			_, _ = io.WriteString(conn, "POST / HTTP/1.1\r\n") // The validator may have hung up.
			held = append(held, conn)
		}
	}
	<-ctx.Done()
	for _, conn := range held {
		conn.Close()
	}
}
