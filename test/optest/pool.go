package optest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
)

// Pool stands in for the cross-chain transactions of op-reth's pool.
//
// It asks its filter once about each, for at most 2 s, and refuses it on any error, even a retry. The failsafe
// evicts them all, sound or not. A poll of the failsafe that fails keeps the last value.
type Pool struct {
	filter *rpc.Client

	mu       sync.Mutex
	pending  []hexutil.Bytes
	failsafe bool
}

// NewPool returns a pool that asks the filter at a URL.
func NewPool(t testing.TB, filterURL string) *Pool { return &Pool{filter: Dial(t, filterURL)} }

func (p *Pool) ask(result any, method string, params ...any) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	return p.filter.CallContext(ctx, result, method, params...)
}

// Offer adds a transaction, given the inbox's entries in its access list.
func (p *Pool) Offer(transaction hexutil.Bytes, entries []common.Hash, now uint64) error {
	at := map[string]any{"timestamp": hexutil.Uint64(now), "timeout": hexutil.Uint64(7200)}
	if err := p.ask(nil, "interop_checkAccessList", entries, "cross-unsafe", at); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.failsafe {
		return errors.New("the failsafe is on")
	}
	p.pending = append(p.pending, transaction)
	return nil
}

// Poll asks for the failsafe, and returns what the pool then takes it to be.
func (p *Pool) Poll() bool {
	var failsafe bool
	err := p.ask(&failsafe, "admin_getFailsafeEnabled")
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil {
		p.failsafe = failsafe
	}
	if p.failsafe {
		p.pending = nil
	}
	return p.failsafe
}

// Pending returns the transactions for the next block.
func (p *Pool) Pending() []hexutil.Bytes {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.pending)
}

// Forget drops the transactions that a block has taken.
func (p *Pool) Forget(sealed []hexutil.Bytes) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, transaction := range sealed {
		p.pending = slices.DeleteFunc(p.pending, func(other hexutil.Bytes) bool { return slices.Equal(other, transaction) })
	}
}
