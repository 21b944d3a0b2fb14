package ethrpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/api/compact"
)

func compactStreamOf(t testing.TB, c *Chain, header Header) []byte {
	t.Helper()
	var stream bytes.Buffer
	if err := c.CompactReceipts(t.Context(), header, &stream); err != nil {
		t.Fatal(err)
	}
	return stream.Bytes()
}

func TestCompactReceiptsGiveTheSameLogsByEitherMethod(t *testing.T) {
	for _, lacks := range []string{"eth_getBlockReceipts", "debug_getRawReceipts"} {
		n := newNode(t, lacks)
		c := follow(t, "http", n)
		for _, shape := range [][2]int{{0, 0}, {1, 0}, {1, 1}, {300, 3}, {2, 2500}} {
			receipts, want := traffic(shape[0], shape[1])
			header := n.add(receipts...)
			got, err := c.ReadCompact(context.Background(), header, bytes.NewReader(compactStreamOf(t, c, header)))
			if err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("without %s, %v receipts and logs give others, or %v", lacks, shape, err)
			}
		}
	}
}

func TestCompactReceiptsOfAnUnknownBlockAreNotFound(t *testing.T) {
	var stream bytes.Buffer
	err := follow(t, "http", newNode(t)).CompactReceipts(t.Context(), Header{Hash: common.Hash{9}}, &stream)
	if !errors.Is(err, ErrNotFound) || stream.Len() > 0 {
		t.Errorf("it wrote %d bytes, and ended with %v", stream.Len(), err)
	}
}

func TestAVastCompactFrameIsRefusedBeforeItIsRead(t *testing.T) {
	c := follow(t, "http", newNode(t))
	for _, sizes := range [][2]uint32{{1 << 31, 1 << 31}, {64, 30 << 20}, {30 << 20, 64}} {
		head := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, sizes[0]), sizes[1])
		_, err := c.ReadCompact(context.Background(), Header{}, bytes.NewReader(head))
		if !errors.Is(err, compact.ErrMalformed) || c.limits.HeldBytes() != 0 {
			t.Errorf("with sizes %v it holds %d bytes, and ended with %v", sizes, c.limits.HeldBytes(), err)
		}
	}
}

// FuzzCompactReceipts checks that no stream passes with other logs than the block's.
func FuzzCompactReceipts(f *testing.F) {
	n := newNode(f)
	receipts, want := traffic(3, 1)
	header, c := n.add(receipts...), follow(f, "http", n)
	stream := compactStreamOf(f, c, header)
	for at := 0; at < len(stream); at += 7 {
		spoiled := bytes.Clone(stream)
		spoiled[at] ^= 1
		f.Add(spoiled)
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		if got, err := c.ReadCompact(context.Background(), header, bytes.NewReader(stream)); err == nil && !reflect.DeepEqual(got, want) {
			t.Fatal("other logs passed")
		}
	})
}

// BenchmarkCompactReceipts takes the hottest block of the peak workload. The agent's time includes the node's.
func BenchmarkCompactReceipts(b *testing.B) {
	const logs = 77_000
	n := newNode(b, "json")
	receipts, _ := traffic(logs, 1)
	header, c := n.add(receipts...), follow(b, "http", n)
	stream := bytes.NewBuffer(compactStreamOf(b, c, header))
	for name, run := range map[string]func() error{
		"agent": func() error {
			stream.Reset()
			return c.CompactReceipts(b.Context(), header, stream)
		},
		"validator": func() error {
			_, err := c.ReadCompact(context.Background(), header, bytes.NewReader(stream.Bytes()))
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			before := cpuTime()
			for b.Loop() {
				if err := run(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(cpuTime()-before)/float64(b.N*logs), "cpu-ns/log")
		})
	}
}

// BenchmarkBesideLongFrames reads a block while another chain's agent makes up drafts of the longest frames.
func BenchmarkBesideLongFrames(b *testing.B) {
	n := newNode(b, "json")
	receipts, _ := traffic(20_000, 1)
	header, c := n.add(receipts...), follow(b, "http", n)
	stream := compactStreamOf(b, c, header)
	long := testReceipt{logs: []*types.Log{{Data: make([]byte, compact.MaxReceiptBytes-1024)}}}
	madeUp := compactStreamOf(b, c, n.add(long, long, long, long))

	var liars sync.WaitGroup
	var over atomic.Bool
	defer liars.Wait()
	defer over.Store(true)
	for range maxDrafts {
		liars.Go(func() {
			for !over.Load() {
				_, _ = c.ReadCompact(context.Background(), Header{}, bytes.NewReader(madeUp))
			}
		})
	}
	for b.Loop() {
		if _, err := c.ReadCompact(context.Background(), header, bytes.NewReader(stream)); err != nil {
			b.Fatal(err)
		}
	}
}
