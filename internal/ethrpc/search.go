package ethrpc

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// LogSearch picks logs that have one topic, from any address. A nil search picks none.
type LogSearch struct {
	Topic common.Hash
	// Accepts judges a log's data. Anybody can emit the topic, so it must accept few. It may be called concurrently.
	Accepts func(data []byte) bool
	// Or, unless nil, picks more logs in the same reading.
	Or *LogSearch
}

func (s *LogSearch) mayFindIn(h Header) bool {
	return s != nil && (h.bloom == "" || types.BytesToBloom([]byte(h.bloom)).Test(s.Topic[:]) || s.Or.mayFindIn(h))
}

func (s *LogSearch) picks(topic common.Hash, data []byte) bool {
	return s != nil && ((topic == s.Topic && s.Accepts(data)) || s.Or.picks(topic, data))
}

// foundLogs has the data of the logs that a search has picked, in order, and without repeats.
type foundLogs [][]byte

func (f foundLogs) has(data []byte) bool {
	return slices.ContainsFunc(f, func(earlier []byte) bool { return bytes.Equal(earlier, data) })
}

func (f *foundLogs) consider(log *rawLog, s *LogSearch) {
	if len(log.topics) == 1 && !f.has(log.data) && s.picks(log.topics[0], log.data) {
		*f = append(*f, bytes.Clone(log.data))
	}
}

func (f *foundLogs) merge(later foundLogs) { *f = append(*f, slices.DeleteFunc(later, f.has)...) }
