package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
)

func BenchmarkObject(b *testing.B) {
	format, blocks := logindex.NewFormat([32]byte{}), []*logindex.Packed{}
	for _, s := range slices.Backward(run(chainA, 0, logindex.SegmentHeights, averageLogs)) {
		blocks = append(blocks, format.Pack(s.Block, s.LogHashes()))
	}
	path := filepath.Join(b.TempDir(), "object")
	for b.Loop() {
		file, err := os.Create(path)
		object := &objectWriter{to: file}
		for _, block := range blocks {
			err = errors.Join(err, object.add(block))
		}
		if _, _, failure := object.finish(); errors.Join(err, failure, file.Close()) != nil {
			b.Fatal(err, failure)
		}
	}
}
