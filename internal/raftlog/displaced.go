package raftlog

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/meridian-network/belay/internal/notes"
)

// keepDisplaced saves the log on disk as a backup, before that of another generation takes its place.
func (l *Log) keepDisplaced(by uint64) error {
	if by == 0 {
		return nil
	}
	log, _ := l.folder.Load() // One that cannot be read is replaced, as a damaged one is.
	if log == nil || log.Roster().Generation == by {
		return nil
	}
	whole, backup, folder := copyOf(l.cfg.Cluster, log), new(bytes.Buffer), l.cfg.notes().Displaced()
	if err := l.writeBackup(backup, whole); err != nil {
		return err
	}
	if err := folder.Make(); err != nil {
		return err
	}
	defer l.displacing.Store(by)
	return folder.File(fmt.Sprintf("%x-%d", whole.History.Name, whole.Index) + displacedSuffix).ReplaceBytes(backup.Bytes())
}

const displacedSuffix = ".backup"

// Displaced lists the backups of logs that this voter has replaced though no review had seen them.
// The caller removes those that hold nothing more than the cluster does. The channel is closed once there may be another.
func (l *Log) Displaced() (backups []notes.File, changed <-chan struct{}) {
	_, changed = l.displacing.Watch()
	isDraft := func(f notes.File) bool { return !strings.HasSuffix(string(f), displacedSuffix) }
	return slices.DeleteFunc(l.cfg.notes().Displaced().Files(""), isDraft), changed
}

// ReadDisplaced returns the log in one of those.
func (l *Log) ReadDisplaced(backup notes.File) (*Copy, error) {
	data, err := backup.Bytes()
	if err != nil {
		return nil, err
	}
	whole, err := readBackup(bytes.NewReader(data), l.cfg.Cluster)
	return &whole, err
}
