package receipts

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/api/compact"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/eventually"
)

func record(content []byte) []byte {
	return append(binary.AppendUvarint(nil, uint64(len(content))), content...)
}

// receiptRecord is one that cannot be compressed.
func receiptRecord(size int) []byte {
	receipt := make([]byte, size)
	rand.Read(receipt)
	return record(receipt)
}

func hashRecord(first byte) []byte { return record(common.Hash{first}.Bytes()) }

func (c *Cache) push(records ...[]byte) error {
	return c.takePush(agentlink.Draft{Parent: common.Hash{0xff}}, bytes.NewReader(slices.Concat(records...)))
}

func (c *Cache) isEmpty() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.blocks) == 0 && len(c.byHash) == 0 && c.bytes == 0 && c.filling == 0
}

func TestAHeadThatTheNodeHasGoneBackToIsNotReadAhead(t *testing.T) {
	chain := chaintest.New("A", 901, 1000)
	node, kept := chain.Serve(t), chain.Add(chaintest.Emit("kept"))
	dropped, rival := chain.Add(chaintest.Emit("dropped")), kept.Child(chaintest.Emit("rival"))
	source := ethrpc.New(config.Chain{ID: chain.ID, Nodes: []string{node.URL}}, slog.New(slog.DiscardHandler))
	defer source.Close()
	cache := New(t.Context(), source)
	cache.keptFor = time.Hour
	for _, head := range []*chaintest.Block{dropped, kept, rival} {
		cache.Prefetch(ethrpc.Header{Number: head.Number, Hash: head.Hash})
		if found, _ := cache.lookUp(head.Hash, common.Hash{}); (found == nil) != (head == kept) {
			t.Errorf("block %v is read ahead: %t", head.Block, found != nil)
		}
	}
}

func TestTheNodeIsReadOnceForAllValidators(t *testing.T) {
	chain := chaintest.New("A", 901, 1000)
	node, block := chain.Serve(t), chain.Add(chaintest.Emit("hello"))
	node.Tamper(chaintest.Receipts, func(reply string) string { return reply }) // It counts them.
	source := ethrpc.New(config.Chain{ID: chain.ID, Nodes: []string{node.URL}}, slog.New(slog.DiscardHandler))
	defer source.Close()
	header, err := source.Header(t.Context(), block.Hash)
	if err != nil {
		t.Fatal(err)
	}
	cache := New(t.Context(), source)
	cache.keptFor = time.Hour
	var validators sync.WaitGroup
	validators.Go(func() { cache.Prefetch(header) })
	for range 5 {
		validators.Go(func() {
			reply := httptest.NewRecorder()
			if b, err := cache.find(t.Context(), block.Hash); err == nil {
				b.send(t.Context(), reply)
			}
			if _, err := source.ReadCompact(t.Context(), header, reply.Body); err != nil {
				t.Error(err)
			}
		})
	}
	if validators.Wait(); node.Faulted() != 1 {
		t.Errorf("the node served the receipts %d times", node.Faulted())
	}
}

func TestABadPushLeavesNothing(t *testing.T) {
	for want, records := range map[error][][]byte{
		errUnsealed:         {receiptRecord(200_000)},
		errSealedTwice:      {hashRecord(1), hashRecord(2)},
		errLongReceipt:      {hashRecord(1), binary.AppendUvarint(nil, 1<<60)},
		io.ErrUnexpectedEOF: {hashRecord(1), receiptRecord(300)[:100]},
		errNoRoom:           {hashRecord(1), receiptRecord(200_000), receiptRecord(200_000)},
	} {
		cache := New(t.Context(), nil)
		cache.maxBytes = 300_000
		if err := cache.push(records...); !errors.Is(err, want) || !cache.isEmpty() {
			t.Errorf("want %q and an empty cache, got %q and %d bytes", want, err, cache.bytes)
		}
	}
}

func TestTinyFramesCountForTheMemoryThatTheyTake(t *testing.T) {
	cache := New(t.Context(), nil)
	cache.maxBytes = 300_000
	frames := bytes.Repeat(append(record(nil), record([]byte{1})...), cache.maxBytes/10)
	if err := cache.push(frames, hashRecord(1)); !errors.Is(err, errNoRoom) {
		t.Errorf("the frames' slices alone take over twice the room, but the push gives %v", err)
	}
}

func TestWholeBlocksMakeRoomAndExpire(t *testing.T) {
	cache := New(t.Context(), nil)
	cache.maxBytes, cache.keptFor = 1500, time.Hour
	for number := range byte(3) {
		if number == 2 {
			cache.keptFor = time.Millisecond
		}
		if err := cache.push(receiptRecord(1000), hashRecord(number+1)); err != nil {
			t.Fatal(err)
		}
	}
	eventually.Holds(t, "the last block expires", cache.isEmpty)
}

