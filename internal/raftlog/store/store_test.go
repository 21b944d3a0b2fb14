package store

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, dir string) *Folder {
	f, err := Open(dir, Owner{"test", "v0"}, slog.New(slog.DiscardHandler))
	must(t, err)
	t.Cleanup(func() { _ = f.Close() })
	return f
}

func entry(term, index uint64, size int) []*raftpb.Entry {
	return []*raftpb.Entry{{Term: &term, Index: &index, Data: bytes.Repeat([]byte{byte(index)}, size)}}
}

// written returns a log's file with entries 2 to 12, and its length after each was synced.
func written(t *testing.T, entryBytes int) (file []byte, synced []int) {
	f := open(t, t.TempDir())
	checkpoint := &protocol.Checkpoint{Position: protocol.Position{Term: 1, Index: 1}, Data: []byte("state")}
	for index := uint64(2); index <= 12; index, checkpoint = index+1, nil {
		must(t, f.Write(&protocol.Write{Replace: checkpoint, Entries: entry(1, index, entryBytes)}))
		synced = append(synced, int(f.LogBytes()))
	}
	file, err := os.ReadFile(filepath.Join(f.path, logFile))
	must(t, err)
	return file, synced
}

// Of a write that was not synced, any sectors may be on the disk, with zeros or noise for the rest.
func TestALossOfPowerLosesOnlyTheWriteThatWasUnderWay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, entryBytes := range []int{10, 3000, 70_000} {
		file, synced := written(t, entryBytes)
		for range 500 {
			k := random.IntN(len(synced) - 1)
			torn := bytes.Clone(file[:synced[k]+random.IntN(synced[k+1]-synced[k]+1)])
			for sector := synced[k] / 512 * 512; sector < len(torn); sector += 512 {
				lost, how := torn[max(sector, synced[k]):min(sector+512, len(torn))], random.IntN(20)
				for i := range lost {
					lost[i] = []byte{0, byte(random.Uint32()), lost[i]}[min(how, 2)]
				}
			}
			log, err := Decode(torn)
			if err != nil || log.Last().Index < uint64(k+2) {
				t.Fatalf("with entry %d synced, the log is %+v, %v", k+2, log, err)
			}
		}
	}
}

// Damage to the last batch looks like a tear, and so like an old disk.
func TestOneFlippedBitAnywhereElseIsDamage(t *testing.T) {
	file, synced := written(t, 10)
	for bit := range 8 * len(file) {
		damaged := bytes.Clone(file)
		damaged[bit/8] ^= 1 << (bit % 8)
		log, err := Decode(damaged)
		if inLast := bit/8 >= synced[len(synced)-2]; !errors.Is(err, ErrDamaged) && (!inLast || log.Last().Index != 11) {
			t.Fatalf("with byte %d of %d changed, the log is %+v, %v", bit/8, len(file), log, err)
		}
	}
}

func TestEntriesGoOnWhileACheckpointIsPreparedAndALaterLeaderOverwritesThem(t *testing.T) {
	f := open(t, t.TempDir())
	must(t, f.Write(&protocol.Write{Replace: &protocol.Checkpoint{Position: protocol.Position{Term: 1, Index: 1}}, Entries: entry(1, 2, 1)}))
	next := &protocol.Checkpoint{Position: protocol.Position{Term: 1, Index: 2}, Data: make([]byte, 3*syncEveryBytes)}
	must(t, f.Prepare(next))
	for _, step := range []struct {
		write        protocol.Write
		starts, ends protocol.Position
	}{
		{protocol.Write{Entries: entry(1, 3, 1)}, protocol.Position{Term: 1, Index: 1}, protocol.Position{Term: 1, Index: 3}},
		{protocol.Write{Replace: next, Entries: append(entry(1, 3, 1), entry(1, 4, 1)...)}, next.Position, protocol.Position{Term: 1, Index: 4}},
		{protocol.Write{Entries: entry(2, 3, 1)}, next.Position, protocol.Position{Term: 2, Index: 3}},
	} {
		must(t, f.Write(&step.write))
		if log, err := f.Load(); err != nil || log.Checkpoint.Position != step.starts || log.Last() != step.ends {
			t.Fatalf("want a log from %v to %v, got %+v, %v", step.starts, step.ends, log, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	var file bytes.Buffer
	_ = Encode(&file, protocol.NewLog(protocol.Position{Term: 1, Index: 1}, protocol.Membership{}, []byte("state"), [][]byte{{1}}))
	f.Add(file.Bytes())
	f.Fuzz(func(t *testing.T, file []byte) {
		if log, err := Decode(file); (log == nil) != errors.Is(err, ErrDamaged) {
			t.Errorf("got %+v, %v", log, err)
		}
	})
}

// The format puts a header of its own at every 32 KB, which may fall inside a stamp.
func TestAWholeFileIsNeverTakenForDamaged(t *testing.T) {
	for size := 32<<10 - 200; size < 32<<10; size++ {
		var file bytes.Buffer
		w := newWriter(&file)
		must(t, errors.Join(w.write(make([]byte, size)), w.write([]byte("next")), w.write(nil)))
		if records, err := readRecords(file.Bytes()); len(records) != 3 {
			t.Fatalf("after a record of %d bytes: %d records, %v", size, len(records), err)
		}
	}
}
