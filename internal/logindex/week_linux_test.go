package logindex

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meridian-network/belay/message"
)

// BenchmarkAWeekOnDisk is the alternative to an archive: the history of workloads/archive.yaml, 500 million
// logs in 3.6 million blocks, on validators' own disks. It needs 9 GB, not on tmpfs. Eight readers ask
// for logs drawn evenly, from their own disk or from a peer's, after the page cache has been emptied.
func BenchmarkAWeekOnDisk(b *testing.B) {
	const chains, blocks, logs = 12, message.DefaultExpiryWindowSeconds / 2, 138
	dir := b.TempDir()
	var filling sync.WaitGroup
	for chain := range uint64(chains) {
		x := manual(b, dir, Options{MemoryBytes: 1 << 20})
		filling.Go(func() {
			for number := range uint64(blocks) {
				s := newSample(message.ChainIDFromUint64(chain), number, 0, logs).put(x)
				x.MarkFinal(s.Chain, number, s.Hash)
				if err := x.flush(); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	filling.Wait()
	b.Logf("%.2f bytes a log", float64(folderBytes(b, dir))/(chains*blocks*logs))
	holder, asker := startNode(b, dir, Options{}, &fakeChain{}), startNode(b, b.TempDir(), Options{}, &fakeChain{})
	for name, look := range map[string]func(message.Claim) bool{
		"own": func(claim message.Claim) bool {
			hash, _ := holder.index.FinalAt(claim.Position)
			return holder.index.Match(hash, claim) == Matches
		},
		"peer": func(claim message.Claim) bool {
			got, err := asker.fromPeer(b.Context(), holder.addr, blockID{height: pageOf(claim.Position).height}, func() {})
			return err == nil && asker.index.format.compare(&got.record, got.entry(claim.LogIndex), claim) == Matches
		},
	} {
		b.Run(name, func(b *testing.B) {
			emptyPageCache(b, dir)
			timeReads(b, func() bool {
				return look(newSample(message.ChainIDFromUint64(rand.Uint64N(chains)), rand.Uint64N(blocks), 0, logs).claim(rand.N(logs)))
			})
		})
	}
}

// timeReads shares b.N reads among eight goroutines, and reports their latency and the share that missed.
func timeReads(b *testing.B, read func() bool) {
	latencies := make([]time.Duration, b.N)
	var next, missed atomic.Int64
	var readers sync.WaitGroup
	b.ResetTimer()
	for range 8 {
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
