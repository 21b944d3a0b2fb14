package clients

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

func (c *client) readNotices(ctx context.Context, after uint64) (last uint64) {
	page := record.Page{After: after}
	call, ok := c.read(ctx, &page.Notices, "belay_notices", hexutil.Uint64(after))
	if ok {
		page.Call = call
		c.receive(ctx, page)
	}
	return after + uint64(len(page.Notices))
}

// readNoticesUpTo asks again and again, since a page may be short.
func (c *client) readNoticesUpTo(ctx context.Context, after, goal uint64) {
	for last := c.readNotices(ctx, after); after < last && last < goal; {
		after, last = last, c.readNotices(ctx, last)
	}
}

// ReadAllNotices has every validator serve every notice, from the first.
func (cs *Clients) ReadAllNotices(ctx context.Context) {
	cs.everywhere(func(c *client) { c.readNoticesUpTo(ctx, 0, math.MaxUint64) })
}

const cursorRefused = -32010

// code gives an error's JSON-RPC code, or zero.
func code(err error) int {
	if refusal, ok := errors.AsType[rpc.Error](err); ok {
		return refusal.ErrorCode()
	}
	return 0
}

// Forget makes every notice new again, since a restored cluster may use their numbers.
func (cs *Clients) Forget() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	clear(cs.notices)
	clear(cs.latest)
}

// TryCursors asks every validator for the notices after each of the last cursors that it gave before a restore.
func (cs *Clients) TryCursors(ctx context.Context, last uint64) {
	const tried = 100
	cs.everywhere(func(c *client) {
		for after := last - min(last, tried); after <= last; after++ {
			var err error
			cursor := record.Cursor{Page: record.Page{After: after}}
			cursor.Call, err = c.timed(ctx, func(ctx context.Context) error {
				return c.keyed.CallContext(ctx, &cursor.Notices, "belay_notices", hexutil.Uint64(after))
			})
			if cursor.Refused = code(err) == cursorRefused; err == nil || cursor.Refused {
				c.recorder.Write(func(r *record.Record) { r.Cursors = append(r.Cursors, cursor) })
			}
		}
	})
}

func (c *client) subscribe(ctx context.Context) {
	for after := uint64(0); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		socket, err := rpc.DialOptions(ctx, "ws://"+c.validator.RPC, bearer(c.keys[record.FirstChain]),
			rpc.WithWebsocketDialer(websocket.Dialer{NetDialContext: c.dial}))
		if err == nil {
			after = c.follow(ctx, socket, after)
			socket.Close()
		}
	}
}

func (c *client) follow(ctx context.Context, socket *rpc.Client, after uint64) (last uint64) {
	pushed := make(chan json.RawMessage)
	call := record.Call{Validator: c.validator.Name, Sent: c.recorder.Now()}
	subscription, err := socket.Subscribe(ctx, "belay", pushed, "notices", hexutil.Uint64(after))
	if code(err) == cursorRefused { // There was a restore.
		c.mu.Lock()
		defer c.mu.Unlock()
		return uint64(c.latest[c.validator.Name].Notice)
	}
	for err == nil {
		select {
		case raw := <-pushed:
			call.Received = c.recorder.Now()
			var n record.Notice
			if c.decode(call, "belay_subscription", raw, &n) {
				c.receive(ctx, record.Page{Call: call, After: after, Pushed: true, Notices: []record.Notice{n}})
				after = uint64(n.Number)
			}
		case <-subscription.Err(): //nolint:errcheck // However it ended, it is over.
			return after
		case <-ctx.Done():
			return after
		}
	}
	return after
}

// receive records a page. A notice's first receipt springs the ambush, and the chains obey it.
func (c *client) receive(ctx context.Context, page record.Page) {
	c.recorder.Write(func(r *record.Record) { r.Pages = append(r.Pages, page) })
	for _, n := range page.Notices {
		c.mu.Lock()
		known := c.notices[uint64(n.Number)]
		c.notices[uint64(n.Number)] = true
		c.mu.Unlock()
		if known {
			continue
		}
		for _, other := range c.all {
			other.ambush(ctx, n)
		}
		for _, fall := range n.Chains {
			c.world.Obey(fall.ChainID, record.Rebuild{FirstReplaced: fall.FirstReplaced, RebuildOn: fall.RebuildOn})
		}
	}
}

func (c *client) ambush(ctx context.Context, n record.Notice) {
	go c.readStatus(ctx)
	c.world.Look(func(t *truth.Truth, _ []common.Hash) {
		for _, fall := range n.Chains {
			for _, ref := range []record.Ref{fall.FirstReplaced, fall.LastReplaced, fall.Old[record.CrossSafe]} {
				if b := t.Blocks[ref.Hash]; b != nil {
					go c.check(ctx, about(b))
					go c.readBlock(ctx, b.Chain, b.Hash)
				}
			}
		}
	})
}
