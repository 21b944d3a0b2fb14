package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	jsonv1 "github.com/go-json-experiment/json/v1" // It does as encoding/json does, in half the time.

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Status returns every chain's heads, and the halts in force.
func (c *Client) Status(ctx context.Context) (api.Status, error) {
	return read[api.Status](ctx, c, "belay_status")
}

// statusAt returns one validator's status, or the zero status if it gives none.
func (c *Client) statusAt(ctx context.Context, v *validator) (status api.Status) {
	body, _ := encodeRequest("belay_status") // It has nothing that could fail.
	replied := make(chan returned, 1)
	go func() { replied <- v.call(c.options.Timeout, body) }()
	select {
	case got := <-replied:
		if got.into(&status) == nil {
			return status
		}
	case <-ctx.Done():
	}
	return api.Status{}
}

func errNotFollowed(chain message.ChainID) error {
	return &api.Error{Code: api.CodeUnknownChain, Message: fmt.Sprintf("chain %v is not followed", chain)}
}

// LastKnown returns what the validator that answers last knew, and what is wrong. It needs no quorum, and is only for people.
func (c *Client) LastKnown(ctx context.Context) (api.LastKnown, error) {
	return read[api.LastKnown](ctx, c, "belay_lastKnown")
}

// Gate returns what a sequencer must know before it seals. [Client.BeforeSeal] interprets it.
func (c *Client) Gate(ctx context.Context, chain message.ChainID, sources ...message.ChainID) (api.Gate, error) {
	params := []any{chain}
	if len(sources) > 0 {
		params = append(params, sources)
	}
	gate, err := read[api.Gate](ctx, c, "belay_gate", params...)
	// A validator always lists the halts. Without that list, a reply such as null would read as "nothing is halted".
	if err != nil || gate.Halts == nil {
		return api.Gate{}, cmp.Or(err, errBadReply)
	}
	c.announcerOf(chain).note(uint64(gate.LastAnnouncement))
	return gate, nil
}

// BlockByNumber says where a chain's block of that number stands, and why.
func (c *Client) BlockByNumber(ctx context.Context, chain message.ChainID, number uint64) (api.BlockReport, error) {
	return read[api.BlockReport](ctx, c, "belay_block", chain, hexutil.Uint64(number))
}

// BlockByHash says where a block stands, and why, even if it has been replaced.
func (c *Client) BlockByHash(ctx context.Context, chain message.ChainID, hash common.Hash) (api.BlockReport, error) {
	return read[api.BlockReport](ctx, c, "belay_block", chain, hash)
}

// Transaction reports on the messages that a transaction sent or consumed, even if it has been undone.
// It leaves out the first skip of them: give 0, and then the report's Next for as long as that is set.
func (c *Client) Transaction(ctx context.Context, chain message.ChainID, hash common.Hash, skip uint64) (api.TransactionReport, error) {
	return read[api.TransactionReport](ctx, c, "belay_transaction", chain, hash, hexutil.Uint64(skip))
}

// Undone lists some of the transactions that a notice undid. Give no cursor, and then the page's Next for as long as that is set.
func (c *Client) Undone(ctx context.Context, notice uint64, cursor *api.UndoneCursor) (api.UndonePage, error) {
	if cursor == nil {
		return read[api.UndonePage](ctx, c, "belay_undone", hexutil.Uint64(notice))
	}
	return read[api.UndonePage](ctx, c, "belay_undone", hexutil.Uint64(notice), cursor)
}

// Exposure says what a rollback of a block would undo.
func (c *Client) Exposure(ctx context.Context, chain message.ChainID, number uint64) (api.Exposure, error) {
	return read[api.Exposure](ctx, c, "belay_exposure", chain, hexutil.Uint64(number))
}

// Notices returns the next few notices after a number. There are more until it returns none.
func (c *Client) Notices(ctx context.Context, after uint64) ([]api.Notice, error) {
	return read[[]api.Notice](ctx, c, "belay_notices", hexutil.Uint64(after))
}

