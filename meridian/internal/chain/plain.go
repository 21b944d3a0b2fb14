package chain

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/meridian/internal/sponge"
	"github.com/meridian-network/belay/meridian/internal/traffic"
)

// The plain logs at one index differ only in their last bytes, whatever their chain and block. This file has what a
// process therefore works out once for each index: 830 bytes, or 118 MB for the hottest block of target.yaml.

// plainBits are the bloom's bits for a plain log's address and topics.
type plainBits [1 + traffic.Topics]bloomBits

func plainBitsOf(plan *traffic.Plan) *traffic.Table[plainBits] {
	return traffic.TableOf(plan, func(index int, bits *plainBits) {
		var payload traffic.Payload
		origin, batch := plan.Expand(traffic.Log{Index: uint32(index)}, &payload), hashing.NewBatch()
		defer batch.Release()
		batch.Add(origin[:], nil)
		for topic := range traffic.Topics {
			batch.Add(payload[topic*common.HashLength:][:common.HashLength], nil)
		}
		var sums [len(bits)]common.Hash
		batch.Sum(sums[:])
		for i := range bits {
			bits[i] = bitsOfHash(&sums[i])
		}
	})
}

// plainReceipt is the receipt of a plain log, where each log has one of its own, but for the log's content.
type plainReceipt struct {
	encoded []byte
	// leaf is of the receipt's leaf, anywhere in the trie but first or last.
	leaf sponge.Prefix
}

func plainReceiptsOf(plan *traffic.Plan) *traffic.Table[plainReceipt] {
	return traffic.TableOf(plan, func(index int, p *plainReceipt) {
		c := &Contents{Block: traffic.Block{Logs: index + 1, Layers: make([]traffic.Layer, 1)}, LogsPerTransaction: 1}
		r := &receipts{plan: plan, contents: c, plainBits: plainBitsOf(plan)}
		p.encoded = r.appendTransaction(nil, index)
		p.leaf = sponge.Absorb(append(appendLeafHeaders(nil, innerLeafPath, len(p.encoded)), p.encoded...))
	})
}

// appendTransaction appends a transaction's receipt.
func (r *receipts) appendTransaction(out []byte, transaction int) []byte {
	if kind, k := r.contents.logAt(transaction); r.plainReceipts != nil && kind == plainKind {
		out = append(out, r.plainReceipts.At(k).encoded...)
		traffic.PutContent(out, r.contents.Log(k).Content)
		return out
	}
	return r.appendReceipt(out, r.layout(transaction))
}

// hashPlainLeaves is a [quickLeaves].
func (r *receipts) hashPlainLeaves(first int, leaves []common.Hash) (hashed int) {
	leaves = leaves[:max(0, min(len(leaves), r.contents.Logs-first))]
	batch := sponge.NewBatch()
	defer batch.Finish()
	for i := range leaves {
		batch.Add(&r.plainReceipts.At(first+i).leaf, r.contents.Log(first+i).Content, &leaves[i])
	}
	return len(leaves)
}
