package chaintest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/message"
)

// Methods answers a node's calls. It offers the least that Belay needs, and no subscription.
type Methods struct{ server *rpc.Server }

// standardMethods are those that every node has. They give receipts in JSON.
func standardMethods() Methods { return newMethods(map[string]any{"eth": standardEth{}}) }

// GethMethods are the quicker ones of go-ethereum. They give bare headers, and receipts only as they are hashed.
func GethMethods() Methods {
	return newMethods(map[string]any{"eth": gethEth{}, "debug": gethDebug{}})
}

func newMethods(namespaces map[string]any) Methods {
	m := Methods{rpc.NewServer()}
	for name, service := range namespaces {
		m.Add(name, service)
	}
	return m
}

// Add serves one more namespace. It panics if the service has no method that go-ethereum's server can call.
func (m Methods) Add(namespace string, service any) {
	if err := m.server.RegisterName(namespace, service); err != nil {
		panic(err)
	}
}

type viewKey struct{}

// Answer returns the reply of a node that has a view. The caller may delay or spoil it.
func (m Methods) Answer(r *http.Request, v View) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	m.server.ServeHTTP(reply, r.WithContext(context.WithValue(r.Context(), viewKey{}, v)))
	return reply
}

func viewOf(ctx context.Context) View { return ctx.Value(viewKey{}).(View) }

// These are the namespaces, in the shape that go-ethereum's server wants.
type (
	eth         struct{}
	standardEth struct{ eth }
	gethEth     struct{ eth }
	gethDebug   struct{}
)

// ChainId serves eth_chainId.
func (eth) ChainId(ctx context.Context) (message.ChainID, error) { //nolint:revive,staticcheck // The name makes the method's.
	v := viewOf(ctx)
	return v.Chain.ID, v.Refusal
}

// GetBlockByNumber serves eth_getBlockByNumber.
func (eth) GetBlockByNumber(ctx context.Context, number rpc.BlockNumber, _ bool) (any, error) {
	v := viewOf(ctx)
	switch {
	case number == rpc.LatestBlockNumber:
		return v.Head.header, v.Refusal
	case number == rpc.FinalizedBlockNumber:
		return v.byNumber(min(v.Final.Number, v.Head.Number)).json(), v.Refusal
	case number == rpc.SafeBlockNumber && v.Safe == nil:
		return nil, cmp.Or(v.Refusal, errors.New("safe block not found"))
	case number == rpc.SafeBlockNumber:
		return v.safe().json(), v.Refusal
	case number < 0:
		return nil, errors.New("unknown tag")
	}
	return v.read(Read{Block: v.byNumber(uint64(number))}).json(), v.Refusal
}

// GetBlockByHash serves eth_getBlockByHash.
func (eth) GetBlockByHash(ctx context.Context, hash common.Hash, _ bool) (any, error) {
	v := viewOf(ctx)
	return v.read(Read{Hash: &hash, Block: v.byHash(hash)}).json(), v.Refusal
}

func (b *Block) json() any {
	if b == nil {
		return nil
	}
	header, _ := b.header.MarshalJSON()
	return json.RawMessage(fmt.Sprintf(`%s,"transactions":["%v"]}`, header[:len(header)-1], b.receipt.TxHash))
}

// GetBlockReceipts serves eth_getBlockReceipts.
func (standardEth) GetBlockReceipts(ctx context.Context, hash common.Hash) ([]*types.Receipt, error) {
	v := viewOf(ctx)
	if b := v.read(Read{Hash: &hash, Block: v.byHash(hash), Receipts: true}); b != nil {
		return []*types.Receipt{b.receipt}, v.Refusal
	}
	return nil, v.Refusal
}

// GetTransactionReceipt serves eth_getTransactionReceipt. A block has one transaction, with the block's hash unless it
// is a [Block.ChildRepeating]. As on a real node, it is found only while the block is on the branch.
func (standardEth) GetTransactionReceipt(ctx context.Context, hash common.Hash) (any, error) {
	v := viewOf(ctx)
	for b := v.Head; b != nil; b = b.Parent {
		if b.receipt.TxHash == hash {
			return b.receipt, v.Refusal
		}
	}
	return nil, v.Refusal
}

// GetHeaderByNumber serves eth_getHeaderByNumber.
func (e gethEth) GetHeaderByNumber(ctx context.Context, number rpc.BlockNumber) (any, error) {
	return e.GetBlockByNumber(ctx, number, false)
}

// GetHeaderByHash serves eth_getHeaderByHash.
func (e gethEth) GetHeaderByHash(ctx context.Context, hash common.Hash) (any, error) {
	return e.GetBlockByHash(ctx, hash, false)
}

// GetRawReceipts serves debug_getRawReceipts.
func (gethDebug) GetRawReceipts(ctx context.Context, hash common.Hash) ([]hexutil.Bytes, error) {
	v := viewOf(ctx)
	if b := v.read(Read{Hash: &hash, Block: v.byHash(hash), Receipts: true}); b != nil {
		return []hexutil.Bytes{b.rawReceipt()}, v.Refusal
	}
	return nil, v.Refusal
}

func (b *Block) rawReceipt() []byte {
	if b.importedReceipt != nil {
		return b.importedReceipt
	}
	raw, _ := b.receipt.MarshalBinary()
	return raw
}
