package raftlog

import (
	"context"
	"errors"
	"os"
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

// Count notes how far the log's machine has counted, for [Config.Opening]. It is for one goroutine.
// Unless the disk is stuck, the note outlasts this process once it returns.
func (l *Log) Count(count Count) {
	before := l.counts.known.Load()
	after := protocol.MergeCounts(before, []Count{count})
	if slices.Equal(before, after) {
		return
	}
	stuck := !slices.Equal(before, l.counts.written.Load())
	l.step(func(time.Time) { l.engine.Counted(after) })
	if l.counts.known.Store(after); !stuck {
		ctx, cancel := context.WithTimeout(l.life, countPatience)
		defer cancel()
		_, _ = l.counts.written.Await(ctx, func(written []Count) bool { return slices.Equal(written, after) })
	}
}

func (l *Log) keepCounts() {
	recalled := l.cfg.recallCounts()
	l.engine.Counted(recalled)
	l.counts.known.Store(recalled)
	l.counts.written.Store(recalled)
	warned := false
	l.onEachChange(&l.counts.known, func(known []Count) {
		if err := l.cfg.writeCounts(known); err != nil && !warned {
			warned = true
			l.cfg.Logger.Warn("cannot note the latest notice beside the configuration; if every voter goes back to an old disk, its number may be used again", "error", err)
		}
		l.cfg.noteGiven(known)
		l.counts.written.Store(known)
	})
	l.onEachChange(&l.counts.written, func([]Count) { l.cfg.syncCounts() })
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

// givenFile has a copy that goes wherever the folder does. It shows a recovery how much of that log is known to have been agreed.
func (c Config) givenFile() string { return c.Dir + ".counts" }

// noteGiven may fail. A recovery then keeps less.
func (c Config) noteGiven(counts []Count) { _ = writeCounts(c.givenFile(), counts) }

// recallGiven falls back on the counts themselves, for a folder of an earlier version.
func (c Config) recallGiven() []Count {
	if given := readCounts(c.givenFile()); given != nil {
		return given
	}
	return c.recallCounts()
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

func (c Config) syncCounts() {
	if file, err := os.Open(c.countsFile()); err == nil {
		_, _ = file.Sync(), file.Close() // The write has warned of a disk that fails.
	}
}
