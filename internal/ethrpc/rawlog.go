package ethrpc

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
)

// rawLog is a view of one log. Its slices are good only until the next.
type rawLog struct {
	address common.Address
	topics  []common.Hash
	data    []byte
	// transaction is the index of its receipt in the block.
	transaction int
	// room holds the topics.
	room [maxTopics]common.Hash
}

// maxTopics is the most that the EVM can give a log.
const maxTopics = 4

var (
	errLogShape = errors.New("a log's address or topics have the wrong length")
	errNotRLP   = errors.New("it is not in RLP")
)

// each points l at each log of an encoded receipt in turn. Every transaction
// type so far begins its receipt alike, and what follows the logs is ignored:
//
//	type? ++ rlp([status, gas, bloom, [[address, [topic...], data]...], ...])
func (l *rawLog) each(receipt []byte, visit func()) (err error) {
	if len(receipt) > 0 && receipt[0] < rlpString {
		receipt = receipt[1:]
	}
	fields, _ := cutRLP(receipt, rlpList)
	for range 3 {
		_, fields = cutRLP(fields, rlpString)
	}
	logs, _ := cutRLP(fields, rlpList)
	if logs == nil {
		return errNotRLP
	}
	for err == nil && len(logs) > 0 {
		if logs, err = l.next(logs); err == nil {
			visit()
		}
	}
	return err
}

func (l *rawLog) next(logs []byte) (rest []byte, err error) {
	const addressBytes, topicBytes = 1 + common.AddressLength, 1 + common.HashLength
	fields, rest := cutRLP(logs, rlpList)
	if len(fields) < addressBytes || fields[0] != rlpString+common.AddressLength {
		return nil, errLogShape
	}
	hashing.CopyAddress(l.address[:], fields[1:])
	topics, fields := cutRLP(fields[addressBytes:], rlpList)
	count := 0
	for ; len(topics) > 0; topics, count = topics[topicBytes:], count+1 {
		if len(topics) < topicBytes || topics[0] != hashString || count == maxTopics {
			return nil, errLogShape
		}
		hashing.CopyHash(l.room[count][:], topics[1:])
	}
	l.topics = l.room[:count]
	if l.data, _ = cutRLP(fields, rlpString); l.data == nil {
		return nil, errNotRLP
	}
	return rest, nil
}

// cutRLP returns the contents of the string or list with which data begins, and what follows it. Both are nil if there
// is none of that kind. It takes a third of the time of package rlp, in part as it leaves it to the receipt root to
// refuse a length that is written out at length.
func cutRLP(data []byte, kind byte) (contents, rest []byte) {
	if len(data) == 0 {
		return nil, nil
	}
	from, size := uint64(1), uint64(data[0]-kind)
	switch {
	case size <= maxShortRLP:
	case size == maxShortRLP+1 && len(data) > 1:
		from, size = 2, uint64(data[1])
	case size == maxShortRLP+2 && len(data) > 2:
		from, size = 3, uint64(data[1])<<8|uint64(data[2])
	case size < rlpList-rlpString && uint64(len(data)) > size-maxShortRLP:
		from, size = 1+size-maxShortRLP, 0
		for _, digit := range data[1:from] {
			size = size<<8 | uint64(digit)
		}
	case kind == rlpString && data[0] < rlpString:
		return data[:1], data[1:]
	default:
		return nil, nil
	}
	if size > uint64(len(data))-from {
		return nil, nil
	}
	return data[from : from+size], data[from+size:]
}
