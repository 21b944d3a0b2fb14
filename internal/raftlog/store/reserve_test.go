package store

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

func TestTheStateCanBeWrittenAgainAndAgainOnAFullDisk(t *testing.T) {
	f, err := Open(t.TempDir(), Owner{}, slog.New(slog.DiscardHandler))
	if err == nil {
		defer f.Close()
		err = f.Write(&protocol.Write{State: new(protocol.State)})
	}
	onAFullDisk := func() error {
		if f.has(reserveFile) {
			return syscall.ENOSPC
		}
		return f.writeState(protocol.State{Promise: 1})
	}
	for writes := range 3 {
		if err != nil || !f.has(reserveFile) {
			t.Fatalf("after %d writes, no room is held for the next: %v", writes, err)
		}
		err = f.withReserve(onAFullDisk)
	}
}
