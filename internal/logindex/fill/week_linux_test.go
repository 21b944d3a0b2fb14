package fill

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/indextest"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

var weekLogs = flag.Int("week-logs", 138, "the logs in each block of BenchmarkAWeekOnDisk")

// BenchmarkAWeekOnDisk has the history of workloads/archive.yaml on one disk: 500 million logs in 3.6 million blocks.
// It needs some minutes, and 9.5 GB that are not on tmpfs.
//
// Logs are drawn evenly, after the page cache has been emptied. Eight readers ask the
// holder itself, and then 64 ask a validator with an empty disk, which has the holder for a peer.
func BenchmarkAWeekOnDisk(b *testing.B) {
	const chains, blocks = 12, message.DefaultExpiryWindowSeconds / 2
	at := func(chain, number uint64) sample {
		return newSample(message.ChainIDFromUint64(chain), number, 0, *weekLogs)
	}
	dir := b.TempDir()
	var filling sync.WaitGroup
	for chain := range uint64(chains) {
		x := manual(b, dir, logindex.Options{MemoryBytes: 1 << 20})
		x.SetFinalHead(at(chain, 0).Chain, api.Block{Number: uint64(blocks)})
		filling.Go(func() {
			for number := uint64(0); number < blocks && x.Flush() == nil; number++ {
				s := at(chain, number).Put(x)
				if x.MarkFinal(s.Chain, number, s.Hash); number%logindex.SegmentHeights == 0 {
					x.SealOpen()
				}
			}
			if err := x.Flush(); err != nil {
				b.Error(err)
			}
		})
	}
	filling.Wait()
	began, holder := time.Now(), startNode(b, dir, logindex.Options{}, new(fakeChain))
	asker := startNode(b, b.TempDir(), noBackfill, new(fakeChain), holder.addr)
	for chain := range uint64(chains) {
		for _, n := range []node{holder, asker} {
			n.AddChain(at(chain, 0).Chain, new(fakeChain), nil)
			n.setFinal(at(chain, blocks-1))
		}
	}
	eventually.Holds(b, "the holder has walked its history", func() bool {
		return !slices.ContainsFunc(holder.Progress(), func(p Progress) bool { return !p.Done })
	})
	b.Logf("walked in %v; %.2f bytes a log", time.Since(began), float64(folderBytes(b, dir))/float64(chains*blocks**weekLogs))
	for _, by := range []struct {
		name    string
		node    node
		readers int
	}{{"own", holder, 8}, {"peer", asker, 64}} {
		b.Run(by.name, func(b *testing.B) {
			indextest.EmptyPageCache(b, dir)
			timeReads(b, by.readers, func() bool {
				return by.node.lookAndWait(at(rand.Uint64N(chains), rand.Uint64N(blocks)).Claim(rand.N(*weekLogs))) == logindex.Matches
			})
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MB")
		})
	}
}

// lookAndWait compares a claim as a check does.
func (n node) lookAndWait(claim message.Claim) logindex.Result {
	w, over := new(Wait), make(chan struct{})
	if result := n.look(claim, Digest.Awaiting(w)); result != logindex.Missing {
		return result
	}
	w.Then(time.Now().Add(MaxWait), func() { close(over) })
	<-over
	return n.look(claim, Digest)
}

// timeReads shares b.N reads among some goroutines, and reports their latency and the share that missed.
func timeReads(b *testing.B, goroutines int, read func() bool) {
	latencies := make([]time.Duration, b.N)
	var next, missed atomic.Int64
	var readers sync.WaitGroup
	b.ResetTimer()
	for range goroutines {
		readers.Go(func() {
			for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
				began := time.Now()
				if !read() {
					missed.Add(1)
				}
				latencies[i] = time.Since(began)
			}
		})
	}
	readers.Wait()
	indextest.ReportLatencies(b, latencies)
	b.ReportMetric(float64(missed.Load())/float64(b.N), "missed")
}