// Incident tells how the cascade of a notice went, as far as the validator that answers remembers.
func (c *Client) Incident(ctx context.Context, notice uint64) (api.Incident, error) {
	return read[api.Incident](ctx, c, "belay_incident", hexutil.Uint64(notice))
}

// FormerNotices returns the next few notices after a number, of those that are kept from before the numbers leapt, as they do
// at a restore. There are more until it returns none. They are history, and no orders: others may have been lost between and after them.
func (c *Client) FormerNotices(ctx context.Context, after uint64) ([]api.Notice, error) {
	return read[[]api.Notice](ctx, c, "belay_formerNotices", hexutil.Uint64(after))
}

// Halts returns the record of halts, including those that have been resumed.
func (c *Client) Halts(ctx context.Context) ([]api.Halt, error) {
	return read[[]api.Halt](ctx, c, "belay_halts")
}

// Node returns what the validator that answers knows of itself and its peers.
func (c *Client) Node(ctx context.Context) (api.Node, error) {
	return read[api.Node](ctx, c, "belay_node")
}

func read[T any](ctx context.Context, c *Client, method string, params ...any) (result T, err error) {
	err = c.Call(ctx, &result, method, params...)
	return result, err
}

// Call calls any method that is safe to repeat, and decodes its result into
// result, unless that is nil.
func (c *Client) Call(ctx context.Context, result any, method string, params ...any) error {
	return c.callWithin(ctx, c.options.Timeout, result, method, params...)
}

// callWithin is Call, with a time for each validator to answer.
func (c *Client) callWithin(ctx context.Context, timeout time.Duration, result any, method string, params ...any) error {
	body, err := encodeRequest(method, params...)
	if err != nil {
		return err
	}
	r := request{body: body, timeout: timeout}
	if err := run(ctx, c, &c.reads, &r); err != nil {
		return err
	}
	return r.best.into(result)
}

func encodeRequest(method string, params ...any) ([]byte, error) {
	return json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 0, "method": method, "params": append([]any{}, params...)})
}

// request is the errand of getting one call answered.
type request struct {
	body    []byte
	timeout time.Duration
	best    returned
}

// returned is what one validator made of a call.
type returned struct {
	result json.RawMessage
	err    error
}

func (r returned) settled() bool { return r.err == nil || definite(r.err) }

// refused reports whether the error is a validator's own, and not a gateway's.
func (r returned) refused() bool {
	own, ok := errors.AsType[*api.Error](r.err)
	return ok && (own.Definite() || own.Code == api.CodeRetry || own.Code == api.CodeInternal)
}

func (r returned) into(result any) error {
	if r.err != nil || result == nil {
		return r.err
	}
	return jsonv1.Unmarshal(r.result, result)
}

func (*request) lastChance() bool { return true }

func (r *request) prepare(v *validator) func() (returned, showing) {
	return func() (returned, showing) {
		got := v.call(r.timeout, r.body)
		switch {
		case got.settled():
			return got, fit
		case got.refused():
			return got, unfit
		}
		return got, unreached
	}
}

// affordable is always true: a sequencer cannot do without its gate.
func (r *request) affordable() bool { return true }

func (r *request) absorb(got returned) bool {
	if got.settled() || !r.best.refused() { // A validator's reason says more than a broken connection.
		r.best = got
	}
	return got.settled()
}

func (v *validator) call(timeout time.Duration, body []byte) returned {
	return v.callThrough(v.pool, timeout, body)
}

func (v *validator) callThrough(connections *pool, timeout time.Duration, body []byte) returned {
	var r response
	err := v.post(connections, timeout, body, func(reply []byte) error {
		if jsonv1.Unmarshal(reply, &r) != nil || r.Error == nil && r.Result == nil {
			return fmt.Errorf("%w: %.200s", errBadReply, v.keys.Hide(string(reply)))
		}
		if r.Error != nil {
			return r.Error
		}
		return nil
	})
	return returned{r.Result, err}
}
