package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/api"
)

// BlockOf returns the hash of the block that holds a transaction, on the branch that enough
// nodes to agree show. Its error wraps [ErrNotFound] if as many know no such transaction.
func (c *Chain) BlockOf(ctx context.Context, transaction common.Hash) (common.Hash, error) {
	return onlyHash(c.agreedHashes(ctx, blockOf(transaction)))
}

// BlockOfOn is [Chain.BlockOf], but counts only nodes that have a block on their branch.
func (c *Chain) BlockOfOn(ctx context.Context, transaction common.Hash, on api.Block) (common.Hash, error) {
	return onlyHash(c.agreedHashes(ctx, whileShowing(on, blockOf(transaction))))
}

// LacksOn reports whether enough nodes to agree have a block on their branch, and know no block with some hash.
func (c *Chain) LacksOn(ctx context.Context, hash common.Hash, on api.Block) (bool, error) {
	_, err := c.agreedHashes(ctx, whileShowing(on, func(conn *conn) ([]common.Hash, error) {
		_, err := conn.header(hash.Hex())
		return nil, err
	}))
	if errors.Is(err, ErrNotFound) {
		return true, nil
	}
	return false, err
}

// AncestorOf returns the block with some number on the branch of a higher one, by the word of enough nodes that have that one.
func (c *Chain) AncestorOf(ctx context.Context, on api.Block, number uint64) (api.Block, error) {
	hash, err := onlyHash(c.agreedHashes(ctx, whileShowing(on, func(conn *conn) ([]common.Hash, error) {
		header, err := conn.headerAt(number)
		return []common.Hash{header.Hash}, err
	})))
	return api.Block{Number: number, Hash: hash}, err
}

// hashesRead asks one node for some hashes.
type hashesRead func(*conn) ([]common.Hash, error)

func blockOf(transaction common.Hash) hashesRead {
	return func(conn *conn) ([]common.Hash, error) {
		var receipt struct {
			Block common.Hash `json:"blockHash"`
		}
		err := conn.call(&receipt, "eth_getTransactionReceipt", `["`+transaction.Hex()+`"]`)
		return []common.Hash{receipt.Block}, err
	}
}

func onlyHash(hashes []common.Hash, err error) (common.Hash, error) {
	if err != nil {
		return common.Hash{}, err
	}
	return hashes[0], nil
}

var errOffBranch = fmt.Errorf("%w: a node is behind, or on another branch", ErrNoAgreement)

// whileShowing makes a read count only if the node has a block on its branch both before and after.
// Its last poll would not do: a node can restart behind, or catch up, between that and the read.
func whileShowing(block api.Block, read hashesRead) hashesRead {
	return func(conn *conn) ([]common.Hash, error) {
		if err := conn.shows(block); err != nil {
			return nil, errors.Join(errOffBranch, err)
		}
		hashes, err := read(conn)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, err
		}
		if err := conn.shows(block); err != nil {
			return nil, errors.Join(errOffBranch, err)
		}
		return hashes, err
	}
}

// Transactions returns the hashes of a block's transactions, which the caller must not change.
// Its error wraps [ErrNotFound] if too few nodes still serve the block.
//
// Enough nodes to agree must give the same list. To check it against the header instead would
// take every transaction's body, and an encoder for each chain's own types of transaction.
func (c *Chain) Transactions(ctx context.Context, block common.Hash) ([]common.Hash, error) {
	return c.transactions(ctx, block, false)
}

// TransactionsOrPass is [Chain.Transactions], but does not ask again for a block that was lately not served. So its
// [ErrNotFound] may be out of date. It is for a search that goes through many blocks, and says how many it passed over.
func (c *Chain) TransactionsOrPass(ctx context.Context, block common.Hash) ([]common.Hash, error) {
	return c.transactions(ctx, block, true)
}

func (c *Chain) transactions(ctx context.Context, block common.Hash, pass bool) ([]common.Hash, error) {
	key := c.keyOf(block)
	list, known := c.limits.lists.get(key)
	if known && (list.err == nil || pass) {
		return list.hashes, list.err
	}
	list.hashes, list.err = c.agreedHashes(ctx, func(conn *conn) ([]common.Hash, error) {
		return conn.transactionsOf(block, 0)
	})
	if errors.Is(list.err, errSplit) {
		list.err = ErrNotFound
	}
	if list.err == nil || errors.Is(list.err, ErrNotFound) {
		c.limits.lists.add(key, list)
	}
	return list.hashes, list.err
}

var errSplit = fmt.Errorf("%w: all have answered", ErrNoAgreement)

// hashList is an answer: some hashes, or [ErrNotFound].
type hashList struct {
	hashes []common.Hash
	err    error
	at     time.Time
}

// agreedHashes asks every node, and returns the first answer that enough of them give.
func (c *Chain) agreedHashes(ctx context.Context, read hashesRead) ([]common.Hash, error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	set := c.Nodes()
	replies := make(chan hashList, len(set.Nodes))
	for _, n := range set.Nodes {
		asking.Go(func() {
			var reply hashList
			reply.err = n.lookups.do(ctx, func(conn *conn) (err error) { reply.hashes, err = read(conn); return err })
			replies <- reply
		})
	}
	var answers []hashList
	var failures []error
	for range set.Nodes {
		reply := <-replies
		if errors.Is(reply.err, errOffBranch) {
			reply.err = errOffBranch // What it did not find is not what it was asked about.
		}
		if errors.Is(reply.err, ErrNotFound) {
			reply = hashList{err: ErrNotFound}
		} else if reply.err != nil {
			failures = append(failures, reply.err)
			continue
		}
		if answers = append(answers, reply); reply.countIn(answers) == set.Config.MustAgree() {
			return reply.hashes, reply.err
		}
	}
	if len(failures) == 0 {
		return nil, errSplit
	}
	return nil, errors.Join(failures...)
}

func (l hashList) countIn(answers []hashList) (same int) {
	for _, other := range answers {
		if errors.Is(other.err, l.err) && slices.Equal(other.hashes, l.hashes) {
			same++
		}
	}
	return same
}

const (
	// ListedTransactions is how many transactions' hashes are remembered, for all chains: 32 MB.
	ListedTransactions = 1 << 20
	listedBlocks       = 8192
	// absenceLife is how long a search passes over a block that was not served.
	absenceLife = time.Minute
)

// hashLists remembers blocks' transactions, so that a search which the
// ration has cut short gets further each time that it is repeated.
type hashLists struct {
	mu      sync.Mutex
	byBlock lru.BasicLRU[blockKey, hashList]
	hashes  int
}

func newHashLists() *hashLists {
	return &hashLists{byBlock: lru.NewBasicLRU[blockKey, hashList](listedBlocks)}
}

func (l *hashLists) get(block blockKey) (hashList, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	list, known := l.byBlock.Get(block)
	return list, known && (list.err == nil || time.Since(list.at) < absenceLife)
}

func (l *hashLists) add(block blockKey, list hashList) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old, _ := l.byBlock.Peek(block)
	l.byBlock.Remove(block)
	l.hashes += len(list.hashes) - len(old.hashes)
	for l.byBlock.Len() > 0 && (l.hashes > ListedTransactions || l.byBlock.Len() == listedBlocks) {
		_, old, _ = l.byBlock.RemoveOldest()
		l.hashes -= len(old.hashes)
	}
	list.at = time.Now()
	l.byBlock.Add(block, list)
}
