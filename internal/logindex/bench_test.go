package logindex_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

func reportPerLog(b *testing.B, logs int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*logs), "ns/log")
}

// BenchmarkPack is the cost of Put, paid by the one validator that digests a block.
func BenchmarkPack(b *testing.B) {
	f, s := logindex.NewFormat([32]byte{}), newSample(chainA, 1, 0, hottestLogs)
	hashes := s.LogHashes()
	for b.Loop() {
		f.Pack(s.Block, hashes)
	}
	reportPerLog(b, s.Logs)
}

// BenchmarkReceive is what each of the others pays to verify a block and write it.
func BenchmarkReceive(b *testing.B) {
	x, s := manual(b, b.TempDir(), logindex.Options{}), newSample(chainA, 1, 0, averageLogs)
	body, _ := x.Format.EncodeBlock(x.Format.Pack(s.Block, s.LogHashes()))
	data, _ := io.ReadAll(body)
	for b.Loop() {
		p, err := x.Format.DecodeBlock(bytes.NewReader(data))
		if err == nil {
			_, err = x.Disk.Segment(s.ID().Segment()).Append(p)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	reportPerLog(b, s.Logs)
}

func BenchmarkMatch(b *testing.B) {
	dir, blocks := b.TempDir(), run(chainA, 0, 100, averageLogs)
	filled := manual(b, dir, logindex.Options{})
	store(b, filled, blocks...)
	questions := randomQuestions(blocks, 1<<16)
	for _, from := range []string{"memory", "page-cache"} {
		x := filled
		if from != "memory" {
			x = manual(b, dir, logindex.Options{})
		}
		b.Run(from, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if q := &questions[i%len(questions)]; x.Match(q.hash, q.claim) != logindex.Matches {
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
		questions[i] = question{s.Hash, s.Claim(rand.N(s.Logs))}
	}
	return questions
}

// BenchmarkOpen restarts on as many segments as 12 chains leave in 7 days, and reads one block.
func BenchmarkOpen(b *testing.B) {
	dir, s := b.TempDir(), newSample(chainA, 1, 0, 1)
	x := manual(b, dir, logindex.Options{})
	store(b, x, s)
	for chain := range uint64(12) {
		for first := uint64(logindex.SegmentHeights); first < message.DefaultExpiryWindowSeconds/2; first += logindex.SegmentHeights {
			path := x.Disk.Path(logindex.SegmentID{Chain: message.ChainIDFromUint64(chain), First: first})
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700),
				os.WriteFile(path+logindex.RecordsSuffix, nil, 0o600), os.WriteFile(path+logindex.PagesSuffix, nil, 0o600)); err != nil {
				b.Fatal(err)
			}
		}
	}
	var untilRead time.Duration
	for b.Loop() {
		began := time.Now()
		x, stop := open(b, dir, logindex.Options{})
		s.Expect(b, x, logindex.Matches)
		untilRead += time.Since(began)
		eventually.Holds(b, "the survey ends", x.Disk.Catalog.IsComplete)
		stop()
	}
	b.ReportMetric(float64(untilRead.Microseconds())/float64(b.N), "µs-to-first-read")
}

// BenchmarkSeal compares sealing a segment in place with writing it again as the archive's object.
func BenchmarkSeal(b *testing.B) {
	x, blocks := manual(b, b.TempDir(), logindex.Options{MemoryBytes: 1}), run(chainA, 0, logindex.SegmentHeights, averageLogs)
	top := blocks[logindex.SegmentHeights-1].ID()
	x.MarkFinal(top.Chain, top.Number, top.Hash)
	store(b, x, blocks...)
	s := x.Disk.Segment(top.Segment())
	for b.Loop() {
		if !x.Disk.SealAgain(s) || os.Remove(x.Disk.Path(top.Segment())+logindex.SealSuffix) != nil {
			b.Fatal("it was not sealed")
		}
	}
}

// BenchmarkLookups asks about the last five blocks of 120 chains. Between two lots, other work empties the processor's
// own caches, as hashing does.
func BenchmarkLookups(b *testing.B) {
	dir := b.TempDir()
	var blocks []sample
	for chain := range uint64(120) {
		blocks = append(blocks, run(message.ChainIDFromUint64(chain), 0, 5, 5000)...)
	}
	filled, questions, other := manual(b, dir, logindex.Options{}), randomQuestions(blocks, 1<<16), make([]byte, 4<<20)
	store(b, filled, blocks...)
	reopened := manual(b, dir, logindex.Options{})
	for _, s := range blocks {
		s.In(reopened)
	}
	for from, x := range map[string]*logindex.Index{"memory": filled, "page-cache": reopened} {
		b.Run(from, func(b *testing.B) {
			const lot = 8 * logindex.MaxLookups
			var lookups logindex.Lookups
			var matches, atHand [logindex.MaxLookups]bool
			var spent []time.Duration
			for i := 0; b.Loop(); i++ {
				for k := 0; k < len(other); k += 64 {
					other[k]++
				}
				asked, began := slices.Clone(questions[i*lot%len(questions):][:lot]), time.Now()
				for some := range slices.Chunk(asked, logindex.MaxLookups) {
					for k := range some {
						lookups.Add(&some[k].hash, &some[k].claim, &matches[k], &atHand[k])
					}
					lookups.Match(x)
				}
				if spent = append(spent, time.Since(began)); from == "memory" && slices.Contains(matches[:], false) {
					b.Fatal("no match")
				}
			}
			slices.Sort(spent)
			b.ReportMetric(float64(spent[len(spent)/2])/lot, "median-ns/lookup")
		})
	}
}
