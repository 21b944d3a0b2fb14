package fill

import (
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// BenchmarkFetch is the time from Want until an average block, on a peer's disk, can be read.
func BenchmarkFetch(b *testing.B) {
	dir, blocks := b.TempDir(), run(chainA, 0, uint64(b.N), averageLogs)
	store(b, manual(b, dir, logindex.Options{}), blocks...)
	n := startNode(b, b.TempDir(), logindex.Options{}, &fakeChain{}, startNode(b, dir, logindex.Options{}, &fakeChain{}).addr)
	b.ResetTimer()
	for _, s := range blocks {
		for changed := n.index.Changed(); !s.In(n.index); changed = n.index.Changed() {
			n.Want(s.Chain, s.Number, s.Hash)
			<-changed
		}
	}
}

// BenchmarkShareAndStore is the processor's time for one second of workloads/target.yaml, on one validator of three:
// it sends 20 blocks to two peers, takes in 40, and writes and marks all 60. Making fingerprints is left out.
func BenchmarkShareAndStore(b *testing.B) {
	const chains, blocksPerSecond, logs = 120, 60, 20_000
	var nodes [3]node
	for k := range nodes {
		nodes[k] = startNode(b, b.TempDir(), logindex.Options{MemoryBytes: logindex.MemoryFor(chains)}, new(fakeChain))
	}
	blocks := make([]*logindex.Packed, b.N*blocksPerSecond)
	for k := range uint64(len(blocks)) {
		s := newSample(message.ChainIDFromUint64(k%chains), k/chains, 0, logs)
		blocks[k] = nodes[0].index.Format.Pack(s.Block, s.LogHashes())
	}
	before := processorTime(b)
	for k, p := range blocks {
		from := nodes[k%len(nodes)]
		from.index.Add(p)
		for _, n := range nodes {
			if n.index.MarkFinal(p.Chain, p.Number, p.Hash); n.addr != from.addr && from.send(n.addr, p) != nil {
				b.Fatal("a block was not sent")
			}
		}
	}
	for _, n := range nodes {
		if err := n.index.InWriter(b.Context(), n.index.Flush); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric((processorTime(b)-before).Seconds()/float64(b.N*len(nodes)), "cores")
	b.ReportMetric(float64(nodes[0].index.Disk.Catalog.SizeBytes())/float64(len(blocks)*logs), "bytes/log")
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
