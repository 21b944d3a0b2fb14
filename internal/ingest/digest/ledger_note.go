package digest

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// ledgerPace is how often the ledger's note is written, if blocks have only been taken out of it.
const ledgerPace = time.Second

// ledgerNote is the part of the ledger that outlasts a restart.
type ledgerNote struct {
	Open map[message.ChainID]safety.Spans
}

// writtenLedger is the last note that was written. Its lock is held while the next one is.
type writtenLedger struct {
	sync.Mutex
	ledgerNote
}

// reopen says that some final blocks have been hashed only once. It returns once the note says so too: if the index
// had them first, a crash would leave them corroborated.
func (d *Digester) reopen(c safety.Chain, first, last uint64) {
	d.ledger.reopen(c, first, last)
	d.written.Lock()
	defer d.written.Unlock()
	if !slices.Equal(d.written.Open[c.ID()].Within(first, last), safety.Spans{{From: first, To: last}}) {
		d.writeLedger()
	}
}

// writeLedger leaves it to the next try if no copy can be written. The caller holds the lock.
func (d *Digester) writeLedger() {
	note := ledgerNote{d.ledger.allOpen()}
	if maps.EqualFunc(note.Open, d.written.Open, slices.Equal) {
		return
	}
	for _, file := range d.Notes {
		if file.Replace(note) == nil {
			d.written.ledgerNote = note
		}
	}
}

// recallLedger lists each block that any copy of the note lists. If there are copies and none can be read, it lists all.
func recallLedger(files []notes.File) *ledger {
	l, read, damaged := newLedger(), false, false
	for _, file := range files {
		var note ledgerNote
		if err := file.Read(&note); err != nil {
			damaged = damaged || !errors.Is(err, fs.ErrNotExist)
			continue
		}
		read = true
		for chain, spans := range note.Open {
			for _, span := range spans {
				l.open[chain] = l.open[chain].With(span)
			}
		}
	}
	l.forgotten = damaged && !read
	return l
}

// keepNotingLedger writes the note as soon as the ledger has begun, since a missing one makes all final blocks count.
func (d *Digester) keepNotingLedger(ctx context.Context) {
	for running := true; running; {
		state := d.Replica.Load().State
		for i := range state.Network().Chains {
			d.ledger.openSpans(state.Chain(i))
		}
		d.written.Lock()
		d.writeLedger()
		d.written.Unlock()
		running = ctx.Err() == nil
		sleep.For(ctx, ledgerPace)
	}
}
