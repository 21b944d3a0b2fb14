package archive

import (
	"errors"
	"slices"
	"testing"
)

func TestASpoolInMemoryGivesBackWhatCrossesItsChunks(t *testing.T) {
	var spool memorySpool
	data, read := slices.Repeat([]byte("spool"), spoolChunkBytes/2), make([]byte, 5*spoolChunkBytes/2)
	_, writeErr := spool.WriteAt(data, 7)
	if _, err := spool.ReadAt(read, 7); err != nil || writeErr != nil || !slices.Equal(read, data) {
		t.Errorf("it gives other bytes: %v, %v", writeErr, err)
	}
	if _, err := spool.WriteAt(data, maxMemorySpoolBytes-1); !errors.Is(err, errNoSpool) {
		t.Errorf("beyond its bound, a write gives %v", err)
	}
}
