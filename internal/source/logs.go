package source

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// Logs is all that Belay needs of a block's receipts.
type Logs struct {
	// Hashes holds each log's hash, by log index.
	Hashes []common.Hash
	// Consumed lists the messages that the block consumes, by rising log index.
	Consumed []Consumed
}

// Consumed is an ExecutingMessage log.
type Consumed struct {
	// LogIndex is that of the consuming log. The source log's is Claim.LogIndex.
	LogIndex uint32
	message.Claim
	// Malformed is set, and Claim is zero, if the log could name no message.
	Malformed bool
}

// Logs fetches a block's receipts from any endpoint, verifies them against the
// header, and hashes their logs.
func (c *Chain) Logs(ctx context.Context, header Header) (*Logs, error) {
	parts, err := fromReceipts(ctx, c, header, (*Logs).add)
	if err != nil {
		return nil, err
	}
	return joinLogs(parts), nil
}

func (l *Logs) add(log *rawLog) {
	if l.Hashes == nil {
		l.Hashes, l.Consumed = make([]common.Hash, 0, sliceLogs), make([]Consumed, 0, sliceLogs/3)
	}
	index := uint32(len(l.Hashes))
	l.Hashes = append(l.Hashes, message.LogHash(log.address, message.PayloadHash(log.topics, log.data)))
	if m, ok, err := message.ParseEvent(log.address, log.topics, log.data); err != nil {
		l.Consumed = append(l.Consumed, Consumed{LogIndex: index, Malformed: true})
	} else if ok {
		l.Consumed = append(l.Consumed, Consumed{LogIndex: index, Claim: m.Claim()})
	}
}

// joinLogs joins parts that each count their logs from zero.
func joinLogs(parts []*Logs) *Logs {
	var hashes, consumed int
	for _, part := range parts {
		hashes += len(part.Hashes)
		consumed += len(part.Consumed)
	}
	all := &Logs{make([]common.Hash, 0, hashes), make([]Consumed, 0, consumed)}
	for _, part := range parts {
		for _, c := range part.Consumed {
			c.LogIndex += uint32(len(all.Hashes))
			all.Consumed = append(all.Consumed, c)
		}
		all.Hashes = append(all.Hashes, part.Hashes...)
	}
	return all
}
