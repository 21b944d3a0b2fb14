package ethrpc

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

func junkBatch(chain uint64, hashes int) Batch {
	b := Batch{ChainID: message.ChainIDFromUint64(chain), First: 1, Hashes: make([]common.Hash, hashes)}
	for i := range b.Hashes {
		b.Hashes[i] = common.Hash{byte(i), byte(i >> 8), byte(i >> 16)}
	}
	return b
}

func TestAVastBatchIsCutAndHidesNoOther(t *testing.T) {
	inbox := common.Address{0xb0}
	vast, small := junkBatch(1, 2*maxBatchHashes), junkBatch(2, 3)
	want := []Batch{small, junkBatch(1, maxBatchHashes), small}
	for _, lacks := range []string{rawReceipts.name, jsonReceipts.name} {
		n := newNode(t, lacks)
		receipts, _ := traffic(20, 2)
		receipts[3].logs = []*types.Log{batchLog(inbox, small), {Data: []byte{1}}, {Data: []byte{0x80}}, {}}
		receipts[19].logs = []*types.Log{batchLog(inbox, vast), batchLog(inbox, small)}
		header := n.add(receipts...)
		limits := NewLimits(config.Tuning{}, 24<<20) // One reply may have 10.5 MB, and the batch has 16.
		limits.SpoolDir = t.TempDir()
		c := limits.New(follow(t, "http", n).Nodes().Config, slog.New(slog.DiscardHandler))
		defer c.Close()
		if got, err := c.Batches(t.Context(), header, inbox); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("without %s: got %d batches, and %v", lacks, len(got), err)
		}

		n.with(func() {
			n.tamper = func(_ string, reply []byte) []byte { return bytes.Replace(reply, []byte("5208"), []byte("5209"), 1) }
		})
		if got, err := c.Batches(t.Context(), header, inbox); !errors.Is(err, errFalse) || got != nil {
			t.Errorf("without %s: false receipts gave %d batches, and %v", lacks, len(got), err)
		}
		if left, _ := os.ReadDir(limits.SpoolDir); len(left) > 0 || limits.HeldBytes() > 0 {
			t.Errorf("without %s: the files %v and %d bytes are still held", lacks, left, limits.HeldBytes())
		}
	}
}

func TestAChainsBatchesInOneBlockAreBounded(t *testing.T) {
	part, counted := &batchesPart{counted: map[message.ChainID]int{}}, map[message.ChainID]int{}
	large, other := junkBatch(1, maxBatchHashes), junkBatch(2, 1)
	for _, batch := range []Batch{large, large, large, large, large, large, other} {
		log := batchLog(common.Address{}, batch)
		part.add(&rawLog{topics: log.Topics, data: log.Data})
	}
	for _, batch := range part.batches {
		counted[batch.ChainID] += len(batch.Hashes)
	}
	if counted[large.ChainID] != maxChainHashes-3*batchOverheadHashes || counted[other.ChainID] != 1 {
		t.Errorf("got %v", counted)
	}
}

func TestTheBatchesOfManyChainsNeedNotFitInMemoryTogether(t *testing.T) {
	const chains, hashes, kept = 8, 8192, 10
	inbox, n := common.Address{0xb0}, newNode(t)
	var receipts []testReceipt
	var want []Batch
	for chain := range uint64(chains) {
		receipts = append(receipts, testReceipt{logs: []*types.Log{batchLog(inbox, junkBatch(chain, hashes)), batchLog(inbox, junkBatch(chain, 1))}})
		want = append(want, junkBatch(chain, kept))
	}
	header := n.add(receipts...)
	limits := NewLimits(config.Tuning{}, chains*hashes*common.HashLength)
	limits.SpoolDir = t.TempDir()
	c := limits.New(follow(t, "http", n).Nodes().Config, slog.New(slog.DiscardHandler))
	defer c.Close()
	if _, err := c.Batches(t.Context(), header, inbox); err == nil {
		t.Fatal("they all fit, so this test shows nothing")
	}
	if got, err := c.SomeBatches(t.Context(), header, inbox, func(message.ChainID) int { return kept }); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %d batches, and %v", len(got), err)
	}
}
