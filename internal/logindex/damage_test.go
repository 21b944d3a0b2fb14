package logindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/meridian-network/belay/message"
)

// files is a segment's two files.
type files struct{ records, pages []byte }

// damageSamples share a segment, and two of them a number.
var damageSamples = []sample{newSample(chainA, 1, 0, 3), newSample(chainA, 2, 0, 34), newSample(chainA, 2, 1, 2)}

func segmentPath(x *Index) string { return x.disk.path(segmentID{chainA, 0}) }

func writeSamples(t testing.TB, dir string) files {
	x := manual(t, dir, Options{})
	x.MarkFinal(chainA, 2, damageSamples[1].Hash)
	store(t, x, damageSamples...)
	records, err1 := os.ReadFile(segmentPath(x) + recordsSuffix)
	pages, err2 := os.ReadFile(segmentPath(x) + pagesSuffix)
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	return files{records, pages}
}

// survive restarts on the files, and returns how many blocks were lost. It
// fails on any wrong answer, or if putting the lost blocks again does not last.
func survive(t testing.TB, dir string, f files) (lost int) {
	x := newIndex(dir, Options{Logger: quiet})
	defer x.disk.close()
	path := segmentPath(x)
	if err := errors.Join(os.WriteFile(path+recordsSuffix, f.records, 0o600), os.WriteFile(path+pagesSuffix, f.pages, 0o600)); err != nil {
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
	restarted := newIndex(dir, Options{Logger: quiet})
	defer restarted.disk.close()
	for _, s := range damageSamples {
		s.expect(t, restarted, Matches)
	}
	return lost
}

func readable(t testing.TB, x *Index, s sample) bool {
	for i := range s.logs {
		switch x.Match(s.Hash, s.claim(i)) {
		case Differs:
			t.Fatalf("block %d, log %d differs", s.Number, i)
		case Missing:
			if s.in(x) {
				t.Fatalf("damaged block %d was not dropped", s.Number)
			}
			return false
		case Matches:
		}
	}
	return true
}

func flip(data []byte, at int) []byte {
	data = slices.Clone(data)
	data[at] ^= 1 << (at % 8)
	return data
}

func TestAnyFlippedByteCostsOneRecord(t *testing.T) {
	dir := t.TempDir()
	f := writeSamples(t, dir)
	for at := range f.records {
		want := min(at/recordBytes, 1) // the first record is the final mark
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
		want := min(len(damageSamples), 4-end/recordBytes)
		if lost := survive(t, dir, files{f.records[:end], f.pages}); lost != want {
			t.Fatalf("records end at %d: %d blocks lost, want %d", end, lost, want)
		}
	}
	firstEnd := 3*entryBytes + sumBytes
	for end := firstEnd; end < len(f.pages)-sumBytes; end += 3 {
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
	x := manual(t, dir, Options{})
	store(t, x, lost)
	if err := os.Truncate(segmentPath(x)+pagesSuffix, 0); err != nil {
		t.Fatal(err)
	}
	store(t, manual(t, dir, Options{}), successor)
	x = manual(t, dir, Options{})
	lost.expect(t, x, Missing)
	successor.expect(t, x, Matches)
}

func TestFullDiskLosesNoNewBlock(t *testing.T) {
	dir := t.TempDir()
	writeSamples(t, dir)
	x := manual(t, dir, Options{})
	pages := x.disk.segment(segmentID{chainA, 0}).pages
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer full.Close()

	x.disk.segment(segmentID{chainA, 0}).pages = full
	during := newSample(chainA, 3, 0, 50).put(x)
	if err := x.flush(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("flush: %v", err)
	}
	during.expect(t, x, Matches)

	x.disk.segment(segmentID{chainA, 0}).pages = pages
	after := newSample(chainA, 4, 0, 50)
	store(t, x, after)
	x = manual(t, dir, Options{})
	damageSamples[1].expect(t, x, Matches)
	during.expect(t, x, Missing)
	after.expect(t, x, Matches)
}

func FuzzSegmentFiles(f *testing.F) {
	dir := f.TempDir()
	sound := writeSamples(f, dir)
	f.Add(sound.records, sound.pages)
	f.Add(slices.Concat(sound.records[recordBytes:], sound.records), sound.pages[entryBytes:])
	f.Fuzz(func(t *testing.T, records, pages []byte) { survive(t, dir, files{records, pages}) })
}

func FuzzPeerBlock(f *testing.F) {
	format := newFormat([32]byte{1})
	encode := func(p *packed) []byte {
		body, _ := format.encodeBlock(p)
		data, _ := io.ReadAll(body)
		return data
	}
	for _, s := range append(damageSamples, newSample(chainB, 0, 0, 0)) {
		f.Add(encode(format.pack(s.Block, s.logHashes())), true)
	}
	f.Fuzz(func(t *testing.T, data []byte, reseal bool) {
		// A fuzzer cannot guess a sum, and would never get past the record.
		if data = slices.Clone(data); reseal && len(data) >= headBytes {
			seal(format, data[:headBytes])
		}
		p, err := format.decodeBlock(bytes.NewReader(data))
		if err != nil {
			return
		}
		if again := encode(p); !bytes.HasPrefix(data[headBytes:], again[headBytes:]) || int64(len(p.pages)) != p.pagesBytes() {
			t.Fatal("the pages accepted are not those sent")
		}
		for i := range p.logs {
			p.entry(i)
		}
	})
}

func seal(f format, head []byte) {
	body := head[headBytes-recordBytes : headBytes-sumBytes]
	binary.BigEndian.AppendUint64(body, sum(f.recordSeed(message.ChainID(head)), body))
}
