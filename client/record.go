package client

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// delivery says how to send a call whose reply waits for the agreed log. Such a call stays out of the race that reads
// use. There it would count as slow, and turn checks away from a sound validator.
type delivery struct {
	// copies is how many validators are asked at once.
	copies int
	// widenEvery, unless zero, is how often one more is asked while there is no answer.
	widenEvery time.Duration
	// pause comes before a validator is asked again.
	pause time.Duration
}

// record sends a call until a validator takes it or refuses it for good, or ctx ends. When one fails, the next is asked.
func (c *Client) record(ctx context.Context, d delivery, result any, method string, params ...any) error {
	body, err := encodeRequest(method, params...)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idle, asked := c.router.trustedFirst(), map[*validator]bool{}
	replies := make(chan reply[returned], len(idle))
	askNext := func() {
		if len(idle) == 0 || ctx.Err() != nil {
			return
		}
		v, again := idle[0], asked[idle[0]]
		idle, asked[v] = idle[1:], true
		c.spawn(func() {
			if !again || sleep(ctx, d.pause) {
				replies <- reply[returned]{from: v, result: v.call(c.options.Timeout, body)}
			}
		})
	}
	for range d.copies {
		askNext()
	}
	widen := time.Tick(d.widenEvery)
	for failures := 0; ; askNext() {
		select {
		case got := <-replies:
			if got.result.settled() {
				return got.result.into(result)
			}
			idle, err, failures = append(idle, got.from), got.result.err, failures+1
			// One validator alone may have yet to learn of a new key.
			if errors.Is(err, ErrUnauthorized) && failures >= len(c.validators) {
				return err
			}
		case <-widen:
		case <-c.closing.Done():
			return ErrClosed
		case <-ctx.Done():
			if err == nil {
				return ctx.Err()
			}
			return fmt.Errorf("%w, after: %w", ctx.Err(), err)
		}
	}
}
