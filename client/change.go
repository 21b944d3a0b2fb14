package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// changeHedge is how long one validator has a change before the next is sent it too.
const changeHedge = 20 * time.Millisecond

// IsRefusal reports whether an error of an [Admin] shows that the call has changed nothing, and never will.
// After any other error the change may have been made, or may yet be.
func IsRefusal(err error) bool { return definite(err) || errors.Is(err, ErrUnauthorized) }

// change makes a change that is safe to repeat. One validator's success is the cluster's, but its refusal is not: it
// may be a reader, or have other credentials. So the error is a refusal only if every copy that was sent was refused.
func (c *Client) change(ctx context.Context, result any, method string, params ...any) error {
	body, err := encodeRequest(method, params...)
	if err != nil {
		return err
	}
	if c.closing.Err() != nil {
		return ErrClosed
	}
	ctx, stop := bounded(ctx)
	defer stop()
	defer context.AfterFunc(c.closing, stop)()

	sending, sendNoMore := context.WithCancel(ctx)
	defer sendNoMore()

	fates := fates{latest: map[*validator]copyFate{}}
	for fate := range c.sendCopies(ctx, sending, body) {
		if fates.note(fate, ctx.Err() != nil); fates.refusedBy(c.validators) {
			sendNoMore()
		}
		// A copy that is cut short has an unknown fate. So those under way are heard out, while all may yet be refused.
		if fates.made != nil || (sending.Err() != nil && fates.doubt.err != nil) {
			stop() // The copies that are under way still have their fates noted.
		}
	}
	if fates.made != nil {
		return fates.made.into(result)
	}
	if c.closing.Err() != nil {
		return ErrClosed
	}
	return fates.failure(ctx.Err())
}

// copyFate is what came of one copy of a change.
type copyFate struct {
	returned
	from *validator
	// sent is false if no connection was made.
	sent bool
}

func (f copyFate) unknown() bool { return f.sent && f.err != nil && !IsRefusal(f.err) }

// sendCopies brings in one validator after another, and asks each until it takes or refuses the call, or sending
// ends. The channel is closed once no copy is under way, and no more will be sent.
func (c *Client) sendCopies(ctx, sending context.Context, body []byte) <-chan copyFate {
	fates := make(chan copyFate)
	go func() {
		var asking sync.WaitGroup
		for _, v := range c.router.trustedFirst() {
			asking.Go(func() {
				for again := true; again; {
					fate := v.callOnce(ctx, c.options.Timeout, body)
					fates <- fate
					again = fate.err != nil && !IsRefusal(fate.err) && sleep(sending, adminInterval)
				}
			})
			if !sleep(sending, changeHedge) {
				break
			}
		}
		asking.Wait()
		close(fates)
	}()
	return fates
}

// fates is what is known of all the copies of a change.
type fates struct {
	latest map[*validator]copyFate
	made   *copyFate
	// refusal is the last refusal, and unsent the last failure to connect. doubt is from a copy that may take effect.
	refusal, unsent error
	doubt           returned
}

// note takes a copy's fate. One that was cut short by the end of the call says less than any before it.
func (f *fates) note(fate copyFate, cutShort bool) {
	f.latest[fate.from] = fate
	switch {
	case fate.err == nil:
		f.made = &fate
	case IsRefusal(fate.err):
		f.refusal = fate.err
	case fate.unknown() && (f.doubt.err == nil || fate.refused()): // A reason says more than a broken connection.
		f.doubt = fate.returned
	case !fate.sent && (f.unsent == nil || !cutShort):
		f.unsent = fate.err
	}
}

// refusedBy reports whether all have been tried, and more of them refuse than may yet say otherwise.
func (f *fates) refusedBy(validators []*validator) bool {
	lead := 0
	for _, fate := range f.latest {
		if IsRefusal(fate.err) {
			lead++
		} else if fate.unknown() {
			lead--
		}
	}
	return len(f.latest) == len(validators) && lead > 0
}

// failure is the error of a change that no validator has acknowledged. ended is the error of its context.
func (f *fates) failure(ended error) error {
	switch {
	case f.refusal == nil:
		return fmt.Errorf("%w, after: %w", ended, cmp.Or(f.doubt.err, f.unsent))
	case f.doubt.err == nil:
		return f.refusal
	}
	return fmt.Errorf("one copy of the call was refused (%s), but another may take effect: %w",
		f.refusal.Error(), f.doubt.err)
}
