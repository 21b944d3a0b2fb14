package agentlink

import (
	"context"
	"errors"
	"net/url"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/base/format"
)

const (
	// LogsPath, followed by a block's hash and an [IndexQuery], serves [Logs] in RLP. It reads no node, so it serves only
	// a block that the agent has at hand.
	LogsPath = "/logs/"
	// MaxLogs is how many may be asked for at once.
	MaxLogs = 128
	// MaxLogsBytes bounds a reply. Longer logs are read with their block.
	MaxLogsBytes = 1 << 20
)

var errIndexes = errors.New("give up to " + strconv.Itoa(MaxLogs) + " indexes of logs")

// Logs are some of a block's logs. Nothing bears them out.
type Logs struct {
	// Count is how many the block has.
	Count uint32
	// Asked has one for each index. It is zero for an index that the block lacks.
	Asked []Log
}

// Log is all that a log's hash depends on.
type Log struct {
	Origin common.Address
	// Payload is its topics, and then its data.
	Payload []byte
}

// IndexQuery names some logs of a block.
func IndexQuery(indexes []uint32) url.Values {
	query := url.Values{}
	for _, index := range indexes {
		query.Add("i", strconv.FormatUint(uint64(index), 10))
	}
	return query
}

// ParseIndexes is the reverse of [IndexQuery].
func ParseIndexes(query url.Values) (indexes []uint32, _ error) {
	for _, text := range query["i"] {
		index, err := strconv.ParseUint(text, 10, 32)
		if err != nil || len(indexes) == MaxLogs {
			return nil, errIndexes
		}
		indexes = append(indexes, uint32(index))
	}
	return indexes, nil
}

// Logs asks for some of a block's logs.
func (c *Client) Logs(ctx context.Context, block common.Hash, indexes []uint32) (logs Logs, _ error) {
	reply, err := c.get(ctx, LogsPath+block.Hex()+"?"+IndexQuery(indexes).Encode())
	if err != nil {
		return Logs{}, err
	}
	defer reply.Close()
	data, err := rlp.NewStream(reply, MaxLogsBytes).Raw()
	if err != nil {
		return Logs{}, err
	}
	if err := format.DecodeMessage(data, &logs); err != nil {
		return Logs{}, err
	} else if len(logs.Asked) != len(indexes) {
		return Logs{}, errors.New("the agent has sent other logs than were asked for")
	}
	return logs, nil
}
