// Package indextest has the made-up blocks, and the helpers, that the tests of the log index's packages share.
package indextest

import (
	"iter"
	"log/slog"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/background"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// Put adds a block, unless it is in memory.
func Put(x *logindex.Index, b logindex.Block, logHashes []common.Hash) {
	x.Add(x.Format.Pack(b, logHashes))
}

func (s Sample) Put(x *logindex.Index) Sample {
	Put(x, s.Block, s.LogHashes())
	return s
}

func (s Sample) In(x *logindex.Index) bool { return x.Has(s.Chain, s.Number, s.Hash) }

// Expect fails unless every log of the block gets the result.
func (s Sample) Expect(t testing.TB, x *logindex.Index, want logindex.Result) {
	t.Helper()
	for i := range s.Logs {
		if got := x.Match(s.Hash, s.Claim(i)); got != want {
			t.Fatalf("block %d, log %d: %v, want %v", s.Number, i, got, want)
		}
	}
}

var Quiet = slog.New(slog.DiscardHandler)

// Open returns a running index.
func Open(t testing.TB, dir string, o logindex.Options) (_ *logindex.Index, stop func()) {
	t.Helper()
	o.Logger = Quiet
	x, err := logindex.New(dir, o)
	if err != nil {
		t.Fatal(err)
	}
	stop = background.Start(x.Run)
	t.Cleanup(stop)
	return x, stop
}

// Manual returns an index that is not run: the test calls flush and prune.
func Manual(t testing.TB, dir string, o logindex.Options) *logindex.Index {
	o.Logger = Quiet
	x := logindex.NewIndex(dir, o)
	if err := x.Disk.Survey(t.Context()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(x.Disk.Close)
	return x
}

// Store puts blocks, and writes each.
func Store(t testing.TB, x *logindex.Index, samples ...Sample) {
	t.Helper()
	for _, s := range samples {
		s.Put(x)
		if err := x.Flush(); err != nil {
			t.Fatal(err)
		}
	}
}

// FinalizeIn has a new process write some blocks and their marks. It returns that process's index.
func FinalizeIn(t *testing.T, dir string, blocks ...Sample) *logindex.Index {
	x := Manual(t, dir, logindex.Options{})
	for _, s := range blocks {
		x.MarkFinal(s.Chain, s.Number, s.Hash)
		Store(t, x, s)
	}
	return x
}

func ExpectFinal(t *testing.T, x *logindex.Index, want bool, blocks ...Sample) {
	t.Helper()
	for _, s := range blocks {
		if hash, _ := x.Final(s.Chain, s.Number); (hash == s.Hash) != want {
			t.Errorf("that block %d counts as final is %v", s.Number, !want)
		}
	}
}

var DeadA = logindex.Options{Unserved: ChainAIsDead}

// WholeIn reports whether a new process would find a block whole in a folder.
func (s Sample) WholeIn(dir string) bool {
	x := logindex.NewIndex(dir, logindex.Options{})
	defer x.Disk.Close()
	return x.Disk.ReadBlock(s.ID()) != nil
}

func ChainAIsDead(chain message.ChainID) bool { return chain == ChainA }

const FullSegmentBytes = logindex.SegmentHeights * (logindex.RecordBytes + logindex.PageBytes)

func ExpectOnDisk(t *testing.T, x *logindex.Index, want bool, samples ...Sample) {
	t.Helper()
	for _, s := range samples {
		if x.Disk.Has(s.ID()) != want {
			t.Fatalf("that block %d of chain %v is on the disk is %v", s.Number, s.Chain, !want)
		}
	}
}

// OfferAll puts blocks, whether or not the disk takes them.
func OfferAll(x *logindex.Index, samples ...Sample) {
	for _, s := range samples {
		s.Put(x)
		_ = x.Flush()
	}
}

// SealAndClose does what the writer does within two ticks.
func SealAndClose(x *logindex.Index) {
	x.SealOpen()
	x.SealOpen()
}

// SealedIn writes and seals some blocks, which begin with a whole segment.
func SealedIn(t *testing.T, dir string, blocks []Sample) {
	x := FinalizeIn(t, dir, blocks...)
	SealAndClose(x)
	if size := len(ContentOf(t, SegmentPath(x)+logindex.SealSuffix)); size != logindex.SealBytes {
		t.Fatalf("the seal has %d bytes", size)
	}
}

// OnlyCopyCases are the two ways in which some blocks of A come to be only copies.
func OnlyCopyCases(blocks []Sample) map[string]logindex.Options {
	fallen := map[message.ChainID][]api.Block{}
	for _, s := range blocks {
		fallen[s.Chain] = append(fallen[s.Chain], s.Header().Block())
	}
	return map[string]logindex.Options{
		"a dead chain":  DeadA,
		"fallen blocks": {Fallen: func(id message.ChainID) iter.Seq[api.Block] { return slices.Values(fallen[id]) }},
	}
}
