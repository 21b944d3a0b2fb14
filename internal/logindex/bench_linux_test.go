package logindex_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/indextest"
)

// BenchmarkColdMatch has 8 readers ask for logs drawn evenly from 40 million,
// which no longer fit in memory. The page cache is emptied whenever they could
// have brought in 64 MiB. The files must not be on tmpfs.
func BenchmarkColdMatch(b *testing.B) {
	const (
		readers    = 8
		roundReads = 64 << 20 / (2 * 4096) // a page of the index may straddle two of the kernel's
	)
	dir, blocks := b.TempDir(), run(chainA, 0, 2000, averageLogs)
	store(b, manual(b, dir, logindex.Options{MemoryBytes: 1}), blocks...)
	x := manual(b, dir, logindex.Options{})
	var latencies []time.Duration
	for b.Loop() {
		b.StopTimer()
		indextest.EmptyPageCache(b, dir)
		questions, round := randomQuestions(blocks, roundReads), make([]time.Duration, roundReads)
		b.StartTimer()
		var group sync.WaitGroup
		for reader := range readers {
			group.Go(func() {
				for i := reader; i < roundReads; i += readers {
					began := time.Now()
					if x.Match(questions[i].hash, questions[i].claim) != logindex.Matches {
						b.Error("no match")
					}
					round[i] = time.Since(began)
				}
			})
		}
		group.Wait()
		latencies = append(latencies, round...)
	}
	indextest.ReportLatencies(b, latencies)
	b.ReportMetric(float64(folderBytes(b, dir))/float64(len(blocks)*averageLogs), "bytes/log")
}

// BenchmarkColdBlock compares a block's old messages in one goroutine, as a digest does.
func BenchmarkColdBlock(b *testing.B) {
	const messages, turn = 4096, 256
	dir, blocks := b.TempDir(), run(chainA, 0, 1000, averageLogs)
	store(b, manual(b, dir, logindex.Options{MemoryBytes: 1}), blocks...)
	x := manual(b, dir, logindex.Options{})
	for _, name := range []string{"one-by-one", "prefetched"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				indextest.EmptyPageCache(b, dir)
				questions := randomQuestions(blocks, messages)
				b.StartTimer()
				for some := range slices.Chunk(questions, turn) {
					for i := 0; name == "prefetched" && i < len(some); i++ {
						x.Prefetch(some[i].claim.Position)
					}
					for _, q := range some {
						if x.Match(q.hash, q.claim) != logindex.Matches {
							b.Fatal("no match")
						}
					}
				}
			}
			b.ReportMetric(float64(b.N*messages)/b.Elapsed().Seconds(), "reads/s")
		})
	}
}
