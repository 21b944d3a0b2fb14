package engine

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	jsonv1 "github.com/go-json-experiment/json/v1" // It does as encoding/json does, in half the time.

	"github.com/meridian-network/belay/api"
)

// Attributes are a block's payload attributes. They stay JSON, so that a later fork's fields pass through.
type Attributes map[string]json.RawMessage

func (a Attributes) set(field string, value any) {
	a[field], _ = json.Marshal(value) // Only plain values are given.
}

// Forced returns the transactions that must begin the block. The node takes any others from its pool.
func (a Attributes) Forced() []hexutil.Bytes {
	var forced []hexutil.Bytes
	_ = json.Unmarshal(a["transactions"], &forced) // With no such field, none is forced.
	return forced
}

// Forcing returns the same attributes with other forced transactions.
func (a Attributes) Forcing(transactions []hexutil.Bytes) Attributes {
	changed := maps.Clone(a)
	changed.set("transactions", transactions)
	return changed
}

// Recipe is all that it takes to build a block. Every node gets the same block from it.
type Recipe struct {
	// Choice has the block's parent as its head.
	Choice     Forkchoice `json:"choice"`
	Attributes Attributes `json:"attributes"`
	// Version is the first version of engine_getPayload to try.
	Version int `json:"version"`
	// ExtraData and GasLimit are for plain go-ethereum only. With no limit, the node's own settings choose one.
	ExtraData hexutil.Bytes  `json:"extraData,omitempty"`
	GasLimit  hexutil.Uint64 `json:"gasLimit,omitempty"`
}

// Payload is a block that a node has built, and has not yet imported.
type Payload struct {
	Block, Parent     api.Block
	Timestamp         uint64
	GasLimit, GasUsed uint64
	BaseFee           *big.Int
	Transactions      []hexutil.Bytes
	// Envelope is the whole result of engine_getPayload.
	Envelope json.RawMessage

	version               int
	safe                  common.Hash
	execution, beaconRoot json.RawMessage
	requests              []hexutil.Bytes
}

// ParsePayload reads a result of engine_getPayload.
func ParsePayload(envelope json.RawMessage) (*Payload, error) {
	var outer struct {
		ExecutionPayload  json.RawMessage
		ExecutionRequests []hexutil.Bytes
	}
	var inner struct {
		BlockNumber, Timestamp, GasLimit, GasUsed hexutil.Uint64
		BaseFeePerGas                             *hexutil.Big
		BlockHash, ParentHash                     common.Hash
		Transactions                              []hexutil.Bytes
	}
	err := jsonv1.Unmarshal(envelope, &outer)
	if err == nil {
		err = jsonv1.Unmarshal(outer.ExecutionPayload, &inner)
	}
	if err != nil {
		return nil, fmt.Errorf("the node's reply is not a payload: %w", err)
	}
	return &Payload{
		Block: api.Block{Number: uint64(inner.BlockNumber), Hash: inner.BlockHash}, Timestamp: uint64(inner.Timestamp),
		Parent:   api.Block{Number: uint64(inner.BlockNumber) - 1, Hash: inner.ParentHash},
		GasLimit: uint64(inner.GasLimit), GasUsed: uint64(inner.GasUsed), BaseFee: inner.BaseFeePerGas.ToInt(),
		Transactions: inner.Transactions, Envelope: envelope, execution: outer.ExecutionPayload,
		requests: append([]hexutil.Bytes{}, outer.ExecutionRequests...), // The node refuses null.
	}, nil
}

// Build builds a block with nothing from the pool. Some nodes move their head to its parent meanwhile.
func (n *Node) Build(ctx context.Context, reason Reason, recipe Recipe) (*Payload, error) {
	build := n.buildOnOPStack
	if n.geth != nil {
		build = n.buildOnGeth
	}
	envelope, err := build(ctx, reason, recipe)
	if wantsAnotherVersion(err) {
		return nil, fmt.Errorf("%w: %w", errUnknownFork, err)
	} else if err != nil {
		return nil, err
	}
	payload, err := ParsePayload(envelope)
	if err != nil {
		return nil, err
	}
	if got, want := len(payload.Transactions), len(recipe.Attributes.Forced()); got != want {
		return nil, fmt.Errorf("the node built a block of %d transactions, and was given %d; "+
			"if it is go-ethereum, set engine.plain_geth", got, want)
	}
	payload.version, payload.beaconRoot = recipe.Version, recipe.Attributes["parentBeaconBlockRoot"]
	payload.safe = recipe.Choice.Safe
	return payload, nil
}

// buildOnOPStack gives the attributes along with the parent. Without them, reth would not go back to an ancestor.
func (n *Node) buildOnOPStack(
	ctx context.Context, reason Reason, recipe Recipe,
) (envelope json.RawMessage, err error) {
	attributes := maps.Clone(recipe.Attributes)
	attributes.set("noTxPool", true)
	id, err := n.choose(ctx, reason, recipe.Version, recipe.Choice, attributes)
	if err != nil {
		return nil, err
	}
	// A header does not show every fork, so the node says which version it wants.
	for version := recipe.Version; ; version++ {
		err := n.Ask(ctx, &envelope, fmt.Sprint("engine_getPayloadV", version), id)
		if !wantsAnotherVersion(err) || version >= osaka {
			return envelope, err
		}
	}
}
