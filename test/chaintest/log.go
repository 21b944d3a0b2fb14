package chaintest

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/message"
)

// BatchInbox is the address from which [Post] emits.
var BatchInbox = common.Address{19: 0xb0}

// Log is a log, not yet in any block.
type Log struct {
	Address common.Address
	Topics  []common.Hash
	Data    []byte
}

// Emit returns a plain log.
func Emit(text string) Log {
	return Log{Address: common.Address{1}, Topics: []common.Hash{{2}}, Data: []byte(text)}
}

// Consume returns the log by which a block consumes a message.
func Consume(m message.Message) Log {
	topics, data := m.Event()
	return Log{Address: message.Inbox, Topics: topics, Data: data}
}

// Post returns settlement's log for a batch of consecutive blocks.
func Post(blocks ...*Block) Log {
	word := func(n uint64) []byte { return common.BigToHash(new(big.Int).SetUint64(n)).Bytes() }
	first := blocks[0]
	data := slices.Concat(word(first.Number), first.Parent.Hash[:], word(0x60), word(uint64(len(blocks))))
	for _, b := range blocks {
		data = append(data, b.Hash[:]...)
	}
	event := crypto.Keccak256Hash([]byte("BatchPosted(uint256,uint64,bytes32,bytes32[])"))
	return Log{Address: BatchInbox, Topics: []common.Hash{event, common.Hash(first.Chain.ID)}, Data: data}
}

func (l Log) at(position message.Position) message.Message {
	return message.Message{
		Identifier: message.Identifier{Origin: l.Address, Position: position}, PayloadHash: message.PayloadHash(l.Topics, l.Data),
	}
}
