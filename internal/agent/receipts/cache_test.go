package receipts

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api/compact"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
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
			if _, err := source.ReadCompact(header, reply.Body); err != nil {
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
