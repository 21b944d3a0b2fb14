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

// Post returns settlement's log for a batch of consecutive blocks. It has the fillers before each of them too.
func Post(blocks ...*Block) Log {
	blocks = posting(blocks)
	first, hashes := blocks[0], make([]common.Hash, len(blocks))
	for i, b := range blocks {
		hashes[i] = b.Hash
	}
	return PostHashes(first.Chain.ID, first.Number, first.Parent.Hash, hashes)
}

// PostHashes is [Post] for blocks that are known by their hashes. The first has that number and parent.
func PostHashes(chain message.ChainID, number uint64, parent common.Hash, hashes []common.Hash) Log {
	word := func(n uint64) []byte { return common.BigToHash(new(big.Int).SetUint64(n)).Bytes() }
	data := slices.Concat(word(number), parent[:], word(0x60), word(uint64(len(hashes))))
	for _, hash := range hashes {
		data = append(data, hash[:]...)
	}
	event := crypto.Keccak256Hash([]byte("BatchPosted(uint256,uint64,bytes32,bytes32[])"))
	return Log{Address: BatchInbox, Topics: []common.Hash{event, common.Hash(chain)}, Data: data}
}

func (l Log) at(position message.Position) message.Message {
	return message.Message{
		Identifier: message.Identifier{Origin: l.Address, Position: position}, PayloadHash: message.PayloadHash(l.Topics, l.Data),
	}
}
