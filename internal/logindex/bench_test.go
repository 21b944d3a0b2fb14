package logindex

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

// At peak an average block has 20,000 logs, and the busiest chain's about 77,000.
const averageLogs, hottestLogs = 20_000, 77_000

func reportPerLog(b *testing.B, logs int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*logs), "ns/log")
}

// BenchmarkPack is the cost of Put, paid by the one validator that digests a block.
func BenchmarkPack(b *testing.B) {
	f, s := newFormat([32]byte{}), newSample(chainA, 1, 0, hottestLogs)
	hashes := s.logHashes()
	for b.Loop() {
		f.pack(s.Block, hashes)
	}
	reportPerLog(b, s.logs)
}

// BenchmarkReceive is what each of the others pays to verify a block and write it.
func BenchmarkReceive(b *testing.B) {
	x, s := manual(b, b.TempDir(), Options{}), newSample(chainA, 1, 0, averageLogs)
	body, _ := x.format.encodeBlock(x.format.pack(s.Block, s.logHashes()))
	data, _ := io.ReadAll(body)
	for b.Loop() {
		p, err := x.format.decodeBlock(bytes.NewReader(data))
		if err == nil {
			_, err = x.disk.segment(s.id().segment()).append(p)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	reportPerLog(b, s.logs)
}

func BenchmarkMatch(b *testing.B) {
	dir, blocks := b.TempDir(), run(chainA, 0, 100, averageLogs)
	filled := manual(b, dir, Options{})
	store(b, filled, blocks...)
	questions := randomQuestions(blocks, 1<<16)
	for _, from := range []string{"memory", "page-cache"} {
		x := filled
		if from != "memory" {
			x = manual(b, dir, Options{})
		}
		b.Run(from, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if q := &questions[i%len(questions)]; x.Match(q.hash, q.claim) != Matches {
					b.Fatal("no match")
				}
			}
		})
	}
}

type question struct {
	hash  common.Hash
	claim message.Claim
}

func randomQuestions(blocks []sample, count int) []question {
	questions := make([]question, count)
	for i := range questions {
		s := blocks[rand.N(len(blocks))]
		questions[i] = question{s.Hash, s.claim(rand.N(s.logs))}
	}
	return questions
}

// BenchmarkFetch is the time from Want until an average block, on a peer's disk, can be read.
func BenchmarkFetch(b *testing.B) {
	dir, blocks := b.TempDir(), run(chainA, 0, uint64(b.N), averageLogs)
	store(b, manual(b, dir, Options{}), blocks...)
	n := startNode(b, b.TempDir(), Options{}, &fakeChain{}, startNode(b, dir, Options{}, &fakeChain{}).addr)
	b.ResetTimer()
	for _, s := range blocks {
		for changed := n.index.Changed(); !s.in(n.index); changed = n.index.Changed() {
			n.Want(s.Chain, s.Number, s.Hash)
			<-changed
		}
	}
}

// BenchmarkOpen restarts on as many segments as 12 chains leave in 7 days, and reads one block.
func BenchmarkOpen(b *testing.B) {
	dir, s := b.TempDir(), newSample(chainA, 1, 0, 1)
	x := manual(b, dir, Options{})
	store(b, x, s)
	for chain := range uint64(12) {
		for first := uint64(segmentHeights); first < message.DefaultExpiryWindowSeconds/2; first += segmentHeights {
			path := x.disk.path(segmentID{message.ChainIDFromUint64(chain), first})
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700),
				os.WriteFile(path+recordsSuffix, nil, 0o600), os.WriteFile(path+pagesSuffix, nil, 0o600)); err != nil {
				b.Fatal(err)
			}
		}
	}
	var untilRead time.Duration
	for b.Loop() {
		began := time.Now()
		x := open(b, dir, Options{})
		s.expect(b, x, Matches)
		untilRead += time.Since(began)
		eventually.Holds(b, "the survey ends", x.disk.catalog.complete.Load)
		x.Close()
	}
	b.ReportMetric(float64(untilRead.Microseconds())/float64(b.N), "µs-to-first-read")
}

// BenchmarkShareAndStore is the processor's time for one second of workloads/target.yaml, on one validator of three:
// it sends 20 blocks to two peers, takes in 40, and writes and marks all 60. Making fingerprints is left out.
func BenchmarkShareAndStore(b *testing.B) {
	const chains, blocksPerSecond, logs = 120, 60, 20_000
	var nodes [3]node
	for k := range nodes {
		nodes[k] = startNode(b, b.TempDir(), Options{MemoryBytes: MemoryFor(chains)}, new(fakeChain))
	}
	blocks := make([]*packed, b.N*blocksPerSecond)
	for k := range uint64(len(blocks)) {
		s := newSample(message.ChainIDFromUint64(k%chains), k/chains, 0, logs)
		blocks[k] = nodes[0].index.format.pack(s.Block, s.logHashes())
	}
	before := processorTime(b)
	for k, p := range blocks {
		from := nodes[k%len(nodes)]
		from.index.add(p)
		for _, n := range nodes {
			if n.index.MarkFinal(p.Chain, p.Number, p.Hash); n != from && from.send(n.addr, p) != nil {
				b.Fatal("a block was not sent")
			}
		}
	}
	for _, n := range nodes {
		if err := n.index.inWriter(b.Context(), n.index.flush); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric((processorTime(b)-before).Seconds()/float64(b.N*len(nodes)), "cores")
	b.ReportMetric(float64(nodes[0].index.disk.catalog.totalBytes.Load())/float64(len(blocks)*logs), "bytes/log")
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSeal compares sealing a segment in place with writing it again as the archive's object.
func BenchmarkSeal(b *testing.B) {
	x, blocks := manual(b, b.TempDir(), Options{MemoryBytes: 1}), run(chainA, 0, segmentHeights, averageLogs)
	top := blocks[segmentHeights-1].id()
	x.MarkFinal(top.chain, top.number, top.hash)
	store(b, x, blocks...)
	s := x.disk.segment(top.segment())
	b.Run("in-place", func(b *testing.B) {
		for b.Loop() {
			if s.sealed.Store(false); !x.disk.seal(s) || os.Remove(s.path+sealSuffix) != nil {
				b.Fatal("it was not sealed")
			}
		}
	})
	b.Run("as-an-object", func(b *testing.B) {
		for b.Loop() {
			file, err := os.Create(s.path + ".object")
			object := &objectWriter{to: file}
			for _, block := range slices.Backward(blocks) {
				err = errors.Join(err, object.add(x.whole(block.id())))
			}
			if _, _, failure := object.finish(); errors.Join(err, failure, file.Close()) != nil {
				b.Fatal(err, failure)
			}
		}
	})
}
