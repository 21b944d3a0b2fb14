package clients

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/audit/record"
)

// declined is the code with which a validator says to ask again.
const declined = -321401

// declinedForAHalt is that code, if the error's text blames a halt. Any validator may decline for other reasons.
const declinedForAHalt = "-321401, halted"

func blamesAHalt(err error) bool {
	return code(err) == declined && strings.HasSuffix(err.Error(), "halted")
}

// exchange records a call's result, or its error code, beside what the API promises.
func (c *client) exchange(ctx context.Context, name, want string, via *rpc.Client, method string, params ...any) {
	var raw json.RawMessage
	call, err := c.timed(ctx, func(ctx context.Context) error {
		for ; ; time.Sleep(50 * time.Millisecond) { // A validator may decline, but not for ever.
			if err := via.CallContext(ctx, &raw, method, params...); code(err) != declined || want == fmt.Sprint(declined) || blamesAHalt(err) {
				return err
			}
		}
	})
	got := string(raw)
	if refusal, ok := errors.AsType[rpc.Error](err); ok {
		got = fmt.Sprint(refusal.ErrorCode())
		if blamesAHalt(err) {
			got = declinedForAHalt
		}
	} else if refusal, ok := errors.AsType[rpc.HTTPError](err); ok {
		got = fmt.Sprint("HTTP ", refusal.StatusCode)
	} else if err != nil {
		got = err.Error()
	} else if want == "done" {
		got = want
	}
	c.recorder.Write(func(r *record.Record) {
		r.Exchanges = append(r.Exchanges, record.Exchange{Call: call, Name: name, Got: got, Want: want})
	})
}

