package logindex

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"runtime"
	"slices"
	"testing"
)

func TestABlockOfMillionsOfLogsTravelsAndAFalseSizeTakesLittleMemory(t *testing.T) {
	f := NewFormat([32]byte{})
	p := &Packed{Record: Record{Kind: KindBlock, Logs: 4_000_000}}
	p.Pages = make([]byte, p.PagesBytes())
	seed := f.PageSeed(&p.Block)
	for page := range slices.Chunk(p.Pages, PageBytes) {
		entries := page[:len(page)-SumBytes]
		binary.BigEndian.PutUint64(page[len(entries):], Sum(seed, entries))
		seed++
	}
	body, _ := f.EncodeBlock(p)
	if got, err := f.DecodeBlock(body); err != nil || !bytes.Equal(got.Pages, p.Pages) {
		t.Errorf("it does not come back whole: %v", err)
	}

	body, _ = f.EncodeBlock(&Packed{Record: Record{Kind: KindBlock, Logs: math.MaxUint32}})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := f.DecodeBlock(io.MultiReader(body, bytes.NewReader(p.Pages[:PageBytes])))
	if runtime.ReadMemStats(&after); err == nil || after.TotalAlloc-before.TotalAlloc > 1<<30 {
		t.Errorf("a head that claims 70 GB gives %v, and takes %d bytes", err, after.TotalAlloc-before.TotalAlloc)
	}
}
