package indextest

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func ReportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	for unit, quantile := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p999-µs": 0.999} {
		b.ReportMetric(float64(latencies[int(quantile*float64(len(latencies)))].Microseconds()), unit)
	}
	b.ReportMetric(float64(len(latencies))/b.Elapsed().Seconds(), "reads/s")
}

func EmptyPageCache(b *testing.B, dir string) {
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
