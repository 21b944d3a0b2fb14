// Package logpipe stands between a program and the reader of its log. If that reader stalls, lines are lost, and the
// program goes on.
package logpipe

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	// A line is awaited for lineWait, so that a crash loses none while the reader keeps up.
	// Once one has taken longer, none is awaited for backOff.
	lineWait, backOff = 5 * time.Millisecond, 10 * time.Second
	maxQueuedLines    = 4096
)

// Writer passes on each line that it is given in one call. It is safe for concurrent use.
type Writer struct {
	queue   chan line
	dropped atomic.Int64
	// lateAt, unless nil, is when a line last took longer than lineWait.
	lateAt atomic.Pointer[time.Time]
}

type line struct {
	text    []byte
	written chan struct{}
}

// New returns a writer that lasts as long as the process. Once the reader has caught up, lost is told how many lines
// found no room. It may log.
func New(to io.Writer, lost func(lines int64)) *Writer {
	w := &Writer{queue: make(chan line, maxQueuedLines)}
	go func() {
		for next := range w.queue {
			_, _ = to.Write(next.text) // There is nowhere to report a failure.
			close(next.written)
			if len(w.queue) == 0 && w.dropped.Load() > 0 {
				go lost(w.dropped.Swap(0))
			}
		}
	}()
	return w
}

// Write never fails.
func (w *Writer) Write(text []byte) (int, error) {
	written, queued := w.add(bytes.Clone(text))
	lateAt := w.lateAt.Load()
	backedOff := lateAt != nil && time.Since(*lateAt) < backOff
	if queued && !backedOff && !closesWithin(written, lineWait) {
		w.lateAt.Store(new(time.Now()))
	}
	return len(text), nil
}

// Flush gives the reader some time to take the lines that wait.
func (w *Writer) Flush(limit time.Duration) {
	written, _ := w.add(nil)
	closesWithin(written, limit)
}

func (w *Writer) add(text []byte) (written chan struct{}, queued bool) {
	written = make(chan struct{})
	select {
	case w.queue <- line{text, written}:
		return written, true
	default:
		w.dropped.Add(1)
		return written, false
	}
}

func closesWithin(done <-chan struct{}, limit time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(limit):
		return false
	}
}
