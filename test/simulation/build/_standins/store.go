package store

import (
	"log/slog"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// disk takes the place of the folder's files.
type disk interface {
	ReadDisk() (protocol.State, *protocol.Log)
	WriteDisk(*protocol.Write) error
}

func Open(string, Owner, *slog.Logger) (*Folder, error) {
	state, _ := sched.Host[disk]().ReadDisk()
	return &Folder{State: state}, nil
}

func (f *Folder) Load() (*protocol.Log, error) {
	_, log := sched.Host[disk]().ReadDisk()
	return log, nil
}

func (f *Folder) Write(w *protocol.Write) error      { return sched.Host[disk]().WriteDisk(w) }
func (f *Folder) Prepare(*protocol.Checkpoint) error { return nil }
func (f *Folder) Claim() error                       { return nil }
func (f *Folder) Close() error                       { return nil }
func (f *Folder) HasLog() bool                       { log, _ := f.Load(); return log != nil }
func (f *Folder) LogBytes() int64                    { return 0 }
