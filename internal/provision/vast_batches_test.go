package provision

import (
	"log/slog"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestBatchesThatDoNotFitInOneReplysMemoryStopNoAdditionOrRestore(t *testing.T) {
	const chains, hashes = 8, 8192
	s, first, quiet := chaintest.New("S", 900, 0), message.ChainIDFromUint64(1), slog.New(slog.DiscardHandler)
	var logs []chaintest.Log
	for id := range uint64(chains) {
		logs = append(logs, chaintest.PostHashes(message.ChainIDFromUint64(id+1), 1, common.Hash{}, make([]common.Hash, hashes)))
	}
	vast, limits := s.Add(logs...), ethrpc.NewLimits(config.Tuning{}, chains*hashes*common.HashLength)
	limits.SpoolDir = t.TempDir()
	nodes := limits.New(config.Chain{ID: s.ID, Nodes: []string{s.Serve(t).URL}}, quiet)
	defer nodes.Close()

	found, err := NewBatchSearch(api.ChainRequest{ChainID: first}).upTo(t.Context(), nodes, chaintest.BatchInbox, vast.Block)
	if err != nil || len(found) != 1 || len(found[0].Hashes) != hashes {
		t.Errorf("an addition finds %d batches: %v", len(found), err)
	}

	header, err := nodes.Header(t.Context(), vast.Hash)
	reader := &settlementReader{Chain: nodes, inbox: chaintest.BatchInbox, batches: map[message.ChainID][]posted{}}
	if err == nil {
		err = reader.read(t.Context(), []ethrpc.Header{header})
	}
	if own := reader.batches[first]; err != nil || len(reader.batches) != chains || len(own) != 1 || len(own[0].Hashes) != hashes {
		t.Errorf("a restore finds the batches of %d chains: %v", len(reader.batches), err)
	}
}
