package raftlog

import (
	"bytes"
	"fmt"
	"path/filepath"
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
	defer l.displacing.Store(by)
	_, err := l.cfg.keepIn(l.cfg.Notes().Displaced(), copyOf(l.cfg.Cluster, log))
	return err
}

// keepIn saves a log as a backup in a folder.
func (c Config) keepIn(folder notes.Folder, whole *Copy) (notes.File, error) {
	name := fmt.Sprintf(displacedName, whole.History.Name, whole.Index, whole.TermInHistory())
	file, backup := folder.File(name), new(bytes.Buffer)
	if err := c.writeBackup(backup, whole); err != nil {
		return file, err
	}
	if err := folder.Make(); err != nil {
		return file, err
	}
	return file, file.ReplaceBytes(backup.Bytes())
}

// A backup holds no term, so its name does, after its history and its index.
const displacedSuffix, displacedName = ".backup", "%x-%d-%d.backup"

// Displaced lists the backups of logs that this voter has replaced though no review had seen them.
// The caller removes those that hold nothing more than the cluster does. The channel is closed once there may be another.
func (l *Log) Displaced() (backups []notes.File, changed <-chan struct{}) {
	_, changed = l.displacing.Watch()
	isDraft := func(f notes.File) bool { return !strings.HasSuffix(string(f), displacedSuffix) }
	return slices.DeleteFunc(l.cfg.Notes().Displaced().Files(""), isDraft), changed
}

// ReadDisplaced returns the log in one of those.
func (l *Log) ReadDisplaced(backup notes.File) (*Copy, error) {
	data, err := backup.Bytes()
	if err != nil {
		return nil, err
	}
	whole, err := readBackup(bytes.NewReader(data), l.cfg.Cluster)
	_, _ = fmt.Sscanf(filepath.Base(string(backup)), displacedName, new(uint64), new(uint64), &whole.Term) // 12f1ce31 gave none.
	return &whole, err
}
