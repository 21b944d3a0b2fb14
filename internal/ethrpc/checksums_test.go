package ethrpc

import (
	"encoding/binary"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/message"
)

func wantChecksums(t *testing.T, logs *Logs, at message.Position, count int) {
	t.Helper()
	if logs.First != at || len(logs.Hashes) != count || len(logs.Checksums) != count {
		t.Fatalf("%d logs have %d checksums from %v, want %d from %v", len(logs.Hashes), len(logs.Checksums), logs.First, count, at)
	}
	for i, hash := range logs.Hashes {
		if at.LogIndex = uint32(i); logs.Checksums[i] != at.Checksum(hash) {
			t.Fatalf("log %d has a wrong checksum", i)
		}
	}
}

func TestChecksumsAreRightInWhateverOrderThePartsFinish(t *testing.T) {
	random, first := rand.New(rand.NewPCG(1, 1)), message.Position{ChainID: testChainID, BlockNumber: 7, Timestamp: 9}
	sizes := []int{0, 3, logsPerBatch, 1, 0, logsPerBatch + 40, 200}
	for range 8 {
		ahead, count := newChecksummer(first), 0
		var parts []*logsPart
		for place, size := range sizes {
			part := ahead.newPart()
			part.slice = &slice{place: place}
			for range size {
				part.add(&rawLog{topics: []common.Hash{{byte(count), byte(count >> 8)}}})
				count++
			}
			parts = append(parts, part)
		}
		for _, k := range random.Perm(len(parts)) {
			parts[k].finish()
		}
		wantChecksums(t, ahead.join(parts), first, count)
	}
}

func TestADraftHasItsChecksumsBeforeItIsPublished(t *testing.T) {
	n := newNode(t)
	receipts, want := traffic(1000, 1)
	header := n.add(receipts...)
	frames := compactStreamOf(t, follow(t, "http", n), header)
	w := newWithAgent(t, hang)
	w.agent.Paths.HandleFunc(agentlink.DraftsPath+"/", func(reply http.ResponseWriter, _ *http.Request) { reply.Write(frames) })
	w.agent.Paths.HandleFunc(agentlink.DraftsPath, func(reply http.ResponseWriter, r *http.Request) {
		binary.Write(reply, binary.BigEndian, agentlink.Draft{ID: 1, Number: 7, Timestamp: 9})
		http.NewResponseController(reply).Flush()
		hang(w, reply, r)
	})
	go w.ReadAhead(t.Context(), w.Agent(), func(uint64, uint64) bool { return true })
	var d *draft
	eventually(t, func() bool {
		d = w.drafts.take(func(*draft) bool { return true })
		return d != nil
	})
	if <-d.ended; d.root != header.ReceiptRoot || !slices.Equal(d.logs.Hashes, want.Hashes) {
		t.Fatal("the draft has other receipts")
	}
	wantChecksums(t, d.logs, message.Position{ChainID: w.Nodes().Config.ID, BlockNumber: 7, Timestamp: 9}, len(want.Hashes))
}
