package message

import (
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
)

// Inbox is the contract from which a block announces each message that it consumes.
// The inbox that takes batches, on settlement, is another.
var Inbox = common.HexToAddress("0x4200000000000000000000000000000000000022")

// ExecutingTopic is the first topic of the ExecutingMessage event.
var ExecutingTopic = PayloadHash(nil, []byte("ExecutingMessage(bytes32,(address,uint256,uint256,uint256,uint256))"))

// The event's data is five 32-byte words. These are the offsets of their ends.
const (
	originEnd = 32 * (iota + 1)
	blockNumberEnd
	logIndexEnd
	timestampEnd
	eventBytes
)

var (
	errEventShape    = fmt.Errorf("%w: ExecutingMessage needs 2 topics and %d bytes of data", ErrMalformed, eventBytes)
	errEventOverflow = fmt.Errorf("%w: a field of ExecutingMessage overflows", ErrMalformed)
)

// Event returns the log that [Inbox] emits when a block consumes the message.
func (m Message) Event() (topics []common.Hash, data []byte) {
	id := m.Identifier
	data = make([]byte, eventBytes)
	copy(data[originEnd-common.AddressLength:], id.Origin[:])
	binary.BigEndian.PutUint64(data[blockNumberEnd-8:], id.BlockNumber)
	binary.BigEndian.PutUint32(data[logIndexEnd-4:], id.LogIndex)
	binary.BigEndian.PutUint64(data[timestampEnd-8:], id.Timestamp)
	copy(data[timestampEnd:], id.ChainID[:])
	return []common.Hash{ExecutingTopic, m.PayloadHash}, data
}

// ParseEvent returns the message that a log consumes. For an ordinary log, ok is
// false and err is nil. A log that claims to consume a message, but could name
// none, gets an error. It does not allocate.
func ParseEvent(address common.Address, topics []common.Hash, data []byte) (m Message, ok bool, err error) {
	if address != Inbox || len(topics) == 0 || topics[0] != ExecutingTopic {
		return m, false, nil
	}
	if len(topics) != 2 || len(data) != eventBytes {
		return m, false, errEventShape
	}
	if !zeros(data[:originEnd-common.AddressLength]) || !zeros(data[originEnd:blockNumberEnd-8]) ||
		!zeros(data[blockNumberEnd:logIndexEnd-4]) || !zeros(data[logIndexEnd:timestampEnd-8]) {
		return m, false, errEventOverflow
	}
	m.PayloadHash = topics[1]
	m.Identifier.Origin = common.Address(data[originEnd-common.AddressLength:])
	m.Identifier.BlockNumber = binary.BigEndian.Uint64(data[blockNumberEnd-8:])
	m.Identifier.LogIndex = binary.BigEndian.Uint32(data[logIndexEnd-4:])
	m.Identifier.Timestamp = binary.BigEndian.Uint64(data[timestampEnd-8:])
	m.Identifier.ChainID = ChainID(data[timestampEnd:])
	return m, true, nil
}
