package logindex

import (
	"errors"
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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
		x := manual(b, dir, Options{MemoryBytes: 1 << 20})
		x.finalHeads.Store(at(chain, 0).Chain, uint64(blocks))
		filling.Go(func() {
			for number := uint64(0); number < blocks && x.flush() == nil; number++ {
				s := at(chain, number).put(x)
				if x.MarkFinal(s.Chain, number, s.Hash); number%segmentHeights == 0 {
					x.sealOpen()
				}
			}
			if err := x.flush(); err != nil {
				b.Error(err)
			}
		})
	}
	filling.Wait()
	began, holder := time.Now(), startNode(b, dir, Options{}, new(fakeChain))
	asker := startNode(b, b.TempDir(), noBackfill, new(fakeChain), holder.addr)
	for chain := range uint64(chains) {
		for _, n := range []node{holder, asker} {
			n.AddChain(at(chain, 0).Chain, new(fakeChain))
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
			emptyPageCache(b, dir)
			timeReads(b, by.readers, func() bool {
				return by.node.lookAndWait(at(rand.Uint64N(chains), rand.Uint64N(blocks)).claim(rand.N(*weekLogs))) == Matches
			})
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MB")
		})
	}
}

// lookAndWait compares a claim as a check does.
func (n node) lookAndWait(claim message.Claim) Result {
	w, over := new(Wait), make(chan struct{})
	if result := n.look(claim, Digest.Awaiting(w)); result != Missing {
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
	reportLatencies(b, latencies)
	b.ReportMetric(float64(missed.Load())/float64(b.N), "missed")
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	for unit, quantile := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p999-µs": 0.999} {
		b.ReportMetric(float64(latencies[int(quantile*float64(len(latencies)))].Microseconds()), unit)
	}
	b.ReportMetric(float64(len(latencies))/b.Elapsed().Seconds(), "reads/s")
}

func emptyPageCache(b *testing.B, dir string) {
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(unix.Fdatasync(int(file.Fd())), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	})
	if err != nil {
		b.Fatal(err)
	}
}
