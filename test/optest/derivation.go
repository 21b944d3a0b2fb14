package optest

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// batch is a [Node]'s record that it has derived the blocks up to a number from a block of settlement.
type batch struct {
	last uint64
	from api.Block
}

// datedHeader is what a [Node] reads of a block.
type datedHeader struct {
	Hash      common.Hash
	Timestamp hexutil.Uint64
}

func (n *Node) headerAt(number uint64) (header datedHeader, err error) {
	err = n.engine.Call(&header, "eth_getBlockByNumber", hexutil.Uint64(number), false)
	return header, err
}

// dated adds its timestamp to the highest safe head of a sync status, once a batch has landed.
func (n *Node) dated(status map[string]reference) map[string]any {
	dated := map[string]any{}
	for field, b := range status {
		if dated[field] = b; len(n.batches) > 0 && b == reference(n.safe) {
			dated[field] = map[string]any{"number": b.Number, "hash": b.Hash, "timestamp": n.safeTime}
		}
	}
	return dated
}

// superRoot serves superroot_atTimestamp, with the last safe block that is no later. It verifies nothing.
func (n *Node) superRoot(timestamp uint64) (any, error) {
	derived := map[string]any{}
	for number := n.safe.Number; number > 0 && len(derived) == 0 && n.resetting == 0; number-- {
		header, err := n.headerAt(number)
		if err != nil {
			return nil, err
		}
		k := slices.IndexFunc(n.batches, func(b batch) bool { return b.last >= number })
		if uint64(header.Timestamp) <= timestamp && k >= 0 {
			derived[fmt.Sprint(n.chain)] = map[string]any{
				"output": map[string]any{"blockHash": header.Hash}, "output_root": header.Hash,
				"required_l1": reference(n.batches[k].from),
			}
		}
	}
	return map[string]any{"current_l1": reference(n.settlement()), "optimistic_at_timestamp": derived, "data": nil}, nil
}
