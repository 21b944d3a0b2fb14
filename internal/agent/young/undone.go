package young

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/base/sleep"
)

// A block that has taken a transaction may be undone. The node then puts all such blocks' transactions back in its
// pool at once, and silently drops what does not fit. So the queue remembers what blocks have taken, and keeps it
// again if the node leaves them. Meanwhile it is in no line, and takes none of the room.

// included has the transactions that blocks have taken in the last maxKeep, as far as they would fit the room.
type included struct {
	watch sync.Once
	mu    sync.Mutex
	// heads is in the order of their numbers. cost is that of all their transactions.
	heads []*spendingHead
	cost  int64
}

// spendingHead is a head of the node's, with the transactions whose nonces were found to be spent there.
type spendingHead struct {
	api.Block
	since time.Time
	taken []sent
	// wasOnBranch is set once a whole look has found it there. Only the goroutine that looks uses it.
	wasOnBranch bool
}

var errNoRoom = errors.New("its block was undone, and there is no room to keep it again")

// spentAtHead returns the node's head, and how many nonces a sender had spent as of just that block.
func (q *Queue) spentAtHead(sender common.Address) (head api.Block, spent hexutil.Uint64, err error) {
	if err = q.call(&head, "eth_getBlockByNumber", "latest", false); err == nil {
		err = q.call(&spent, "eth_getTransactionCount", sender, map[string]common.Hash{"blockHash": head.Hash})
	}
	return head, spent, err
}

// remember takes a transaction that is no longer kept, as a head or an ancestor of it has spent its nonce.
func (q *Queue) remember(s sent, head api.Block) {
	all := &q.included
	all.watch.Do(func() {
		go func() {
			for sleep.For(q.life, q.pause) {
				q.keepUndone()
			}
		}()
	})
	all.mu.Lock()
	defer all.mu.Unlock()
	at, found := slices.BinarySearchFunc(all.heads, head, func(h *spendingHead, b api.Block) int {
		return cmp.Or(cmp.Compare(h.Number, b.Number), h.Hash.Cmp(b.Hash))
	})
	if !found {
		all.heads = slices.Insert(all.heads, at, &spendingHead{Block: head, since: time.Now()})
	}
	all.heads[at].taken, all.cost = append(all.heads[at].taken, s), all.cost+s.cost()
	all.trim()
}

// trim forgets the lowest heads, which are the least likely to be undone. The caller has the mutex.
func (all *included) trim() {
	for len(all.heads) > 0 && (all.cost > maxBytes || time.Since(all.heads[0].since) > maxKeep) {
		all.remove(all.heads[0])
	}
}

// remove returns a head's transactions, unless they have been forgotten. The caller has the mutex.
func (all *included) remove(head *spendingHead) []sent {
	at := slices.Index(all.heads, head)
	if at < 0 {
		return nil
	}
	all.heads = slices.Delete(all.heads, at, at+1)
	for _, s := range head.taken {
		all.cost -= s.cost()
	}
	return head.taken
}

// keepUndone keeps again what was spent at heads that the node has left. The lowest go first, as the rest need them.
// If a lower block has one after all, its line finds that out, and it is remembered anew.
func (q *Queue) keepUndone() {
	all := &q.included
	all.mu.Lock()
	all.trim()
	heads := slices.Clone(all.heads)
	all.mu.Unlock()
	for _, head := range q.leftOf(heads) {
		all.mu.Lock()
		undone := all.remove(head)
		all.mu.Unlock()
		for _, s := range undone {
			if !q.keep(&kept{sent: s, givenAt: time.Now()}) {
				q.logDrop(s, errNoRoom)
			}
		}
	}
}

// leftOf returns those of some heads that are not on the node's branch, or none if the node cannot say.
// The heads that earlier looks found there are of one branch. So once one of those still is, the lower ones are too.
func (q *Queue) leftOf(heads []*spendingHead) (left []*spendingHead) {
	node, restStand := &engine.Node{Client: q.node}, false // It only reads blocks, which any port serves.
	for _, head := range slices.Backward(heads) {
		if restStand && head.wasOnBranch {
			continue
		}
		switch stands, err := node.OnBranch(q.life, head.Block); {
		case err != nil:
			return nil
		case stands:
			restStand = restStand || head.wasOnBranch
		default:
			left = append(left, head)
		}
	}
	for _, head := range heads {
		head.wasOnBranch = true // Those that are left are about to be removed.
	}
	slices.Reverse(left)
	return left
}
