package ethrpc

import (
	"fmt"
	"syscall"
	"testing"
	"time"
)

// BenchmarkLogs digests the hottest block of the peak workload. Its CPU time includes the node's.
func BenchmarkLogs(b *testing.B) {
	const logs = 77_000
	for _, logsEach := range []int{1, 100, logs} {
		b.Run(fmt.Sprintf("logsPerReceipt=%d", logsEach), func(b *testing.B) {
			n := newNode(b, "json")
			receipts, _ := traffic(logs/logsEach, logsEach)
			header, c := n.add(receipts...), follow(b, "http", n)
			b.SetBytes(int64(len(n.branch[1].raw)))
			b.ReportAllocs()
			before := cpuTime()
			for b.Loop() {
				if _, err := c.Logs(b.Context(), header); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(cpuTime()-before)/float64(b.N*logs), "cpu-ns/log")
		})
	}
}

func BenchmarkHead(b *testing.B) {
	for _, lacks := range []string{"nothing", "websocket"} {
		b.Run("lacks="+lacks, func(b *testing.B) {
			c := follow(b, "http", newNode(b, lacks))
			for b.Loop() {
				if _, err := c.Nodes().Nodes[0].Head(b.Context()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