func TestPushedFramesAndReceiptsKeepTheirOrder(t *testing.T) {
	var want bytes.Buffer
	var records [][]byte
	frames := compact.NewWriter(&want)
	for k := range byte(3) {
		receipt, start := bytes.Repeat([]byte{k + 1}, 300), want.Len()
		_, _ = frames.Add(receipt), frames.Flush()
		if k == 1 {
			records = append(records, record(nil), record(want.Bytes()[start:]))
		} else {
			records = append(records, record(receipt))
		}
	}
	_ = frames.Close()
	cache := New(t.Context(), nil)
	cache.keptFor = time.Hour
	if err := cache.push(append(records, hashRecord(1))...); err != nil {
		t.Fatal(err)
	}
	b, _ := cache.lookUp(common.Hash{1}, common.Hash{})
	if got := slices.Concat(b.arrived.Load().frames...); !bytes.Equal(got, want.Bytes()) {
		t.Errorf("got %x, want %x", got, want.Bytes())
	}
}

func TestABlockStaysUntilItHasBeenSentForBothItsHashings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(t.Context(), nil)
		if err := cache.push(receiptRecord(1000), hashRecord(1)); err != nil {
			t.Fatal(err)
		}
		for sent := range hashings {
			b, _ := cache.lookUp(common.Hash{1}, common.Hash{})
			if b == nil {
				t.Fatalf("it has gone after %d of its readings", sent)
			}
			b.send(t.Context(), httptest.NewRecorder())
			time.Sleep(2 * keptFor)
		}
		if !cache.isEmpty() {
			t.Error("it has stayed after both")
		}
	})
}

func TestTheBlockThatAChainRewindsToIsNotRead(t *testing.T) {
	chain := chaintest.New("A", 901, 1000)
	node, older, newer := chain.Serve(t), chain.Add(chaintest.Emit("older")), chain.Add(chaintest.Emit("newer"))
	source := ethrpc.New(config.Chain{ID: chain.ID, Nodes: []string{node.URL}}, slog.New(slog.DiscardHandler))
	defer source.Close()
	cache := New(t.Context(), source)
	cache.keptFor = time.Hour
	for _, head := range []*chaintest.Block{newer, older} {
		cache.Prefetch(ethrpc.Header{Number: head.Number, Hash: head.Hash})
		if b, _ := cache.lookUp(head.Hash, common.Hash{}); (b != nil) != (head == newer) {
			t.Errorf("block %d is read: %v", head.Number, b != nil)
		}
	}
}

func TestSingleLogsComeFromAnyFrame(t *testing.T) {
	logOf := func(index uint32) *types.Log {
		return &types.Log{Address: common.Address{byte(index)}, Topics: []common.Hash{{1}, {2}}, Data: fmt.Append(nil, index)}
	}
	cache, records := New(t.Context(), nil), [][]byte{hashRecord(1)}
	for index := uint32(0); index < 3000; index += 2 {
		receipt, _ := (&types.Receipt{Logs: []*types.Log{logOf(index), logOf(index + 1)}}).MarshalBinary()
		records = append(records, record(receipt))
	}
	if err := cache.push(records...); err != nil {
		t.Fatal(err)
	}
	b, _ := cache.lookUp(common.Hash{1}, common.Hash{})
	b.counting.Do(b.countLogs)
	indexes := []uint32{2999, 0, b.ends[0] - 1, b.ends[0], 0, 3000}
	got, err := b.logsAt(indexes)
	if err != nil || got.Count != 3000 || b.ends[0] == 3000 || got.Asked[5].Payload != nil {
		t.Fatalf("it counts %d logs, in frames that end at %v: %v", got.Count, b.ends, err)
	}
	for k, index := range indexes[:5] {
		want, log := logOf(index), got.Asked[k]
		if log.Origin != want.Address || message.PayloadHash(nil, log.Payload) != message.PayloadHash(want.Topics, want.Data) {
			t.Errorf("log %d is %x", index, log)
		}
	}
}

func TestAMalformedFrameGivesNoSingleLogs(t *testing.T) {
	cache := New(t.Context(), nil)
	if err := cache.push(record(nil), record(make([]byte, 7)), hashRecord(1)); err != nil {
		t.Fatal(err)
	}
	b, _ := cache.lookUp(common.Hash{1}, common.Hash{})
	if logs, err := b.logsAt([]uint32{0}); err == nil {
		t.Errorf("it gives %+v", logs)
	}
}
