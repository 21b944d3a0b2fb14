package safety_test

import (
	"flag"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

// -longstall adds the core's largest case to the benchmark. It is off by default, as its one run took 3.2 GB of heap, and gains
// only that row of figures. Give it after a change to what the core keeps for each block. See journal/graph-shape.md.
var longStall = flag.Bool("longstall", false, "also stall 120 chains for 12 hours, which takes many minutes and gigabytes")

// BenchmarkCore measures the core while nothing finalizes, and every block consumes
// from every other chain's block of its own timestamp. Where one chain withholds its
// batches, cross-safe is stuck too, far below what the others have posted.
func BenchmarkCore(b *testing.B) {
	for _, chains := range []int{12, 120} {
		for _, stall := range []time.Duration{15 * time.Minute, 12 * time.Hour} {
			if chains > 12 && stall > time.Hour && !*longStall {
				continue
			}
			for _, withholding := range [][]int{nil, {chains - 1}} {
				b.Run(fmt.Sprintf("chains=%d/stall=%v/withholding=%d", chains, stall, len(withholding)), func(b *testing.B) {
					heap := heapBytes()
					l := stalledLoad(b, chains, stall, withholding)
					heap = heapBytes() - heap
					b.Run("block", func(b *testing.B) { benchmarkBlock(b, *l) })
					b.Run("cascade", func(b *testing.B) { benchmarkCascade(b, *l) })
					b.Run("checkpoint", func(b *testing.B) { benchmarkCheckpoint(b, l.state, heap) })
				})
			}
		}
	}
}

func stalledLoad(b *testing.B, chains int, stall time.Duration, withholding []int) *load {
	const batchRounds, unpostedRounds = 15, 5
	l := newLoad(b, chains, 1)
	for left := int(stall.Seconds()) / blockSeconds; left > 0; left-- {
		if left%batchRounds == unpostedRounds {
			l.settle(false, withholding...)
		}
		l.round()
	}
	return l
}

// benchmarkBlock times a block's two records, its head and its digest, over whole rounds.
func benchmarkBlock(b *testing.B, start load) {
	l := start
	records := l.round()
	for b.Loop() {
		l = start
		l.apply(records...)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*l.chains), "ns/block")
}

func benchmarkCascade(b *testing.B, start load) {
	const depth = 5
	l, record := start, start.rollback(0, depth)
	for b.Loop() {
		l = start
		l.apply(record)
	}
	if notices, _ := l.state.Notices(0); len(notices) != 1 || notices[0].BlocksReplaced() != uint64(depth*l.chains) {
		b.Fatalf("the cascade gave\n%s", describeNotices(notices))
	}
}

func benchmarkCheckpoint(b *testing.B, state *safety.State, heap uint64) {
	var size int
	for b.Loop() {
		size = len(state.Checkpoint())
	}
	b.ReportMetric(float64(size)/1e6, "checkpoint-MB")
	b.ReportMetric(float64(heap)/1e6, "heap-MB")
}

// BenchmarkDeepRollback has no chain post for a time, and one roll all of that back. Every other chain then obeys.
func BenchmarkDeepRollback(b *testing.B) {
	for _, chains := range []int{12, 120} {
		for _, unposted := range []time.Duration{time.Hour, 12 * time.Hour} {
			if chains > 12 && unposted > time.Hour && !*longStall {
				continue
			}
			b.Run(fmt.Sprintf("chains=%d/unposted=%v", chains, unposted), func(b *testing.B) {
				heap, depth := heapBytes(), uint64(unposted.Seconds())/blockSeconds
				start := newLoad(b, chains, 0)
				for range depth {
					start.round()
				}
				heap = heapBytes() - heap
				var told, obeyed time.Duration
				for b.Loop() {
					l, began := *start, time.Now()
					l.apply(l.rollback(0, depth))
					told += time.Since(began)
					l.rebuild()
					obeyed += time.Since(began)
				}
				b.ReportMetric(told.Seconds()*1000/float64(b.N), "ms-to-notice")
				b.ReportMetric(obeyed.Seconds()*1000/float64(b.N), "ms-to-rebuild")
				b.ReportMetric(float64(heap)/1e6, "heap-MB")
			})
		}
	}
}

func heapBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

// BenchmarkRing varies the same-timestamp edges, which alone make a block's cost depend on its messages.
func BenchmarkRing(b *testing.B) {
	for _, edges := range []int{0, 1, 10, 100} {
		b.Run(fmt.Sprintf("chains=12/edges-per-source=%d", edges), func(b *testing.B) {
			benchmarkBlock(b, *newLoad(b, 12, edges))
		})
	}
}
