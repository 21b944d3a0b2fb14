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

// firstPause comes before the first retry. Each next is twice as long.
const firstPause = 2 * time.Millisecond

// caller is one HTTP/1.1 connection, or one user of a client.
// It waits for each reply before it sends another request.
type caller struct {
	addr string
	// authorization is a whole line of the header, or empty.
	authorization string
	deck          *deck
	random        *rand.Rand
	onStream

	conn          net.Conn
	in            *bufio.Reader
	body, request []byte
	response      fasthttp.Response
	cards         []*card
	samples       []sample
}

func newCaller(url string, batch int, d *deck, random *rand.Rand) *caller {
	return &caller{addr: strings.TrimPrefix(url, "http://"), deck: d, random: random, cards: make([]*card, batch)}
}

// serve sends a request for each time that is due, until end, and returns how long the right answers took.
func (c *caller) serve(due <-chan time.Time, end time.Time) ([]sample, error) {
	c.samples = nil
	_ = c.connect(end) // Before the load begins. If it fails, each request tries again.
	for at := range due {
		if time.Now().After(end) || c.conn == nil && c.connect(end) != nil {
			continue
		}
		for i := range c.cards {
			c.cards[i] = c.deck.draw(c.random)
		}
		if err := c.ask(at); err != nil {
			return nil, err
		}
	}
	return c.samples, nil
}

// ask sends the cards, and again those that get a retry, for as long as they could still be in time.
func (c *caller) ask(due time.Time) error {
	askOnce := c.askInJSON
	if c.client != nil {
		askOnce = c.askOnStream
	}
	for open, pause := c.cards, firstPause; ; pause *= 2 {
		left, err := askOnce(open, due)
		if open = left; len(open) == 0 || time.Since(due)+pause > Bound {
			return err
		}
		time.Sleep(pause)
	}
}

func (c *caller) askInJSON(asked []*card, due time.Time) ([]*card, error) {
	c.compose(asked)
	if c.exchange() != nil {
		c.hangUp()
		return nil, nil //nolint:nilerr // They stay unanswered, which is slow but not wrong.
	}
	left, err := retried(c.response.Body(), asked)
	if err != nil {
		return nil, fmt.Errorf("%w\nasked: %s", err, c.body)
	}
	c.samples = append(c.samples, sample{time.Since(due), len(asked) - len(left)})
	return left, nil
}

func (c *caller) connect(until time.Time) error {
	if c.client != nil {
		return nil
	}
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

func (c *caller) compose(cards []*card) {
	now := uint64(time.Now().Unix())
	if len(c.cards) == 1 {
		c.body = appendInterop(c.body[:0], cards[0], now)
		return
	}
	c.body = append(c.body[:0], '[')
	for id, one := range cards {
		c.body = append(appendBelay(c.body, id, one, now), ',')
	}
	c.body[len(c.body)-1] = ']'
}

func (c *caller) exchange() error {
	c.request = fmt.Appendf(c.request[:0], "POST / HTTP/1.1\r\nHost: %s\r\nUser-Agent: meridian\r\nAccept: application/json\r\n"+
		"%sContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", c.addr, c.authorization, len(c.body), c.body)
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
