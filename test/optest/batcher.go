package optest

import (
	"errors"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
)

// Batcher stands in for op-batcher, with its admin API.
//
// It loads up to unsafe_l2 by number, and unloads nothing until it is stopped. What it had sent still lands then.
// It refuses to stop or to start twice. Its traps for a proxy are in the tests of internal/agent/holdback.
type Batcher struct {
	*Server
	// Repeats lets it stop or start twice with no error, and HasStatus gives it admin_getBatcherStatus. Base's does both.
	// Set them before the first call.
	Repeats, HasStatus bool
	// Flushed, unless nil, is called after each flush that it accepts.
	Flushed func()

	rollup, node *rpc.Client
	deriving     []*Node

	mu      sync.Mutex
	stopped bool
	// loaded and sent are the last blocks of each kind, or zero.
	loaded, sent api.Block
	stops        int
}

// NewBatcher starts a batcher that reads from two URLs. Some nodes derive what it posts.
func NewBatcher(t testing.TB, rollupURL, nodeURL string, deriving ...*Node) *Batcher {
	b := &Batcher{rollup: Dial(t, rollupURL), node: Dial(t, nodeURL), deriving: deriving}
	b.Server = Serve(t, b.handle)
	return b
}

// State reports whether the batcher runs, and how often it has been stopped.
func (b *Batcher) State() (running bool, stops int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.stopped, b.stops
}

// Restart has the batcher come back running, with nothing loaded.
func (b *Batcher) Restart() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.stopped, b.loaded = false, api.Block{}
}

// Load reads the newest blocks.
func (b *Batcher) Load() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.stopped {
		return nil
	}
	var status struct {
		Unsafe reference `json:"unsafe_l2"`
	}
	if err := b.rollup.Call(&status, "optimism_syncStatus"); err != nil || status.Unsafe.Number <= b.loaded.Number {
		return err
	}
	return b.node.Call(&b.loaded, "eth_getBlockByNumber", hexutil.Uint64(status.Unsafe.Number), false)
}

// Send sends a batch of all that is loaded.
func (b *Batcher) Send() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.stopped {
		b.sent = b.loaded
	}
}

// Land puts the batch that was sent on settlement.
func (b *Batcher) Land() (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sent == (api.Block{}) {
		return nil
	}
	for _, node := range b.deriving {
		err = errors.Join(err, node.Derive(b.sent))
	}
	b.sent = api.Block{}
	return err
}

func (b *Batcher) handle(c Call) (any, error) {
	result, err := b.administer(c)
	if err == nil && c.Method == "admin_flushBatcher" && b.Flushed != nil {
		b.Flushed()
	}
	return result, err
}

func (b *Batcher) administer(c Call) (any, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case c.Method == "admin_getBatcherStatus" && b.HasStatus:
		return map[string]any{"stopped": b.stopped, "in_flight": 0}, nil
	case c.Method == "admin_stopBatcher" && b.stopped && b.Repeats:
	case c.Method == "admin_startBatcher" && !b.stopped && !b.Repeats:
		return nil, errors.New("batcher is already running")
	case c.Method == "admin_startBatcher":
		b.stopped = false
	case c.Method != "admin_stopBatcher" && c.Method != "admin_flushBatcher":
		return nil, ErrNoMethod
	case b.stopped:
		return nil, errors.New("batcher is not running")
	case c.Method == "admin_stopBatcher":
		b.stopped, b.loaded, b.stops = true, api.Block{}, b.stops+1
	}
	return nil, nil
}
