package ethrpc

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/meridian-network/belay/api"
)

const (
	blockByNumber = "eth_getBlockByNumber"
	blockByHash   = "eth_getBlockByHash"
)

// Header is what Belay needs of a block's header. Hash commits to all the rest.
type Header struct {
	Number       uint64
	Hash, Parent common.Hash
	Time         uint64
	ReceiptRoot  common.Hash
}

// Block names the header's block.
func (h Header) Block() api.Block { return api.Block{Number: h.Number, Hash: h.Hash} }

// verified is a header that decodes only if its fields give its hash.
type verified Header

func (v *verified) UnmarshalJSON(block []byte) error {
	// The transactions' hashes can be nearly all of a block. Dropping them
	// first spares go-ethereum's much slower decoder.
	var fields map[string]jsontext.Value
	if err := json.Unmarshal(block, &fields); err != nil {
		return err
	}
	delete(fields, "transactions")
	block, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	var header types.Header
	var claimed common.Hash
	if err := errors.Join(header.UnmarshalJSON(block), claimed.UnmarshalJSON(fields["hash"])); err != nil {
		return err
	}
	if !header.Number.IsUint64() {
		return errors.New("the block number is too large")
	}
	if hash := header.Hash(); hash != claimed {
		return fmt.Errorf("header %d hashes to %v, not %v", header.Number, hash, claimed)
	}
	*v = verified{header.Number.Uint64(), claimed, header.ParentHash, header.Time, header.ReceiptHash}
	return nil
}

// Header returns the header with a hash, from any endpoint.
func (c *Chain) Header(ctx context.Context, hash common.Hash) (Header, error) {
	if header, ok := c.headers.Get(hash); ok {
		return header, nil
	}
	return fromAny(ctx, c, func(n *Node) (Header, error) {
		header, err := n.header(ctx, blockByHash, hash.Hex())
		if err != nil {
			return Header{}, err
		}
		if header.Hash != hash {
			return Header{}, fmt.Errorf("%w: asked for %v, got %v", ErrBadReply, hash, header.Hash)
		}
		c.headers.Add(hash, header)
		return header, nil
	})
}

func (n *Node) header(ctx context.Context, method, key string) (Header, error) {
	return ask(ctx, n.headers, func(c *conn) (Header, error) { return c.header(method, key) })
}

func (n *Node) headerAt(ctx context.Context, number uint64) (Header, error) {
	return ask(ctx, n.headers, func(c *conn) (Header, error) { return c.headerAt(number) })
}

func (c *conn) header(method, key string) (header Header, err error) {
	err = c.call((*verified)(&header), method, blockParams(key))
	return header, err
}

func blockParams(key string) string { return `["` + key + `",false]` }

func (c *conn) headerAt(number uint64) (Header, error) {
	header, err := c.header(blockByNumber, hexutil.EncodeUint64(number))
	if err == nil && header.Number != number {
		return Header{}, fmt.Errorf("%w: asked for block %d, got %d", ErrBadReply, number, header.Number)
	}
	return header, err
}

// shows checks that a block is on the endpoint's branch.
func (c *conn) shows(block api.Block) error {
	header, err := c.headerAt(block.Number)
	if err == nil && header.Hash != block.Hash {
		return fmt.Errorf("%w: %v is not on the endpoint's branch", ErrNotFound, block)
	}
	return err
}
