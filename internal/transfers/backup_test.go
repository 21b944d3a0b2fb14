package transfers

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
)

func numbered(number uint64) api.ChainBlock { return api.ChainBlock{Block: api.Block{Number: number}} }

// undo files a block as that of the notice with its number.
func undo(t *testing.T, s *store, number uint64, transactions int) {
	hashes := slices.Repeat([]common.Hash{{byte(number)}}, transactions)
	s.putUndone(numbered(number), newContents(ethrpc.Header{}, hashes, nil), Fate{Notice: number})
	must(t, s.undone.flush())
}

func backupOf(t *testing.T, transactions ...int) []byte {
	r, _, _ := idleRecord(t, 1)
	must(t, r.open())
	defer r.close()
	for number, count := range transactions {
		undo(t, r.store, uint64(number), count)
	}
	var backup bytes.Buffer
	must(t, r.Backup(&backup))
	return backup.Bytes()
}

func restored(t *testing.T, dir string, backup []byte) (*store, error) {
	const budgetBytes = 16 << 20
	s, err := newStore(dir, budgetBytes), Restore(dir, budgetBytes, bufio.NewReader(bytes.NewReader(backup)))
	must(t, s.open())
	t.Cleanup(func() { must(t, s.each((*series).close)) })
	return s, err
}

func TestABackupGivesBackItsUndoneBlocksUpToAnyDamage(t *testing.T) {
	counts := []int{0, 1, 5000, 100}
	whole := backupOf(t, counts...)
	flipped := slices.Clone(whole)
	flipped[len(flipped)-1000] ^= 1
	for name, backup := range map[string][]byte{"whole": whole, "cut": whole[:len(whole)-1], "flipped": flipped} {
		s, err := restored(t, t.TempDir(), backup)
		want, wantErr := counts[:3], ErrBackupDamaged
		if name == "whole" {
			want, wantErr = counts, nil
		}
		var got []int
		for b := numbered(0); s.hasUndone(b) && s.fate(b).Notice == b.Block.Number; b.Block.Number++ {
			got = append(got, s.contents(b).Count())
		}
		if !errors.Is(err, wantErr) || !slices.Equal(got, want) {
			t.Errorf("the %s backup gives blocks of %v transactions, and %v", name, got, err)
		}
	}
}

func TestARestoreKeepsUndoneBlocksOnADiskWithLessThanTheReserve(t *testing.T) {
	backup, usual := backupOf(t, 64), reservedBytes
	reservedBytes = math.MaxUint64
	defer func() { reservedBytes = usual }()
	s, err := restored(t, t.TempDir(), backup)
	if err != nil || !s.hasUndone(numbered(0)) {
		t.Fatalf("the backup's block is missing, or the restore gave %v", err)
	}
	s.putUndone(numbered(1), s.contents(numbered(0)), Fate{})
	if err := s.undone.flush(); !errors.Is(err, errNoRoom) {
		t.Errorf("a write after the restore gave %v", err)
	}
}

// Earlier releases read a backup so, and refuse any text after the log.
func TestUndoneBlocksAddNoTextToABackup(t *testing.T) {
	zipped, err := gzip.NewReader(bytes.NewReader(backupOf(t, 1, 5000)))
	must(t, err)
	if text, err := io.ReadAll(zipped); len(text) > 0 || err != nil {
		t.Errorf("they give %d bytes, and %v", len(text), err)
	}
}

func TestAnOldBackupPushesNoLaterUndoneBlockOut(t *testing.T) {
	const blocks = 30
	dir := t.TempDir()
	s, _ := restored(t, dir, nil)
	for k := range uint64(blocks) {
		undo(t, s, 100+k, 2000)
	}
	must(t, s.undone.close())
	s, err := restored(t, dir, backupOf(t, slices.Repeat([]int{2000}, blocks)...))
	if err != nil || !s.hasUndone(numbered(100)) {
		t.Errorf("the folder's own oldest block is gone, or the restore gave %v", err)
	}
}

func TestAnOldBackupPushesNoLaterStandingBlockOut(t *testing.T) {
	dir, contents := t.TempDir(), newContents(ethrpc.Header{}, make([]common.Hash, 2000), nil)
	s, _ := restored(t, dir, nil)
	var backup bytes.Buffer
	for k := range uint64(90) {
		must(t, (&savedBlock{Block: numbered(k), Contents: contents}).write(&backup, gzip.NewWriter(nil)))
	}
	s.putContents(numbered(100), contents)
	must(t, errors.Join(s.blocks.flush(), s.blocks.close()))
	s, err := restored(t, dir, backup.Bytes())
	if err != nil || !s.hasContents(numbered(100)) {
		t.Errorf("the folder's own block is gone, or the restore gave %v", err)
	}
	if !s.hasContents(numbered(0)) || s.hasUndone(numbered(0)) {
		t.Error("the backup's first block is missing, or counts as undone")
	}
}

func TestStandingBlocksAreLeftOutOfARestoreOntoALowDisk(t *testing.T) {
	backup := bytes.NewBuffer(backupOf(t, 1))
	standing := savedBlock{Block: numbered(100), Contents: newContents(ethrpc.Header{}, make([]common.Hash, 10), nil)}
	must(t, standing.write(backup, gzip.NewWriter(nil)))
	usual := reservedBytes
	reservedBytes = math.MaxUint64
	defer func() { reservedBytes = usual }()
	s, err := restored(t, t.TempDir(), backup.Bytes())
	if !errors.Is(err, ErrStandingLeftOut) || s.hasContents(standing.Block) {
		t.Errorf("the standing block took the disk's last room, or the restore gave %v", err)
	}
	if !s.hasUndone(numbered(0)) {
		t.Error("the undone block is missing")
	}
}
