package raftlog

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// An old disk looks like a normal restart. So each validator notes, beside its memory file, how far the log's machine has counted.
// That file may be lost or old too, and then shows nothing. It changes often and must hold up no answer, so it is written in place.

// countPatience bounds the wait for the system to take that write. Nothing waits for its sync.
const countPatience = 100 * time.Millisecond

// Count is how far the log's machine has counted from some number.
type Count = protocol.Count

// counts are in turn known, and written.
type counts struct{ known, written latest.Value[[]Count] }

// Count notes how far the log's machine has counted, for [Config.Opening] and for a recovery. It is for one goroutine.
// Unless the disk is stuck, the notes outlast this process once it returns.
func (l *Log) Count(count Count) {
	ctx, cancel := context.WithTimeout(l.life, countPatience)
	defer cancel()
	l.counts.add(ctx, count, func(all []Count) { l.step(func(time.Time) { l.engine.Counted(all) }) })
	l.given.add(ctx, count, func([]Count) {})
}

// add calls changing if the count is news, and waits for it to be written.
func (c *counts) add(ctx context.Context, count Count, changing func(all []Count)) {
	before := c.known.Load()
	after := protocol.MergeCounts(before, []Count{count})
	if slices.Equal(before, after) {
		return
	}
	stuck := !slices.Equal(before, c.written.Load())
	changing(after)
	if c.known.Store(after); !stuck {
		_, _ = c.written.Await(ctx, func(written []Count) bool { return slices.Equal(written, after) })
	}
}

func (l *Log) keepCounts() {
	recalled, warned := l.cfg.recallCounts(), false
	l.engine.Counted(recalled)
	l.keep(&l.counts, recalled, l.cfg.syncCounts, func(known []Count) {
		if err := l.cfg.writeCounts(known); err != nil && !warned {
			warned = true
			l.cfg.Logger.Warn("cannot note the latest notice beside the configuration; if every voter goes back to an old disk, its number may be used again", "error", err)
		}
	})
	l.keep(&l.given, l.cfg.recallGiven(), l.cfg.syncGiven, l.cfg.noteGiven)
}

func (l *Log) keep(c *counts, recalled []Count, sync func(), write func([]Count)) {
	c.known.Store(recalled)
	c.written.Store(recalled)
	l.onEachChange(&c.known, func(known []Count) {
		write(known)
		c.written.Store(known)
	})
	l.onEachChange(&c.written, func([]Count) { sync() })
}

func (l *Log) onEachChange(value *latest.Value[[]Count], do func([]Count)) {
	counts, replaced := value.Watch()
	l.workers.Go(func() {
		for l.await(context.Background(), replaced) == nil {
			counts, replaced = value.Watch()
			do(counts)
		}
	})
}

func (c Config) countsFile() string { return c.MemoryFile + ".counts" }

// givenFile has only what was counted from the folder's own log, and goes wherever that does. It shows a recovery how much of that log is known to have been agreed.
func (c Config) givenFile() string { return c.Dir + ".counts" }

// noteGiven may fail. A recovery then keeps less.
func (c Config) noteGiven(counts []Count) { _ = writeCounts(c.givenFile(), counts) }

func (c Config) recallGiven() []Count { return readCounts(c.givenFile()) }

func (c Config) syncGiven() {
	syncFile(c.givenFile())
	syncFile(filepath.Dir(c.givenFile()))
}

func (c Config) recallCounts() []Count { return readCounts(c.countsFile()) }

func (c Config) writeCounts(counts []Count) error { return writeCounts(c.countsFile(), counts) }

func readCounts(path string) (counts []Count) {
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &counts) != nil {
		return nil
	}
	return protocol.MergeCounts(counts)
}

func writeCounts(path string, counts []Count) error {
	text, err := json.Marshal(counts)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Truncate(int64(len(text))), file.Close())
}

func (c Config) syncCounts() { syncFile(c.countsFile()) }

func syncFile(path string) {
	if file, err := os.Open(path); err == nil {
		_, _ = file.Sync(), file.Close() // The write has warned of a disk that fails.
	}
}
