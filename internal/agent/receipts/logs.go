package receipts

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/ethrpc"
)

var errLongLogs = errors.New("the logs are too long to be sent apart from their block")

// sendLogs gives a validator the few logs that it must hash a second time at once.
func (c *Cache) sendLogs(w http.ResponseWriter, r *http.Request) {
	indexes, err := agentlink.ParseIndexes(r.URL.Query())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	b, _ := c.lookUp(common.HexToHash(r.PathValue("hash")), common.Hash{})
	if b == nil || !b.arrived.Load().ended {
		http.NotFound(w, r)
		return
	}
	logs, err := b.logsAt(indexes)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	reply, _ := rlp.EncodeToBytes(&logs) // RLP can express all these types.
	_, _ = w.Write(reply)                // The validator notices a short body.
}

// countLogs sets the ends of a block that has ended.
func (b *block) countLogs() {
	count := uint32(0)
	for _, frame := range b.arrived.Load().frames {
		err := ethrpc.EachLogOfFrame(frame, func(common.Address, []common.Hash, []byte) { count++ })
		if err != nil && !errors.Is(err, io.EOF) {
			b.uncounted = err
			return
		}
		b.ends = append(b.ends, count)
	}
}

// logsAt expands only the frames that have the logs, and each of them once.
func (b *block) logsAt(indexes []uint32) (agentlink.Logs, error) {
	b.counting.Do(b.countLogs)
	all := b.arrived.Load()
	if err := cmp.Or(all.err, b.uncounted); err != nil {
		return agentlink.Logs{}, err
	}
	logs, payloadBytes := agentlink.Logs{Asked: make([]agentlink.Log, len(indexes))}, 0
	for k, end := range b.ends {
		next := logs.Count
		logs.Count = end
		if !slices.ContainsFunc(indexes, func(index uint32) bool { return next <= index && index < end }) {
			continue
		}
		// It has been expanded before, so it cannot fail.
		_ = ethrpc.EachLogOfFrame(all.frames[k], func(origin common.Address, topics []common.Hash, data []byte) {
			for place, index := range indexes {
				if index == next && payloadBytes <= agentlink.MaxLogsBytes {
					logs.Asked[place] = agentlink.Log{Origin: origin, Payload: payloadOf(topics, data)}
					payloadBytes += len(logs.Asked[place].Payload)
				}
			}
			next++
		})
	}
	if payloadBytes > agentlink.MaxLogsBytes {
		return agentlink.Logs{}, errLongLogs
	}
	return logs, nil
}

func payloadOf(topics []common.Hash, data []byte) []byte {
	payload := make([]byte, 0, len(topics)*common.HashLength+len(data))
	for _, topic := range topics {
		payload = append(payload, topic[:]...)
	}
	return append(payload, data...)
}
