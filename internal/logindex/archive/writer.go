package archive

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/message"
)

// Validator is what a [Writer] needs of the rest of its validator.
type Validator interface {
	// Borrow gets a block without adding it to the index. It reports whether the peers may have its parent too.
	Borrow(id logindex.BlockID, askPeers bool) (p *logindex.Packed, askAgain bool, spent pace.Cost, err error)
	// BeforeArchiving may hold a segment back.
	BeforeArchiving(ctx context.Context, id logindex.SegmentID)
	// Archiving is told of a segment that has been assembled, and may refuse it.
	Archiving(ctx context.Context, id logindex.SegmentID) error
	// CorrectEverywhere replaces a block's wrong reading here and on every peer.
	CorrectEverywhere(*logindex.Packed)
	// IsOnADisk reports whether a running voter's disk has taken a block. A reader's lets no block be finalized.
	IsOnADisk(ctx context.Context, id logindex.BlockID) bool
	HasPeers() bool
	// IsDead reports whether a chain has had no nodes for long enough to be walked to its end.
	IsDead(message.ChainID) bool
}

// WriterOptions are all required.
type WriterOptions struct {
	Archive   *Archive
	Index     *logindex.Index
	Validator Validator
	// A dead chain's objects are read again every ScrubInterval, at ScrubPace.
	ScrubInterval time.Duration
	ScrubPace     *pace.Pace
}

// Writer keeps the archive full: it writes final segments (archiver.go), reads them back (readback.go), and writes the
// blocks that no disk takes (single.go), and a dead chain's last ones (tail.go).
type Writer struct {
	*Archive
	index         *logindex.Index
	validator     Validator
	scrubInterval time.Duration
	scrubPace     *pace.Pace

	// These are shared by all chains.
	writers   chan struct{} // a token for each segment being written; no chain takes them all
	writePace *pace.Pace
	// inMemory has a token while a segment is assembled in memory.
	inMemory chan struct{}
}

// NewWriter returns a writer, which needs [Writer.Run], and [Writer.RunChain] for each chain.
func NewWriter(o WriterOptions) *Writer {
	cores := o.Archive.BackfillCores
	return &Writer{
		Archive: o.Archive, index: o.Index, validator: o.Validator, scrubInterval: o.ScrubInterval, scrubPace: o.ScrubPace,
		writers:   make(chan struct{}, 1+int(math.Ceil(writersPerCore*cores))),
		writePace: pace.New(cores), inMemory: make(chan struct{}, 1),
	}
}

// Run archives single blocks until ctx ends, and then for a moment those that wait. The index must run for longer.
func (w *Writer) Run(ctx context.Context) {
	writing, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	var tasks sync.WaitGroup
	beginNew := func() {
		for _, id := range w.singles.takeNew() {
			tasks.Go(func() { w.seeToSingle(ctx, writing, id) })
		}
	}
	for sleep.Unless(ctx, maxRoundPause, w.singles.added) {
		beginNew()
	}
	defer time.AfterFunc(singleGrace, cancel).Stop()
	_ = w.index.InWriter(writing, w.index.Flush) // What the disk refuses may yet go to the archive.
	beginNew()
	tasks.Wait()
}

// RunChain keeps one chain's segments in the bucket until ctx ends.
func (w *Writer) RunChain(ctx context.Context, chain message.ChainID) {
	c := chainWriter{Writer: w, ctx: ctx, chain: chain, shelf: w.ShelfOf(chain)}
	var tasks sync.WaitGroup
	tasks.Go(c.keepArchive)
	tasks.Go(c.keepReadingBack)
	tasks.Go(c.keepTail)
	tasks.Wait()
}

// chainWriter is what the tasks for one chain share.
type chainWriter struct {
	*Writer
	ctx   context.Context
	chain message.ChainID
	shelf *Shelf
}
