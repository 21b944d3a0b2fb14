package flood

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/meridian-network/belay/meridian/internal/sleep"
)

const (
	// callers is how many connections carry a flood of requests.
	callers = 512
	// A deck is this many requests, which are sent again and again until the next deck is drawn.
	deckSize   = 128
	deckLasts  = time.Second
	batchCalls = 100
	// replyPatience is how long an attacker waits for a reply before it tries a new connection.
	replyPatience = 3 * time.Second
)

// shot is a request as it goes on the wire, and the number of calls in it.
type shot struct {
	text  []byte
	calls int
}

// calling is a flood of requests.
type calling struct {
	*flood
	began time.Time
	deck  atomic.Pointer[[]shot]
}

func (f *flood) newCalling(ctx context.Context) *calling {
	c := &calling{flood: f, began: time.Now()}
	c.drawDeck()
	go func() {
		for sleep.For(ctx, deckLasts) {
			c.drawDeck()
		}
	}()
	return c
}

// drawDeck makes one request in four a batch, so that most calls come in batches, which cost an attacker least.
func (c *calling) drawDeck() {
	deck := make([]shot, deckSize)
	for i := range deck {
		calls := [][]byte{c.draw()}
		for i%4 == 0 && len(calls) < batchCalls && len(calls[len(calls)-1]) < bulkyBytes {
			calls = append(calls, c.draw())
		}
		body := calls[0]
		if len(calls) > 1 {
			body = fmt.Appendf(nil, "[%s]", bytes.Join(calls, []byte(",")))
		}
		const format = "POST / HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
		deck[i] = shot{fmt.Appendf(nil, format, c.Target, len(body), body), len(calls)}
	}
	c.deck.Store(&deck)
}

// call sends one request after another, while the flood as a whole is behind its rate.
func (c *calling) call(ctx context.Context, conn net.Conn, _ int) {
	var reply fasthttp.Response
	for in := bufio.NewReader(conn); ctx.Err() == nil; {
		if float64(c.requests.Load()) > c.Size*time.Since(c.began).Seconds() {
			sleep.For(ctx, rand.N(50*time.Millisecond))
			continue
		}
		next := (*c.deck.Load())[rand.IntN(deckSize)]
		c.requests.Add(int64(next.calls))
		_ = conn.SetDeadline(time.Now().Add(replyPatience)) // It fails only once the connection is closed.
		if _, err := conn.Write(next.text); err != nil || reply.Read(in) != nil || reply.ConnectionClose() {
			return
		}
	}
}
