package engine

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

// Pooled is a transaction in a node's pool.
type Pooled struct {
	Encoded hexutil.Bytes
	Hash    common.Hash
	Sender  common.Address
	// Gas is its limit. Only a node knows how much it will use.
	Gas         uint64
	feeCap, tip *big.Int
}

// poolReading is one reading of a node's whole pool. That can take several block times, so it serves later blocks too.
type poolReading struct {
	// done is closed once the fields down to err are set.
	done         chan struct{}
	began, ended time.Time
	// head is the number of the node's head before the reading. runs has each sender's transactions, by nonce.
	head uint64
	runs [][]Pooled
	err  error
	// spent has the transactions of the blocks from that number up, and walked has the blocks that were read for it.
	spent, walked map[common.Hash]bool
}

// Pool returns the transactions of a plain go-ethereum node that could go into a block, in the order in which the node
// would take them. That of any other node is empty.
//
// It waits for a new reading for a quarter of a block time. It then goes by the last one, and lets the new one go on.
func (n *Node) Pool(ctx context.Context, block *Payload, blockTime time.Duration) ([]Pooled, error) {
	if n.geth == nil {
		return nil, nil
	}
	n.poolMu.Lock()
	defer n.poolMu.Unlock()
	_ = n.collectReading() // If that failed, the next one begins now.
	if n.reading == nil {
		n.reading = &poolReading{done: make(chan struct{}), began: time.Now(), head: block.Parent.Number}
		go n.readPool(context.WithoutCancel(ctx), n.reading)
	}
	waiting, cancel := context.WithTimeout(ctx, blockTime/4)
	defer cancel()
	select {
	case <-n.reading.done:
	case <-waiting.Done():
	}
	failure := n.collectReading()
	if n.lastRead == nil || n.lastRead.isOutdated(blockTime) {
		if n.lastRead = nil; failure != nil {
			return nil, failure
		}
		return nil, waiting.Err()
	}
	if err := n.noteSpent(ctx, n.lastRead, block.Parent.Hash); err != nil {
		return nil, err
	}
	return n.lastRead.byTip(cmp.Or(block.BaseFee, common.Big0)), nil
}

// collectReading takes the outcome of the reading that was under way, if that has ended.
func (n *Node) collectReading() (err error) {
	if n.reading == nil {
		return nil
	}
	select {
	case <-n.reading.done:
		if err = n.reading.err; err == nil {
			n.lastRead = n.reading
		}
		n.reading = nil
	default:
	}
	return err
}

// isOutdated leaves ample time for the next reading. An older one has what its senders have replaced long ago.
func (r *poolReading) isOutdated(blockTime time.Duration) bool {
	return time.Since(r.ended) > 2*r.ended.Sub(r.began)+3*blockTime
}

func (n *Node) readPool(ctx context.Context, r *poolReading) {
	defer close(r.done)
	var content struct {
		Pending map[common.Address]map[uint64]json.RawMessage
	}
	r.err = n.geth.Ask(ctx, &content, "txpool_content")
	for _, sender := range slices.SortedFunc(maps.Keys(content.Pending), common.Address.Cmp) {
		r.runs = append(r.runs, runOf(sender, content.Pending[sender]))
	}
	r.ended, r.spent, r.walked = time.Now(), map[common.Hash]bool{}, map[common.Hash]bool{}
}

// runOf returns a sender's transactions, up to the first that has blobs, or cannot be read.
func runOf(sender common.Address, byNonce map[uint64]json.RawMessage) (run []Pooled) {
	for _, nonce := range slices.Sorted(maps.Keys(byNonce)) {
		var transaction types.Transaction
		if transaction.UnmarshalJSON(byNonce[nonce]) != nil || transaction.Type() == types.BlobTxType {
			break
		}
		encoded, err := transaction.MarshalBinary()
		if err != nil {
			break
		}
		run = append(run, Pooled{
			Encoded: encoded, Hash: transaction.Hash(), Sender: sender, Gas: transaction.Gas(),
			feeCap: transaction.GasFeeCap(), tip: transaction.GasTipCap(),
		})
	}
	return run
}

// noteSpent learns what has gone into blocks since a reading began. That takes in its head, since a pool lets go of a
// block's transactions only a moment after that block has come.
func (n *Node) noteSpent(ctx context.Context, r *poolReading, from common.Hash) error {
	var walked []common.Hash
	for at := from; !r.walked[at]; {
		var block struct {
			Number       hexutil.Uint64
			ParentHash   common.Hash
			Transactions []common.Hash
		}
		if err := n.geth.Ask(ctx, &block, "eth_getBlockByHash", at, false); err != nil {
			return err
		}
		for _, hash := range block.Transactions {
			r.spent[hash] = true
		}
		if walked, at = append(walked, at), block.ParentHash; uint64(block.Number) <= r.head {
			break
		}
	}
	for _, hash := range walked {
		r.walked[hash] = true
	}
	return nil
}

// byTip lists what is not yet spent, and pays a base fee. A transaction counts with the least of its own tip and those
// of its sender's earlier ones, which must go before it.
func (r *poolReading) byTip(baseFee *big.Int) (pool []Pooled) {
	for _, run := range r.runs {
		var least *big.Int
		for _, one := range run {
			if r.spent[one.Hash] {
				continue
			}
			offered := []*big.Int{one.tip, new(big.Int).Sub(one.feeCap, baseFee)}
			if least != nil {
				offered = append(offered, least)
			}
			if least = slices.MinFunc(offered, (*big.Int).Cmp); least.Sign() < 0 {
				break
			}
			one.tip = least
			pool = append(pool, one)
		}
	}
	slices.SortStableFunc(pool, func(a, b Pooled) int { return b.tip.Cmp(a.tip) })
	return pool
}
