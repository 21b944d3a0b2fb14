package logindex_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// files is a segment's two files.
type files struct{ records, pages []byte }

// damageSamples share a segment, and two of them a number.
var damageSamples = []sample{newSample(chainA, 1, 0, 3), newSample(chainA, 2, 0, 34), newSample(chainA, 2, 1, 2)}

func writeSamples(t testing.TB, dir string) files {
	x := manual(t, dir, logindex.Options{})
	x.MarkFinal(chainA, 2, damageSamples[1].Hash)
	store(t, x, damageSamples...)
	records, err1 := os.ReadFile(segmentPath(x) + logindex.RecordsSuffix)
	pages, err2 := os.ReadFile(segmentPath(x) + logindex.PagesSuffix)
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	return files{records, pages}
}

// survive restarts on the files, and returns how many blocks were lost. It
// fails on any wrong answer, or if putting the lost blocks again does not last.
func survive(t testing.TB, dir string, f files) (lost int) {
	x := logindex.NewIndex(dir, logindex.Options{Logger: quiet})
	defer x.Disk.Close()
	path := segmentPath(x)
	if err := errors.Join(os.WriteFile(path+logindex.RecordsSuffix, f.records, 0o600), os.WriteFile(path+logindex.PagesSuffix, f.pages, 0o600)); err != nil {
		t.Fatal(err)
	}
	if hash, ok := x.Final(chainA, 2); ok && hash != damageSamples[1].Hash {
		t.Fatal("another block is final")
	}
	for _, s := range damageSamples {
		if !readable(t, x, s) {
			lost++
			store(t, x, s)
		}
	}
	restarted := logindex.NewIndex(dir, logindex.Options{Logger: quiet})
	defer restarted.Disk.Close()
	for _, s := range damageSamples {
		s.Expect(t, restarted, logindex.Matches)
	}
	return lost
}

func readable(t testing.TB, x *logindex.Index, s sample) bool {
	for i := range s.Logs {
		switch x.Match(s.Hash, s.Claim(i)) {
		case logindex.Differs:
			t.Fatalf("block %d, log %d differs", s.Number, i)
		case logindex.Missing:
			if s.In(x) {
				t.Fatalf("damaged block %d was not dropped", s.Number)
			}
			return false
		case logindex.Matches:
		}
	}
	return true
}

func TestAnyFlippedByteCostsOneRecord(t *testing.T) {
	dir := t.TempDir()
	f := writeSamples(t, dir)
	for at := range f.records {
		want := min(at/logindex.RecordBytes, 1) // the first record is the final mark
		if lost := survive(t, dir, files{flip(f.records, at), f.pages}); lost != want {
			t.Fatalf("byte %d of the records: %d blocks lost, want %d", at, lost, want)
		}
	}
	for at := range f.pages {
		if lost := survive(t, dir, files{f.records, flip(f.pages, at)}); lost != 1 {
			t.Fatalf("byte %d of the pages: %d blocks lost", at, lost)
		}
	}
}

// Nothing is synced, so after a power loss either file may end anywhere, or end in zeros.
func TestTornWritesCostOnlyTheTail(t *testing.T) {
	dir := t.TempDir()
	f := writeSamples(t, dir)
	for end := range f.records {
		want := min(len(damageSamples), 4-end/logindex.RecordBytes)
		if lost := survive(t, dir, files{f.records[:end], f.pages}); lost != want {
			t.Fatalf("records end at %d: %d blocks lost, want %d", end, lost, want)
		}
	}
	firstEnd := 3*logindex.EntryBytes + logindex.SumBytes
	for end := firstEnd; end < len(f.pages)-logindex.SumBytes; end += 3 {
		zeroed := append(slices.Clone(f.pages[:end]), make([]byte, len(f.pages)-end)...)
		for _, pages := range [][]byte{f.pages[:end], zeroed} {
			if lost := survive(t, dir, files{f.records, pages}); lost < 1 || lost > 2 {
				t.Fatalf("pages end at %d: %d blocks lost", end, lost)
			}
		}
	}
}

// A record can outlive its pages, and another block's then take their place.
func TestAnotherBlocksPagesAreDamage(t *testing.T) {
	dir := t.TempDir()
	lost, successor := newSample(chainA, 1, 0, 40), newSample(chainA, 1, 1, 40)
	x := manual(t, dir, logindex.Options{})
	store(t, x, lost)
	if err := os.Truncate(segmentPath(x)+logindex.PagesSuffix, 0); err != nil {
		t.Fatal(err)
	}
	store(t, manual(t, dir, logindex.Options{}), successor)
	x = manual(t, dir, logindex.Options{})
	lost.Expect(t, x, logindex.Missing)
	successor.Expect(t, x, logindex.Matches)
}

func TestFullDiskLosesNoNewBlock(t *testing.T) {
	dir := t.TempDir()
	writeSamples(t, dir)
	x := manual(t, dir, logindex.Options{})
	pages := *x.Disk.PagesFile(logindex.SegmentOf(chainA, 0))
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer full.Close()

	*x.Disk.PagesFile(logindex.SegmentOf(chainA, 0)) = full
	during := newSample(chainA, 3, 0, 50).Put(x)
	if err := x.Flush(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("flush: %v", err)
	}
	during.Expect(t, x, logindex.Matches)

	*x.Disk.PagesFile(logindex.SegmentOf(chainA, 0)) = pages
	after := newSample(chainA, 4, 0, 50)
	store(t, x, after)
	x = manual(t, dir, logindex.Options{})
	damageSamples[1].Expect(t, x, logindex.Matches)
	during.Expect(t, x, logindex.Missing)
	after.Expect(t, x, logindex.Matches)
}

func FuzzSegmentFiles(f *testing.F) {
	dir := f.TempDir()
	sound := writeSamples(f, dir)
	f.Add(sound.records, sound.pages)
	f.Add(slices.Concat(sound.records[logindex.RecordBytes:], sound.records), sound.pages[logindex.EntryBytes:])
	f.Fuzz(func(t *testing.T, records, pages []byte) { survive(t, dir, files{records, pages}) })
}

func FuzzPeerBlock(f *testing.F) {
	format := logindex.NewFormat([32]byte{1})
	encode := func(p *logindex.Packed) []byte {
		body, _ := format.EncodeBlock(p)
		data, _ := io.ReadAll(body)
		return data
	}
	for _, s := range append(damageSamples, newSample(chainB, 0, 0, 0)) {
		f.Add(encode(format.Pack(s.Block, s.LogHashes())), true)
	}
	f.Fuzz(func(t *testing.T, data []byte, reseal bool) {
		// A fuzzer cannot guess a sum, and would never get past the record.
		if data = slices.Clone(data); reseal && len(data) >= logindex.HeadBytes {
			seal(format, data[:logindex.HeadBytes])
		}
		p, err := format.DecodeBlock(bytes.NewReader(data))
		if err != nil {
			return
		}
		if again := encode(p); !bytes.HasPrefix(data[logindex.HeadBytes:], again[logindex.HeadBytes:]) || int64(len(p.Pages)) != p.PagesBytes() {
			t.Fatal("the pages accepted are not those sent")
		}
		for i := range p.Logs {
			p.Entry(i)
		}
	})
}

func seal(f logindex.Format, head []byte) {
	body := head[logindex.HeadBytes-logindex.RecordBytes : logindex.HeadBytes-logindex.SumBytes]
	binary.BigEndian.AppendUint64(body, logindex.Sum(f.RecordSeed(message.ChainID(head)), body))
}
