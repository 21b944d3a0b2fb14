package raftlog

import (
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/go-json-experiment/json"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/meridian-network/belay/internal/config"
)

const backupFormat = 1

// backup is the log from its checkpoint on. It is stored as JSON in gzip, whose
// checksum shows a damaged or cut-off file.
type backup struct {
	Format     int
	Cluster    string
	Index      uint64 // of the last entry
	Checkpoint []byte
	Records    [][]byte
}

// Backup writes all that the log holds, and returns the index of the last entry in it.
func (l *Log) Backup(ctx context.Context, w io.Writer) (uint64, error) {
	b, err := l.collect(ctx)
	if err != nil {
		return 0, err
	}
	zipped := gzip.NewWriter(w)
	return b.Index, errors.Join(json.MarshalWrite(zipped, b), zipped.Close())
}

// collector is a machine that keeps what it is given, until it reaches an index.
type collector struct {
	backup
	goal uint64
	done func()
}

func (c *collector) Restore(index uint64, checkpoint []byte, _ []config.Voter) error {
	c.Index, c.Checkpoint, c.Records = index, checkpoint, nil
	c.Apply(nil)
	return nil
}

func (c *collector) Apply(entries []Entry) {
	for _, e := range entries {
		if c.Index = e.Index; e.Voters == nil {
			c.Records = append(c.Records, e.Data)
		}
	}
	if c.Index >= c.goal {
		c.done()
	}
}

func (l *Log) collect(ctx context.Context) (backup, error) {
	goal, err := l.Latest(ctx)
	if err != nil {
		return backup{}, err
	}
	complete := errors.New("complete")
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c := collector{backup{Format: backupFormat, Cluster: l.cfg.Cluster}, goal, func() { cancel(complete) }}
	if err := l.Follow(ctx, &c); !errors.Is(err, complete) {
		return backup{}, err
	}
	return c.backup, nil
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

// Restore makes a backup the cluster's log, with record appended and the configured
// voters as its seats. Run it while the cluster is stopped, for one voter, on an unused
// folder; the others need nothing done, and take the log from it once all are started.
// With an operator's etcd, that must hold no log of this cluster.
func Restore(ctx context.Context, cfg Config, r io.Reader, record []byte) error {
	cfg = cfg.withDefaults()
	b, err := readBackup(r, cfg.Cluster)
	if err != nil {
		return err
	}
	b.Records = append(b.Records, record)
	f, err := lockFolder(cfg)
	if err != nil {
		return err
	}
	defer f.close()
	logs, err := f.logs()
	if err != nil {
		return err
	}
	if len(logs) > 0 {
		return fmt.Errorf("%s holds a log; move the folder away to restore a backup in its place", cfg.Dir)
	}
	if _, err := surveyOffline(ctx, cfg, seats{}); err != nil {
		return err
	}
	return f.install(ctx, cfg, b)
}

// nextEpoch is beyond every index of the log that b came from, even those that it reached
// later and that no disk remembers: no log gains an entry every microsecond.
func (b backup) nextEpoch() uint64 {
	return max(uint64(time.Now().UnixMicro()), b.Index+1<<32)
}

// logAt is a Log for offline work, with nothing running in the background.
func logAt(cfg Config, r *route) *Log {
	l := newLog(cfg)
	l.route.Store(r)
	return l
}

// fill writes a backup into an etcd that holds no log. The manifest goes last.
func (l *Log) fill(ctx context.Context, b backup, epoch uint64, voters []config.Voter) error {
	empty := []clientv3.Cmp{unchanged(l.keys.checkpoint, 0)}
	resp, err := ask(ctx, l, txn(empty, clientv3.OpDelete(l.keys.entry), put(l.keys.epoch, encode(epoch))))
	if err != nil {
		return err
	}
	if !resp.Succeeded {
		return fmt.Errorf("etcd holds a log under %s; delete those keys to restore a backup in their place", l.keys.root)
	}
	m := manifest{Index: epoch, Revision: resp.Header.Revision, Voters: voters, Bytes: len(b.Checkpoint), SHA256: sha256.Sum256(b.Checkpoint)}
	if err := l.putChunks(ctx, m, b.Checkpoint); err != nil {
		return err
	}
	for n, record := range b.Records {
		inTurn := clientv3.Compare(clientv3.Version(l.keys.entry), "=", n) // so that a retry adds no copy
		if _, err := ask(ctx, l, txn([]clientv3.Cmp{inTurn}, l.keys.putEntry(kindRecord, record))); err != nil {
			return err
		}
	}
	_, err = ask(ctx, l, txn(nil, put(l.keys.checkpoint, encode(m)), put(l.keys.seats, encode(seats{epoch, voters}))))
	return err
}

// install gives the folder a new etcd log that holds the backup, and outranks every earlier one.
func (f *folder) install(ctx context.Context, cfg Config, b backup) error {
	self, ok := seats{Voters: cfg.Voters}.find(cfg.Name)
	if !ok {
		return fmt.Errorf("%s is not among the configured voters", cfg.Name)
	}
	draft, err := f.scratch()
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	id, epoch := newID(), b.nextEpoch()
	log, err := createFirstLog(draft, cfg.etcdMember(id, self.Name, self.Raft))
	if err != nil {
		return err
	}
	// A refounding leaps a millisecond's worth of these terms, and takes far longer.
	m, err := startAlone(ctx, cfg, log, epoch*1000, anyLoopbackPort)
	if err != nil {
		return err
	}
	err = logAt(cfg, m.route).fill(ctx, b, epoch, cfg.Voters)
	m.stop()
	if err != nil {
		return err
	}
	// The log goes first: without it, the mark would let an older one come up unhalted.
	if err := f.rename(draft, f.logPath(id)); err != nil {
		return err
	}
	return f.update(func(s *folderState) { s.Restored, s.Seats = true, seats{epoch, cfg.Voters} })
}

// scratch returns a free path in the folder that is never taken for a log.
func (f *folder) scratch() (string, error) {
	path := filepath.Join(f.path, "scratch")
	return path, os.RemoveAll(path)
}
