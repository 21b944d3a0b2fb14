package e2e

import (
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// The events are encoded from their Solidity declarations by go-ethereum, not by the code under test.
var events = sure(abi.JSON(strings.NewReader(`[
	{"type": "event", "name": "Sent", "inputs": [
		{"name": "to", "type": "uint256", "indexed": true}, {"name": "text", "type": "string"}]},
	{"type": "event", "name": "ExecutingMessage", "inputs": [
		{"name": "payloadHash", "type": "bytes32", "indexed": true},
		{"name": "id", "type": "tuple", "components": [
			{"name": "origin", "type": "address"}, {"name": "blockNumber", "type": "uint256"}, {"name": "logIndex", "type": "uint256"},
			{"name": "timestamp", "type": "uint256"}, {"name": "chainID", "type": "uint256"}]}]}
]`))).Events

// A contract emits one kind of event.
type contract struct {
	address common.Address
	event   abi.Event
}

var (
	emitter = contract{common.HexToAddress("0x00000000000000000000000000000000000e0000"), events["Sent"]}
	inbox   = contract{common.HexToAddress("0x4200000000000000000000000000000000000022"), events["ExecutingMessage"]}
)

// code logs the event, with the call's first word as its indexed field, and the rest as its data.
func (c contract) code() []byte {
	return slices.Concat(
		[]byte{0x5f, 0x35},          // PUSH0 CALLDATALOAD: the second topic
		[]byte{0x7f}, c.event.ID[:], // PUSH32: the first topic
		[]byte{0x60, 0x20, 0x36, 0x03},       // PUSH1 32 CALLDATASIZE SUB: the data's size
		[]byte{0x80, 0x60, 0x20, 0x5f, 0x37}, // DUP1 PUSH1 32 PUSH0 CALLDATACOPY
		[]byte{0x5f, 0xa2},                   // PUSH0 LOG2
	)
}

// A call is what a transaction does. With no address, it creates a contract.
type call struct {
	to    *common.Address
	input []byte
}

func (c contract) call(indexed [32]byte, fields ...any) call {
	return call{&c.address, slices.Concat(indexed[:], sure(c.event.Inputs.NonIndexed().Pack(fields...)))}
}

func send(to *geth, text string) call { return emitter.call(to.id, text) }

func consume(m message.Message) call {
	id, word := m.Identifier, func(n uint64) *big.Int { return new(big.Int).SetUint64(n) }
	return inbox.call(m.PayloadHash, struct {
		Origin                                    common.Address
		BlockNumber, LogIndex, Timestamp, ChainID *big.Int
	}{id.Origin, word(id.BlockNumber), word(uint64(id.LogIndex)), word(id.Timestamp), new(big.Int).SetBytes(id.ChainID[:])})
}

// sure is for calls that fail only if the test itself is miswritten.
func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
