package world

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/meridian-network/belay/audit/record"
)

// Inbox is the address that emits BatchPosted.
var Inbox = common.HexToAddress("0xb0")

// Messenger is the address that emits ExecutingMessage.
var Messenger = common.HexToAddress("0x4200000000000000000000000000000000000022")

var (
	executingTopic = crypto.Keccak256Hash([]byte("ExecutingMessage(bytes32,(address,uint256,uint256,uint256,uint256))"))
	batchTopic     = crypto.Keccak256Hash([]byte("BatchPosted(uint256,uint64,bytes32,bytes32[])"))
)

// draft is a block in the making, both as it is recorded and as it is served.
type draft struct {
	record.Block
	logs     []*types.Log
	header   *types.Header
	receipts types.Receipts
}

func word(n uint64) common.Hash { return common.BigToHash(new(big.Int).SetUint64(n)) }

func join(words ...common.Hash) (joined []byte) {
	for _, w := range words {
		joined = append(joined, w[:]...)
	}
	return joined
}

func child(parent *record.Block, time uint64) *draft {
	return &draft{Block: record.Block{Chain: parent.Chain, Number: parent.Number + 1, Time: time, Parent: parent.Hash}}
}

func (d *draft) add(origin common.Address, topics []common.Hash, data []byte) {
	d.logs = append(d.logs, &types.Log{Address: origin, Topics: topics, Data: data})
	d.Logs = append(d.Logs, record.Log{Origin: origin, Payload: crypto.Keccak256Hash(join(topics...), data)})
}

// emit adds a plain log that is like no other.
func (w *World) emit(d *draft) {
	d.add(common.Address{19: 0xa1}, []common.Hash{word(w.random.Uint64())}, join(word(w.random.Uint64())))
}

func (d *draft) consume(m record.Message, from common.Hash) {
	d.add(Messenger, []common.Hash{executingTopic, m.Payload},
		join(common.BytesToHash(m.Origin[:]), word(m.Number), word(m.Index), word(m.Time), word(uint64(m.Chain))))
	last := &d.Logs[len(d.Logs)-1]
	last.Consumes, last.From = &m, from
}

func (d *draft) post(parent *record.Block, hashes []common.Hash) {
	const arrayOffset = 3 * 32
	head := join(word(parent.Number+1), parent.Hash, word(arrayOffset), word(uint64(len(hashes))))
	d.add(Inbox, []common.Hash{batchTopic, word(uint64(parent.Chain))}, append(head, join(hashes...)...))
	d.Batches = append(d.Batches, record.Batch{Chain: parent.Chain, Parent: parent.Hash, Blocks: hashes})
}

// seal gives the draft a real header and real receipts, and has it served by hash.
func (w *World) seal(d *draft) *draft {
	const logsPerReceipt = 3
	for i := 0; i < len(d.logs); i += logsPerReceipt {
		r := &types.Receipt{
			Type: types.DynamicFeeTxType, Status: 1, CumulativeGasUsed: uint64(i + 1),
			Logs: d.logs[i:min(i+logsPerReceipt, len(d.logs))],
		}
		r.Bloom = types.CreateBloom(r)
		d.receipts = append(d.receipts, r)
	}
	d.header = &types.Header{
		ParentHash: d.Parent, Number: new(big.Int).SetUint64(d.Number), Time: d.Time,
		UncleHash: types.EmptyUncleHash, Difficulty: new(big.Int), BaseFee: big.NewInt(7),
		TxHash: word(w.random.Uint64()), ReceiptHash: types.DeriveSha(d.receipts, trie.NewStackTrie(nil)),
		Bloom: types.MergeBloom(d.receipts),
	}
	d.Hash = d.header.Hash()
	w.blocks[d.Hash] = d
	w.built = append(w.built, d)
	return d
}
