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
}

func (s *LogSearch) mayFindIn(h Header) bool {
	return s != nil && (h.bloom == "" || types.BytesToBloom([]byte(h.bloom)).Test(s.Topic[:]))
}

// foundLogs has the data of the logs that a search has picked, in order, and without repeats.
type foundLogs [][]byte

func (f foundLogs) has(data []byte) bool {
	return slices.ContainsFunc(f, func(earlier []byte) bool { return bytes.Equal(earlier, data) })
}

func (f *foundLogs) consider(log *rawLog, s *LogSearch) {
	hasTopic := s != nil && len(log.topics) == 1 && log.topics[0] == s.Topic
	if hasTopic && !f.has(log.data) && s.Accepts(log.data) {
		*f = append(*f, bytes.Clone(log.data))
	}
}

func (f *foundLogs) merge(later foundLogs) { *f = append(*f, slices.DeleteFunc(later, f.has)...) }
