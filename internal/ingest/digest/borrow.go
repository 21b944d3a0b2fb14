package digest

import (
	"context"
	"net/http"
	"time"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/verdict"
)

// To refute a message, one validator must have its block, and hear both its source and settlement.
// After a partition those may be different validators. The one that hears settlement then borrows the block from the other.

const (
	// blockPath takes a [question] and gives a [lent] block, each in RLP.
	blockPath = "/digest/block"
	// maxLentBytes has room for a million messages.
	maxLentBytes = 1 << 28
)

type lent struct {
	Header ethrpc.Header
	Logs   *ethrpc.Logs
}

// mustBorrow reports whether another validator has read a block and left it undecided, while this one hears settlement and none of the chain's nodes.
func (d *Digester) mustBorrow(t *task) bool {
	c, now := d.Replica.Load().Chain(t.chain), time.Now()
	if !c.IsLive(t.block) || !c.At(t.block.Number).Digested {
		return false
	}
	return !d.Chains()[t.chain].Watcher.Nodes().Answering(now) && !d.Settlement.Nodes().Silent(verdict.Lately(now))
}

func (d *Digester) borrow(ctx context.Context, t *task) (lent, error) {
	ctx, cancel := context.WithTimeout(ctx, verdict.SupportAllowance)
	defer cancel()
	return askPeers[lent](ctx, d, blockPath, question{Chain: uint32(t.chain), Block: t.block}, maxLentBytes)
}

func (d *Digester) serveBlock(w http.ResponseWriter, r *http.Request) {
	d.answer(w, r, func(q question) (any, error) {
		header, logs, err := d.readAgain(r.Context(), q, "repeated")
		return lent{header, logs}, err
	})
}
