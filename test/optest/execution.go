package optest

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
)

// Attributes are the OP Stack's payload attributes, as of Jovian.
type Attributes struct {
	Timestamp     hexutil.Uint64  `json:"timestamp"`
	PrevRandao    common.Hash     `json:"prevRandao"`
	FeeRecipient  common.Address  `json:"suggestedFeeRecipient"`
	Withdrawals   []any           `json:"withdrawals"`
	BeaconRoot    common.Hash     `json:"parentBeaconBlockRoot"`
	Transactions  []hexutil.Bytes `json:"transactions"`
	NoTxPool      bool            `json:"noTxPool"`
	GasLimit      hexutil.Uint64  `json:"gasLimit"`
	EIP1559Params hexutil.Bytes   `json:"eip1559Params"`
	MinBaseFee    uint64          `json:"minBaseFee"`
}

type forkchoice struct {
	Head      common.Hash `json:"headBlockHash"`
	Safe      common.Hash `json:"safeBlockHash"`
	Finalized common.Hash `json:"finalizedBlockHash"`
}

// Payload is a block of an [Execution]. Its hash covers all the other fields.
type Payload struct {
	Attributes
	Number hexutil.Uint64 `json:"blockNumber"`
	Parent common.Hash    `json:"parentHash"`
	Hash   common.Hash    `json:"blockHash"`
}

// Block names the payload.
func (p Payload) Block() api.Block { return api.Block{Number: uint64(p.Number), Hash: p.Hash} }

// With returns the same block with other transactions.
func (p Payload) With(transactions ...hexutil.Bytes) Payload {
	p.Transactions, p.NoTxPool, p.Hash = transactions, false, common.Hash{}
	p.Hash = p.header().Hash()
	return p
}

// header has a hash of the whole payload in the place of the state's root.
func (p Payload) header() *types.Header {
	p.Hash = common.Hash{}
	text, _ := json.Marshal(p)
	return &types.Header{
		Number: new(big.Int).SetUint64(uint64(p.Number)), ParentHash: p.Parent, Time: uint64(p.Timestamp),
		MixDigest: p.PrevRandao, Coinbase: p.FeeRecipient, GasLimit: uint64(p.GasLimit), Root: crypto.Keccak256Hash(text),
		Extra:      binary.BigEndian.AppendUint64(append([]byte{1}, p.EIP1559Params...), p.MinBaseFee),
		Difficulty: common.Big0, BaseFee: common.Big0, WithdrawalsHash: &types.EmptyWithdrawalsHash,
		BlobGasUsed: new(uint64), ExcessBlobGas: new(uint64), ParentBeaconRoot: &p.BeaconRoot, RequestsHash: &common.Hash{1},
	}
}

// Execution stands in for op-reth's Engine API. It executes nothing, and asks for no token.
//
// Told to go back to an ancestor, it says VALID and stays put. It knows only version 5 of engine_getPayload.
type Execution struct {
	*Server
	// Pooled returns what the next block takes from the pool. Set it before the first block.
	Pooled func() []hexutil.Bytes
	// Strict has it refuse a forkchoice with a zero hash once a block is finalized, as the Engine API allows.
	Strict bool

	mu              sync.Mutex
	blocks          map[common.Hash]Payload
	branch          []Payload
	safe, finalized common.Hash
	building        map[string]Payload
}

// NewExecution starts a node. All have the same first block.
func NewExecution(t testing.TB) *Execution {
	genesis := Payload{}.With()
	e := &Execution{
		blocks: map[common.Hash]Payload{genesis.Hash: genesis}, branch: []Payload{genesis}, safe: genesis.Hash,
		building: map[string]Payload{}, Pooled: func() []hexutil.Bytes { return []hexutil.Bytes{{2, 'u'}} },
	}
	e.Server = Serve(t, e.handle)
	return e
}

// Head returns the node's latest block.
func (e *Execution) Head() Payload {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.branch[len(e.branch)-1]
}

