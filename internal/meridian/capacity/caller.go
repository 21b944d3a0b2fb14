package capacity

import (
	"bufio"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
)

// caller is one HTTP/1.1 connection. It waits for each reply before it sends another request.
type caller struct {
	addr   string
	deck   *deck
	random *rand.Rand

	conn          net.Conn
	in            *bufio.Reader
	body, request []byte
	response      fasthttp.Response
	// forged says, for each check of the request, whether the right answer is invalid.
	forged []bool
}

func newCaller(url string, batch int, d *deck, random *rand.Rand) *caller {
	return &caller{addr: strings.TrimPrefix(url, "http://"), deck: d, random: random, forged: make([]bool, batch)}
}

// serve sends a request for each time that is due, until end, and returns how long the right answers took.
func (c *caller) serve(due <-chan time.Time, end time.Time) (samples []sample, _ error) {
	_ = c.connect(end) // Before the load begins. If it fails, each request tries again.
	for at := range due {
		now := time.Now()
		if now.After(end) || c.conn == nil && c.connect(end) != nil {
			continue
		}
		c.compose(uint64(now.Unix()))
		if c.exchange() != nil {
			c.hangUp()
			continue
		}
		right, err := countRight(c.response.Body(), c.forged)
		if err != nil {
			return nil, fmt.Errorf("%w\nasked: %s", err, c.body)
		}
		samples = append(samples, sample{time.Since(at), right})
	}
	return samples, nil
}

func (c *caller) connect(until time.Time) error {
	if c.conn == nil {
		conn, err := net.DialTimeout("tcp", c.addr, time.Until(until))
		if err != nil {
			return err
		}
		c.conn, c.in = conn, bufio.NewReader(conn)
	}
	return c.conn.SetDeadline(until)
}

func (c *caller) hangUp() {
	if c.conn != nil {
		_, c.conn = c.conn.Close(), nil
	}
}

func (c *caller) compose(now uint64) {
	var drawn *card
	if len(c.forged) == 1 {
		drawn, c.forged[0] = c.deck.draw(c.random)
		c.body = appendInterop(c.body[:0], drawn, now)
		return
	}
	c.body = append(c.body[:0], '[')
	for id := range c.forged {
		drawn, c.forged[id] = c.deck.draw(c.random)
		c.body = append(appendBelay(c.body, id, drawn, now), ',')
	}
	c.body[len(c.body)-1] = ']'
}

func (c *caller) exchange() error {
	c.request = fmt.Appendf(c.request[:0], "POST / HTTP/1.1\r\nHost: %s\r\nUser-Agent: meridian\r\nAccept: application/json\r\n"+
		"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", c.addr, len(c.body), c.body)
	if _, err := c.conn.Write(c.request); err != nil {
		return err
	}
	if err := c.response.Read(c.in); err != nil {
		return err
	}
	if c.response.StatusCode() != fasthttp.StatusOK {
		return errors.New("refused")
	}
	return nil
}