// TryWire makes the calls whose answers are fixed. It needs a healthy cluster that no operator is at.
func (cs *Clients) TryWire(ctx context.Context) {
	final := cs.world.Now().Level[record.Finalized][record.FirstChain]
	q := about(final)
	list, executing := accessList(q), object{"timestamp": fmt.Sprintf("%#x", q.Time)}
	const op = "interop_checkAccessList"
	halted := func(is bool, code string) {
		cs.everywhere(func(c *client) {
			c.exchange(ctx, "the failsafe reads as it was set", fmt.Sprint(is), c.public, "admin_getFailsafeEnabled")
			c.exchange(ctx, "a check without chain or timeout follows any halt", code, c.public, op, list, "finalized", executing)
			c.exchange(ctx, "an empty list follows any halt too", code, c.public, op, []any{}, "finalized", executing)
		})
	}
	// lastHalted wants the failsafe's code only on the chain that is halted, since op-reth then stops all messages.
	lastHalted := func() {
		halted(false, declinedForAHalt) // The halt covers a check that names no executing chain, but not altogether.
		on := func(chain record.ChainID) object {
			return object{"chainID": chain, "timestamp": executing["timestamp"]}
		}
		fromLast := about(cs.world.Now().Level[record.Finalized][record.LastChain])
		later := object{"chainID": record.FirstChain, "timestamp": fmt.Sprintf("%#x", fromLast.Time)}
		cs.everywhere(func(c *client) {
			c.exchange(ctx, "a message to the halted chain", "-320602", c.public, op, list, "finalized", on(record.LastChain))
			c.exchange(ctx, "an empty list on the halted chain", "-320602", c.public, op, []any{}, "finalized", on(record.LastChain))
			c.exchange(ctx, "a message from the halted chain", declinedForAHalt, c.public, op, accessList(fromLast), "finalized", later)
			c.exchange(ctx, "a message between other chains", "null", c.public, op, list, "finalized", on(record.FirstChain))
			c.exchange(ctx, "an empty list on another chain", "null", c.public, op, []any{}, "finalized", on(record.FirstChain))
		})
	}
	halted(false, "null")
	cs.everywhere(func(c *client) {
		c.exchange(ctx, "no halt without the secret", "HTTP 401", c.stranger, "admin_halt", object{"reason": "stranger"})
		c.exchange(ctx, "no halt on the public listener", "-32601", c.public, "admin_halt", object{"reason": "stranger"})
		c.exchange(ctx, "no failsafe on the public listener", "-32601", c.public, "admin_setFailsafeEnabled", true)
		c.exchange(ctx, "an unknown level", "-32602", c.public, op, list, "safest", executing)
		c.exchange(ctx, "entries out of order", "-32602", c.public, op, []any{list[1], list[0]}, "unsafe", executing)
		c.exchange(ctx, "a check of the wrong shape", "-32602", c.public, "belay_check", "message")
		c.exchange(ctx, "a missing timestamp is not zero", "-32602", c.public, op, list, "unsafe", object{})
		c.exchange(ctx, "the gate of an unknown chain", "-320501", c.public, "belay_gate", "999")
		c.exchange(ctx, "a block of an unknown chain", "-320501", c.public, "belay_block", "999", "0x1")
		c.exchange(ctx, "the exposure of a final block", "-32011", c.public, "belay_exposure", record.FirstChain, hexutil.Uint64(final.Number))
		c.exchange(ctx, "the API describes itself", "done", c.public, "rpc.discover")
	})
	cs.everywhere(func(c *client) {
		c.exchange(ctx, "a check that executes on an unknown chain", "-320501", c.public, op, list, "finalized",
			object{"chainID": record.ChainID(unknownChain), "timestamp": executing["timestamp"]})
		c.exchange(ctx, "an unknown key is served as the public", "null", c.connect(c.validator.RPC, bearer("unknown")), op, list, "finalized", executing)
		c.exchange(ctx, "another site's page is refused", "HTTP 403", c.connect(c.validator.RPC, rpc.WithHeader("Origin", "https://evil.example")), "belay_status")
		c.exchange(ctx, "another host's name is refused", "HTTP 403", c.connect("evil.example"), "belay_status")
	})
	reader := cs.all[len(cs.voters)]
	reader.exchange(ctx, "a reader does not take the voters' secret", "HTTP 401", reader.admin, "admin_halt", object{"reason": "reader"})
	for _, c := range cs.voters {
		c.exchange(ctx, "a chain that is heard cannot be abandoned", "-32011", c.admin, "admin_abandonChain", object{"chainID": record.LastChain, "reason": "heard"})
		c.exchange(ctx, "the admin listener serves the public methods", "null", c.admin, op, list, "finalized", executing)
		c.exchange(ctx, "the failsafe is set", "done", c.admin, "admin_setFailsafeEnabled", true)
		halted(true, "-320602")
		c.clearFailsafe(ctx)
		halted(false, "null")
	}

	// One chain's halt, asked for at every voter with one key, beside a halt of all.
	var number hexutil.Uint64
	first, request := cs.all[0], object{"reason": "one chain", "chainID": record.LastChain, "key": "once"}
	first.admin.CallContext(ctx, &number, "admin_halt", request) //nolint:errcheck // The number stays 0, which fails the next exchange.
	atEach(cs.voters, func(c *client) {
		c.exchange(ctx, "the same key gives the same halt", fmt.Sprintf("%q", number), c.admin, "admin_halt", request)
	})
	first.exchange(ctx, "all chains are halted", "done", first.admin, "admin_setFailsafeEnabled", true)
	halted(true, "-320602")
	first.clearFailsafe(ctx)
	lastHalted() // The chain's halt is left.
	first.exchange(ctx, "the chain is resumed", "done", first.admin, "admin_resume", object{"halt": number})
	halted(false, "null")

	// The key is used again: after its resume, and then for every chain.
	first.exchange(ctx, "an old key is acknowledged", "done", first.admin, "admin_halt", request)
	lastHalted()
	ofAll := object{"reason": "all chains", "key": "once"}
	first.exchange(ctx, "a key of another halt is acknowledged", "done", first.admin, "admin_halt", ofAll)
	halted(true, "-320602")
	first.exchange(ctx, "the failsafe lifts no operator's new halt", "-32011", first.admin, "admin_setFailsafeEnabled", false)
	halted(true, "-320602")
	first.admin.CallContext(ctx, &number, "admin_halt", ofAll) //nolint:errcheck // The halt stays, which fails the last exchange.
	first.exchange(ctx, "all chains are resumed", "done", first.admin, "admin_resume", object{"halt": number})
	first.admin.CallContext(ctx, &number, "admin_halt", request) //nolint:errcheck // The wrong halt is resumed, which fails the last exchange.
	first.exchange(ctx, "the chain is resumed", "done", first.admin, "admin_resume", object{"halt": number})
	halted(false, "null")
}

// clearFailsafe wants the call that names no halt refused, and then lifts the latest halt by its number.
func (c *client) clearFailsafe(ctx context.Context) {
	c.exchange(ctx, "no request lifts a halt that it does not name", "-32011", c.admin, "admin_setFailsafeEnabled", false)
	var halts []struct{ Number hexutil.Uint64 }
	var latest hexutil.Uint64
	c.admin.CallContext(ctx, &halts, "belay_halts") //nolint:errcheck // The number stays 0, which fails the next exchange.
	for _, halt := range halts {
		latest = max(latest, halt.Number)
	}
	c.exchange(ctx, "the failsafe is cleared", "done", c.admin, "admin_resume", object{"halt": latest})
}