// At returns the block of the node's branch at a height, or the zero block.
func (e *Execution) At(number uint64) api.Block {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.blocks[e.hashAt(rpc.BlockNumber(number))].Block()
}

// FallBack drops the blocks above a height, as a restart can. go-ethereum also does so when it builds on an ancestor.
func (e *Execution) FallBack(height uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.branch = e.branch[:height+1]
}

var valid = map[string]string{"status": "VALID"}

func (e *Execution) handle(c Call) (any, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	switch c.Method {
	case "eth_chainId":
		return hexutil.Uint64(901), nil
	case "engine_exchangeCapabilities":
		return []string{"engine_forkchoiceUpdatedV3", "engine_getPayloadV5", "engine_newPayloadV4"}, nil
	case "eth_getBlockByHash":
		return e.header(Param[common.Hash](c, 0)), nil
	case "eth_getBlockByNumber":
		return e.header(e.hashAt(Param[rpc.BlockNumber](c, 0))), nil
	case "engine_getPayloadBodiesByHashV1":
		return []Payload{e.blocks[Param[[]common.Hash](c, 0)[0]]}, nil
	case "engine_forkchoiceUpdatedV3":
		return e.choose(Param[forkchoice](c, 0), Param[*Attributes](c, 1))
	case "engine_getPayloadV3", "engine_getPayloadV4":
		return nil, &api.Error{Code: -38005, Message: "Unsupported fork"}
	case "engine_getPayloadV5":
		return map[string]any{"executionPayload": e.building[Param[string](c, 0)], "executionRequests": []any{}}, nil
	case "engine_newPayloadV4":
		payload := Param[Payload](c, 0)
		if Param[common.Hash](c, 2) != payload.BeaconRoot || Param[[]any](c, 3) == nil {
			return map[string]string{"status": "INVALID"}, nil
		}
		e.blocks[payload.Hash] = payload
		return valid, nil
	}
	return nil, ErrNoMethod
}

func (e *Execution) hashAt(number rpc.BlockNumber) common.Hash {
	switch {
	case number == rpc.LatestBlockNumber:
		return e.branch[len(e.branch)-1].Hash
	case number == rpc.SafeBlockNumber:
		return e.safe
	case number == rpc.FinalizedBlockNumber:
		return e.finalized
	case number >= 0 && int(number) < len(e.branch):
		return e.branch[number].Hash
	}
	return common.Hash{}
}

func (e *Execution) header(hash common.Hash) any {
	p, known := e.blocks[hash]
	if !known {
		return nil
	}
	return p.header()
}

func (e *Execution) choose(choice forkchoice, attributes *Attributes) (any, error) {
	head, known := e.blocks[choice.Head]
	if !known {
		return nil, errors.New("unknown head")
	}
	hasZero := choice.Safe == common.Hash{} || choice.Finalized == common.Hash{}
	if e.Strict && hasZero && e.finalized != (common.Hash{}) {
		return nil, &api.Error{Code: -38002, Message: "a zero hash is allowed only until a block is finalized"}
	}
	if e.hashAt(rpc.BlockNumber(head.Number)) != head.Hash {
		e.branch = make([]Payload, head.Number+1)
		for p, found := head, true; found; p, found = e.blocks[p.Parent] {
			e.branch[p.Number] = p
		}
	}
	e.safe, e.finalized = cmp.Or(choice.Safe, e.safe), cmp.Or(choice.Finalized, e.finalized)
	if attributes == nil {
		return map[string]any{"payloadStatus": valid}, nil
	}
	id, next := fmt.Sprintf(
		"0x%016x",
		len(e.building),
	), Payload{
		Attributes: *attributes,
		Number:     head.Number + 1,
		Parent:     head.Hash,
	}
	e.building[id] = next.With(attributes.with(e.Pooled)...)
	return map[string]any{"payloadStatus": valid, "payloadId": id}, nil
}

// with returns all the transactions of the block.
func (a *Attributes) with(pooled func() []hexutil.Bytes) []hexutil.Bytes {
	if a.NoTxPool {
		return a.Transactions
	}
	return slices.Concat(a.Transactions, pooled())
}
