package ethrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Derivation is a rollup node's record of having derived a block from settlement. It is zero if the node has none.
type Derivation struct {
	// Hash is that of the block that the batch had.
	Hash common.Hash
	// Replaced is set if the node found that block invalid, and derived another in its place, which it does not name.
	Replaced bool
	// From is the first block of settlement by which the block, or its replacement, can be derived.
	From api.Block
}

// Covers reports whether a node that calls a block safe has derived it. The record must be for that block's timestamp.
func (d Derivation) Covers(b api.Block) bool {
	return d.From.Hash != common.Hash{} && (d.Hash == b.Hash || d.Replaced)
}

// superRoot is what Belay uses of the result of superroot_atTimestamp. See interop/superroot.md in the OP Stack's
// specification.
type superRoot struct {
	Optimistic map[message.ChainID]struct {
		Output struct {
			BlockHash common.Hash `json:"blockHash"`
		} `json:"output"`
		OutputRoot common.Hash `json:"output_root"`
		RequiredL1 blockRef    `json:"required_l1"`
	} `json:"optimistic_at_timestamp"`
	Verified *struct {
		RequiredL1 blockRef `json:"verified_required_l1"`
		// Super has each chain's verified output root. The specification gives its parts no names in JSON.
		Super json.RawMessage `json:"super"`
	} `json:"data"`
}

// DerivedAt asks for the node's record of its chain's block at a timestamp.
func (n *Node) DerivedAt(ctx context.Context, timestamp uint64) (Derivation, error) {
	root, err := ask(ctx, n.headers, func(c *conn) (root superRoot, err error) {
		err = c.call(&root, "superroot_atTimestamp", fmt.Sprintf(`["%#x"]`, timestamp))
		return root, err
	})
	batched, derived := root.Optimistic[n.heads.chainID]
	if err != nil || !derived {
		return Derivation{}, err
	}
	d := Derivation{Hash: batched.Output.BlockHash, From: batched.RequiredL1.block()}
	if v := root.Verified; v != nil && len(v.Super) > 0 {
		if !bytes.Contains(bytes.ToLower(v.Super), []byte(common.Bytes2Hex(batched.OutputRoot[:]))) {
			d.Replaced, d.From = true, v.RequiredL1.block()
		}
	}
	return d, nil
}
