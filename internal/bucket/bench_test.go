package bucket

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/meridian-network/belay/test/s3test"
)

// BenchmarkReadAt gives the processor time that a validator spends on reading one page.
func BenchmarkReadAt(b *testing.B) {
	store, err := Open(&s3test.Start(b).Archive)
	if err != nil {
		b.Fatal(err)
	}
	defer store.Close()
	if err := store.Put(b.Context(), "object", bytes.NewReader(make([]byte, 1<<20)), 1<<20); err != nil {
		b.Fatal(err)
	}
	b.SetParallelism(64)
	b.ResetTimer()
	before := processorMicroseconds()
	b.RunParallel(func(reads *testing.PB) {
		for page := make([]byte, 568); reads.Next(); {
			if err := store.ReadAt(b.Context(), "object", page, 4096); err != nil {
				b.Error(err)
			}
		}
	})
	b.ReportMetric((processorMicroseconds()-before)/float64(b.N), "cpu-µs/read")
}

func processorMicroseconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e3
}
