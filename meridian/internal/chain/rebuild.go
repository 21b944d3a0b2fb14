package chain

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sponge"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/message"
)

// Rebuild makes a stored block again with go-ethereum's types, trie and Keccak. A node shares its Keccak with the
// validators, so a mistake in that could otherwise go unseen. Rebuild fails unless it gets the block's hash, the
// receipts that the node serves, the logs that it gives the judge, and the claims that were made of its messages.
func (n *Node) Rebuild(ctx context.Context, hash common.Hash) error {
	stored, err := n.body(hash, true)
	if err != nil {
		return err
	}
	quick, err := n.draft(ctx, stored.Contents)
	if err != nil {
		return err
	}
	r := &rebuilding{plan: n.plan, contents: &stored.Contents}
	body := &types.Body{Withdrawals: []*types.Withdrawal{}}
	for i := range quick.Block.Transactions {
		transaction, err := n.transactions.decoded(quick.Block, i)
		if err != nil {
			return err
		}
		body.Transactions = append(body.Transactions, transaction)
		r.addReceipt(i)
	}
	if rebuilt := types.NewBlock(stored.Header, body, r.receipts, trie.NewStackTrie(nil)); rebuilt.Hash() != hash {
		return fmt.Errorf("go-ethereum gives it the hash %s", rebuilt.Hash())
	}
	return errors.Join(r.compareReceipts(quick.receipts), r.compareRecord(quick.Record), r.compareClaims())
}

// rebuilding is a block as go-ethereum and package message make it.
type rebuilding struct {
	plan     *traffic.Plan
	contents *Contents
	receipts []*types.Receipt
	record   history.Block
	// named has each plain log and each consumed one, and claims what a check of it would send.
	named  []traffic.Log
	claims []message.Claim
}

func (r *rebuilding) addReceipt(transaction int) {
	c := r.contents
	receipt := &types.Receipt{
		Type: types.DynamicFeeTxType, Status: types.ReceiptStatusSuccessful, CumulativeGasUsed: c.gasBefore(transaction + 1),
	}
	for index := c.firstLog(transaction); index < c.firstLog(transaction+1); index++ {
		log, tag := r.log(index)
		receipt.Logs, r.record.Logs = append(receipt.Logs, log), append(r.record.Logs, tag)
	}
	receipt.Bloom = types.CreateBloom(receipt)
	r.receipts = append(r.receipts, receipt)
}

func (r *rebuilding) log(index int) (*types.Log, history.Tag) {
	switch kind, k := r.contents.logAt(index); kind {
	case plainKind:
		var payload traffic.Payload
		plain := r.contents.Log(k)
		origin := r.plan.Expand(plain, &payload)
		log := newLog(origin, traffic.Topics, payload[:])
		r.named = append(r.named, plain)
		r.claims = append(r.claims, r.claimOf(log, index))
		return log, tagOf(log)
	case consumingKind:
		source := r.contents.Consumed[k]
		m := r.plan.Message(source)
		r.named, r.claims = append(r.named, source), append(r.claims, m.Claim())
		recorded := history.MessageOf(source.Chain, m)
		recorded.Tag = source.Tag()
		r.record.Consumed = append(r.record.Consumed, history.Consumed{At: uint32(index), Message: recorded})
		topics, data := m.Event()
		return &types.Log{Address: message.Inbox, Topics: topics, Data: data}, 0
	default:
		return newLog(traffic.BatchInbox, batchTopics, batchPayload(r.plan, r.contents.Batches[k])), 0
	}
}

// claimOf returns the claim of one of the block's own logs.
func (r *rebuilding) claimOf(log *types.Log, index int) message.Claim {
	c := r.contents
	at := message.Position{ChainID: r.plan.Chains[c.Chain].ID, BlockNumber: c.Number, Timestamp: c.Timestamp, LogIndex: uint32(index)}
	id := message.Identifier{Origin: log.Address, Position: at}
	return message.Message{Identifier: id, PayloadHash: message.PayloadHash(log.Topics, log.Data)}.Claim()
}

// tagOf reads a plain log's tag from its data.
func tagOf(log *types.Log) history.Tag {
	return history.Tag(binary.LittleEndian.Uint64(log.Data[len(log.Data)-sponge.TailBytes:]))
}

func newLog(origin common.Address, topics int, payload []byte) *types.Log {
	log := &types.Log{Address: origin, Data: payload[topics*common.HashLength:]}
	for i := range topics {
		log.Topics = append(log.Topics, common.Hash(payload[i*common.HashLength:]))
	}
	return log
}

func (r *rebuilding) compareReceipts(quick *receipts) error {
	var text bytes.Buffer
	var served []hexutil.Bytes
	if err := errors.Join(quick.writeJSON(&text), json.Unmarshal(text.Bytes(), &served)); err != nil {
		return err
	}
	same := slices.EqualFunc(served, r.receipts, func(raw hexutil.Bytes, receipt *types.Receipt) bool {
		want, err := receipt.MarshalBinary()
		return err == nil && bytes.Equal(raw, want)
	})
	if !same {
		return errors.New("the node serves other receipts than go-ethereum makes")
	}
	return nil
}

func (r *rebuilding) compareRecord(quick *history.Block) error {
	if !slices.Equal(quick.Logs, r.record.Logs) || !slices.Equal(quick.Consumed, r.record.Consumed) {
		return errors.New("the judge was given other logs than the block has")
	}
	return nil
}

func (r *rebuilding) compareClaims() error {
	if !slices.Equal(traffic.AppendClaims(nil, r.plan.AppendMessages(nil, r.named)), r.claims) {
		return errors.New("its messages were checked with the wrong checksums")
	}
	return nil
}
