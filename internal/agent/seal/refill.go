package seal

import (
	"context"
	"encoding/json"
	"regexp"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/agent/upstream"
)

// The node fills each block with the same transactions that the guard has just left out. If those are a block's worth,
// nothing else is ever offered. So the guard keeps what remains of the node's choice, and fills the rest from the pool.

const (
	// maxChosenBytes bounds the transactions of a block that is built again. In hex they must fit the 5 MiB that
	// go-ethereum's ordinary port takes in a request.
	maxChosenBytes = 2 << 20
	// maxBuilds bounds the tries to build one list. The first few that fail cost only one sender's transactions each.
	maxBuilds, narrowBuilds = 6, 2
)

// refill is what it takes to fill one fetched block afresh.
type refill struct {
	call    call
	fetched *engine.Payload
	// forced counts the transactions with which the block begins, and own has the rest: the node's choice.
	forced int
	own    []hexutil.Bytes
	// pool reads the node's pool once, and returns what the node did not choose. It is empty if that fails.
	pool func() []engine.Pooled
}

func (g *Guard) refillOf(ctx context.Context, c call, envelope json.RawMessage) *refill {
	fetched, err := engine.ParsePayload(envelope)
	if err != nil {
		return &refill{call: c, fetched: new(engine.Payload), pool: func() []engine.Pooled { return nil }}
	}
	recipe, _ := g.recipeOf(c)
	forced := min(len(recipe.Attributes.Forced()), len(fetched.Transactions))
	r := &refill{call: c, fetched: fetched, forced: forced, own: fetched.Transactions[forced:]}
	r.pool = sync.OnceValue(func() []engine.Pooled {
		pool, err := g.node.Pool(ctx, fetched, g.blockTime)
		if err != nil {
			g.logger.Warn("the node's pool has not been read, so the block is not filled up", "error", err)
		}
		if len(pool) == 0 {
			return nil
		}
		chosen := map[common.Hash]bool{}
		for _, encoded := range fetched.Transactions {
			chosen[crypto.Keccak256Hash(encoded)] = true
		}
		return slices.DeleteFunc(pool, func(one engine.Pooled) bool { return chosen[one.Hash] })
	})
	return r
}

// candidates lists the node's choice, and then the rest of its pool.
func (r *refill) candidates() []hexutil.Bytes {
	all := slices.Clone(r.own)
	for _, one := range r.pool() {
		all = append(all, one.Encoded)
	}
	return all
}

// choose fills the block. It passes over the candidates that go or do not fit, and their senders' later ones.
func (r *refill) choose(goes func(candidate int) bool) []hexutil.Bytes {
	chosen, passedOver := without(r.own, goes)
	if len(r.pool()) == 0 {
		return chosen
	}
	gas, roomBytes := r.roomAfter(chosen)
	for k, one := range r.pool() {
		if passedOver[one.Sender] || one.Gas > gas || len(one.Encoded) > roomBytes || goes(len(r.own)+k) {
			passedOver[one.Sender] = true
			continue
		}
		chosen, gas, roomBytes = append(chosen, one.Encoded), gas-one.Gas, roomBytes-len(one.Encoded)
	}
	return chosen
}

// roomAfter says what some of the node's choice leave of the block. They use no more gas than their limits, and
// should use no more than the whole choice did.
func (r *refill) roomAfter(some []hexutil.Bytes) (gas uint64, bytes int) {
	var limits uint64
	all := slices.Concat(r.fetched.Transactions[:r.forced], some)
	for _, encoded := range all {
		limits += gasOf(encoded)
	}
	return r.fetched.GasLimit - min(limits, r.fetched.GasUsed, r.fetched.GasLimit), maxChosenBytes - bytesOf(all)
}

// buildWithMost builds a fetched block again, with as much of a list as the node will execute. A node's own builder
// passes over a transaction that fails, as when an earlier one has spent its nonce or its funds. Given a list, it
// refuses the whole.
func (g *Guard) buildWithMost(ctx context.Context, c call, list []hexutil.Bytes) (*engine.Payload, error) {
	list = firstBytes(list, maxChosenBytes)
	for try := 0; try < maxBuilds && len(list) > 0; try++ {
		payload, err := g.buildWith(ctx, c, list)
		if err == nil {
			return payload, nil
		}
		g.logger.Warn("the block cannot be built with all its other transactions, so it gets fewer", "error", err)
		switch {
		case upstream.Refused(err):
			list = fewer(list, err, try < narrowBuilds)
		case upstream.TooLarge(err): // The node, or a proxy, has a lower limit than usual.
			list = firstBytes(list, bytesOf(list)/2)
		default:
			list = nil
		}
	}
	return g.buildWith(ctx, c, nil)
}

func bytesOf(list []hexutil.Bytes) (bytes int) {
	for _, encoded := range list {
		bytes += len(encoded)
	}
	return bytes
}

// firstBytes returns as much of a list's start as fits in some bytes.
func firstBytes(list []hexutil.Bytes, bytes int) []hexutil.Bytes {
	for k, encoded := range list {
		if bytes -= len(encoded); bytes < 0 {
			return list[:k]
		}
	}
	return list
}

var namesSender = regexp.MustCompile(`address (0x[0-9a-fA-F]{40})`)

// fewer shortens a list that the node has refused. Unless it is to be narrow, it keeps only what comes before the
// fault. That has been executed, so the chain gains some however many faults there are.
func fewer(list []hexutil.Bytes, refusal error, narrow bool) []hexutil.Bytes {
	named := namesSender.FindStringSubmatch(refusal.Error())
	if named == nil {
		return list[:len(list)/2]
	}
	culprit, at := common.HexToAddress(named[1]), []int(nil)
	for k := 0; k < len(list) && len(at) < 2; k++ {
		if senderOf(list[k]) == culprit {
			at = append(at, k)
		}
	}
	if len(at) == 0 {
		return list[:len(list)/2]
	}
	fault := at[len(at)-1] // A sender's first may be sound, so that goes only once it is the last.
	if !narrow {
		return list[:fault]
	}
	staying, _ := without(list[fault:], func(k int) bool { return k == 0 })
	return slices.Concat(list[:fault], staying)
}
