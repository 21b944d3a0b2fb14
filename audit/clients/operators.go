package clients

import (
	"context"
	"crypto/rand"
	"encoding/json"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/audit/record"
)

const (
	operators = 3
	// An operator gives up early, which leaves orders of unknown outcome in the air. No flood may delay a halt that long.
	operatorPatience = 2 * time.Second
	heldPrefix       = "held "
)

// Operate has several operators halt and resume, each through any voter, until the context ends.
func (cs *Clients) Operate(ctx context.Context) {
	var all sync.WaitGroup
	for range operators {
		all.Go(func() {
			for ctx.Err() == nil {
				cs.operateOnce(context.WithoutCancel(ctx))
			}
		})
	}
	all.Wait()
}

func (cs *Clients) operateOnce(ctx context.Context) {
	// Most halts cover one chain, and leave the others' checks something to get wrong.
	halt := record.Halt{ChainID: pick([]record.ChainID{0, 901, 902, 903, 904, 904, 904, 904}), Reason: rand.Text()}
	if number, ok := pick(cs.voters).halt(ctx, halt); ok {
		time.Sleep(mathrand.N(200 * time.Millisecond))
		pick(cs.voters).resume(ctx, number)
		pick(cs.voters).resume(ctx, max(1, number-mathrand.N[hexutil.Uint64](3))) // late, or somebody else's
	}
	time.Sleep(mathrand.N(3 * time.Second))
	cs.ResumeAll(ctx)
}

// ResumeAll tries to lift whatever halts some validator last showed, but for those of Hold.
func (cs *Clients) ResumeAll(ctx context.Context) {
	c := pick(cs.voters)
	cs.mu.Lock()
	halts := cs.latest[c.validator.Name].Halts
	cs.mu.Unlock()
	for _, h := range halts {
		if !strings.HasPrefix(h.Reason, heldPrefix) {
			c.resume(ctx, h.Number)
		}
	}
}

// insist gives an order to one voter again and again, until it is acknowledged or patience runs out.
func (cs *Clients) insist(ctx context.Context, result any, method string, params ...any) (record.Call, error) {
	c := pick(cs.voters)
	return c.timed(ctx, func(ctx context.Context) error {
		for ; ; time.Sleep(100 * time.Millisecond) {
			err := c.admin.CallContext(ctx, result, method, params...)
			if err == nil || ctx.Err() != nil {
				return err
			}
			for _, param := range params {
				if request, heeds := param.(*confirmation); heeds {
					request.heed(err)
				}
			}
		}
	})
}

// Halt halts one chain through the named validator. The operators will tidy it away.
func (cs *Clients) Halt(ctx context.Context, via string) {
	cs.named(via).halt(ctx, record.Halt{ChainID: record.LastChain, Reason: rand.Text()})
}

func (cs *Clients) named(name string) *client {
	return cs.all[slices.IndexFunc(cs.all, func(c *client) bool { return c.validator.Name == name })]
}

// Hold halts all chains through the named validator, and gives the function that resumes.
// If the halt is acknowledged, no operator tidies it away.
func (cs *Clients) Hold(ctx context.Context, via string) (release func()) {
	cs.named(via).halt(ctx, record.Halt{Reason: heldPrefix + rand.Text()})
	return func() {
		cs.mu.Lock()
		halts := cs.latest[via].Halts
		cs.mu.Unlock()
		for _, h := range halts {
			for tries := 0; strings.HasPrefix(h.Reason, heldPrefix) && tries < 10 && !pick(cs.voters).resume(ctx, h.Number); {
				tries++
			}
		}
	}
}

func (c *client) halt(ctx context.Context, h record.Halt) (hexutil.Uint64, bool) {
	request := object{"reason": h.Reason}
	if h.ChainID != 0 {
		request["chainID"] = h.ChainID
	}
	order := record.Order{Halt: h}
	c.order(ctx, &order, &order.Halt.Number, "admin_halt", request)
	return order.Halt.Number, order.Acked
}

func (c *client) resume(ctx context.Context, number hexutil.Uint64) bool {
	order := record.Order{Resume: true, Halt: record.Halt{Number: number}}
	c.order(ctx, &order, new(json.RawMessage), "admin_resume", object{"halt": number})
	return order.Acked
}

// order sends an order. The instant that it is acknowledged, every validator is asked whether it knows.
func (c *client) order(ctx context.Context, order *record.Order, result any, method string, request object) {
	brief, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	call, err := c.timed(brief, func(ctx context.Context) error { return c.admin.CallContext(ctx, result, method, request) })
	order.Call, order.Acked = call, err == nil
	c.recorder.Write(func(r *record.Record) { r.Orders = append(r.Orders, *order) })
	if !order.Acked {
		return
	}
	q := about(c.world.Now().Level[record.Finalized][max(order.Halt.ChainID, record.FirstChain)])
	for _, other := range c.all {
		go other.check(ctx, q)
		go other.readStatus(ctx)
		go other.readFailsafe(ctx)
	}
}
