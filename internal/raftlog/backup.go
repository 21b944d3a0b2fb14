package raftlog

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/raftlog/store"
)

const (
	backupFormat = 1
	// earliestEpoch is in 2005. It lets a cluster's first restore outrank its old logs however slow the clock is.
	earliestEpoch = 1 << 50
)

// Contents is what a log holds: a checkpoint, which may be empty, and the records after it.
type Contents struct {
	Checkpoint []byte
	Records    [][]byte
}

// Amend turns what a saved log holds into what the cluster is to go on from. If it fails, nothing changes.
type Amend func(Contents) (Contents, error)

// backup is the log from its checkpoint on. It is stored as JSON in gzip, whose checksum
// shows a damaged or cut-off file. The versions that kept the log in etcd wrote the same.
type backup struct {
	Format     int
	Cluster    string
	Index      uint64 // of the last entry
	Checkpoint []byte
	Records    [][]byte
	Revoked    []string `json:",omitempty"`
	Removed    []string `json:",omitempty"`
	// A restore removes those of the Voters that its configuration does not list.
	Voters []config.Voter `json:",omitempty"`
}

func backupOf(cluster string, log *protocol.Log) backup {
	m := log.Roster().Membership
	b := backup{Format: backupFormat, Cluster: cluster, Index: log.Last().Index, Checkpoint: log.Checkpoint.Data, Revoked: m.Revoked, Removed: m.Removed, Voters: m.Voters}
	for _, e := range log.Entries {
		if record := protocol.RecordIn(e); record != nil {
			b.Records = append(b.Records, record)
		}
	}
	return b
}

// Backup writes all that the log holds, and returns the index of the last entry in it.
func (l *Log) Backup(ctx context.Context, w io.Writer) (uint64, error) {
	var log *protocol.Log
	for log == nil { // it is nil while this validator rejoins
		if _, err := l.currentView(ctx); err != nil {
			return 0, err
		}
		l.step(func(time.Time) { log = l.engine.Committed() })
	}
	b, zipped := backupOf(l.cfg.Cluster, log), gzip.NewWriter(w)
	return b.Index, errors.Join(json.MarshalWrite(zipped, b), zipped.Close())
}

func readBackup(r io.Reader, cluster string) (b backup, err error) {
	zipped, err := gzip.NewReader(r)
	if err == nil {
		err = json.UnmarshalRead(zipped, &b)
	}
	switch {
	case err != nil:
		return b, fmt.Errorf("not a whole backup: %w", err)
	case b.Format != backupFormat:
		return b, fmt.Errorf("the backup has format %d, and this version reads %d", b.Format, backupFormat)
	case b.Cluster != cluster:
		return b, fmt.Errorf("the backup is of cluster %q, not %q", b.Cluster, cluster)
	}
	return b, nil
}

// Restore makes a backup the cluster's log, as amended, with the configured
// voters as its voters. Run it while the cluster is stopped, for one voter, on a folder with no
// log; the others need nothing done, and take the log from it once all are started.
func Restore(ctx context.Context, cfg Config, r io.Reader, amend Amend) error {
	cfg = cfg.withDefaults()
	b, err := readBackup(r, cfg.Cluster)
	if err != nil {
		return err
	}
	folder, err := cfg.openFolder()
	if err != nil {
		return err
	}
	defer folder.Close()
	if folder.HasLog() {
		return fmt.Errorf("%s holds a log; move the folder away to restore a backup in its place", cfg.Dir)
	}
	if _, err := survey(ctx, cfg, nil); err != nil {
		return err
	}
	return b.install(folder, cfg, amend)
}

// install gives the folder a log that holds the amended backup, and outranks every earlier log.
func (b backup) install(folder *store.Folder, cfg Config, amend Amend) error {
	membership := protocol.Membership{Revoked: b.Revoked, Removed: b.Removed}
	for _, v := range cfg.Voters {
		if err := membership.MayVote(v.Name); err != nil {
			return fmt.Errorf("correct `voters` in the configuration: %w", err)
		}
	}
	contents, err := amend(Contents{Checkpoint: b.Checkpoint, Records: b.Records})
	if err != nil {
		return err
	}
	// This is beyond every index of the log that b came from, even those that it reached
	// later and that no disk remembers: no log gains an entry every microsecond.
	epoch := max(uint64(time.Now().UnixMicro()), b.Index+1<<32, earliestEpoch)
	membership.Version, membership.Voters = epoch, b.Voters
	membership = membership.WithVoters(cfg.Voters)
	if !membership.HasVoter(cfg.Name) {
		return fmt.Errorf("%s is not among the configured voters", cfg.Name)
	}
	// Likewise, these terms rise faster than bootstraps can raise them.
	log := protocol.NewLog(protocol.Position{Term: protocol.RestoredTerm(epoch), Index: epoch}, membership, contents.Checkpoint, contents.Records)
	if err := folder.Claim(); err != nil {
		return err
	}
	// The log goes first: without it, the mark would let an older one come up unhalted.
	if err := folder.Write(&protocol.Write{Replace: log.Checkpoint, Entries: log.Entries}); err != nil {
		return err
	}
	state := folder.State
	state.Restored, state.Membership = true, membership
	return folder.Write(&protocol.Write{State: &state})
}
