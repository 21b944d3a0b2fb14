package ethrpc

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
)

// rawLog is a view of one log. Its slices are good only until the next.
type rawLog struct {
	address common.Address
	topics  []common.Hash
	data    []byte
	// transaction is the index of its receipt in the block.
	transaction int
}

// maxTopics is the most that the EVM can give a log.
const maxTopics = 4

var errLogShape = errors.New("a log's address or topics have the wrong length")

// each points l at each log of an encoded receipt in turn. Every transaction
// type so far begins its receipt alike, and what follows the logs is ignored:
//
//	type? ++ rlp([status, gas, bloom, [[address, [topic...], data]...], ...])
func (l *rawLog) each(receipt []byte, visit func()) error {
	if len(receipt) > 0 && receipt[0] < 0x80 {
		receipt = receipt[1:]
	}
	fields, _, err := rlp.SplitList(receipt)
	for skipped := 0; skipped < 3 && err == nil; skipped++ {
		_, fields, err = rlp.SplitString(fields)
	}
	if err != nil {
		return err
	}
	logs, _, err := rlp.SplitList(fields)
	for err == nil && len(logs) > 0 {
		if logs, err = l.next(logs); err == nil {
			visit()
		}
	}
	return err
}

func (l *rawLog) next(logs []byte) (rest []byte, err error) {
	fields, rest, err := rlp.SplitList(logs)
	if err != nil {
		return nil, err
	}
	address, fields, err := rlp.SplitString(fields)
	if err != nil || len(address) != common.AddressLength {
		return nil, errLogShape
	}
	topics, fields, err := rlp.SplitList(fields)
	if err != nil {
		return nil, err
	}
	l.address, l.topics = common.Address(address), l.topics[:0]
	for len(topics) > 0 {
		var topic []byte
		if topic, topics, err = rlp.SplitString(topics); err != nil || len(topic) != common.HashLength || len(l.topics) == maxTopics {
			return nil, errLogShape
		}
		l.topics = append(l.topics, common.Hash(topic))
	}
	l.data, _, err = rlp.SplitString(fields)
	return rest, err
}
