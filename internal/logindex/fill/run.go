package fill

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hedge"
	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/internal/logindex/pace"
)

// A run is a block and some of its ancestors in one segment, the highest first. The backfill fetches runs, as a
// block at a time would take a round trip for each. Whatever a run fails to bring, it then fetches by itself.

const (
	// runQuery gives the lowest number that a peer is asked for. See exchange.go.
	runQuery = "down-to"
	// A peer's run ends once it has this many bytes, and a node's once it has this many logs or blocks.
	maxRunBytes, maxRunLogs, maxRunHeaders = 2 << 20, 1 << 14, 48
	// runReads is how many small blocks' receipts are read side by side.
	runReads = 4
)

// runCost is that of one block in a run from a peer or from the archive, its writing included.
func runCost(logs uint32) pace.Cost { return 50 + pace.Cost(logs)/16 }

// keeper takes a block of a run, with what it cost, and reports whether its parent is still wanted.
type keeper func(*logindex.Packed, pace.Cost) bool

// runFromPeers reports whether any peer gave the top block.
func (f *Filler) runFromPeers(top logindex.BlockID, lowest uint64, keep keeper) bool {
	peers := f.likeliestHolders(top.Segment())
	if len(peers) == 0 {
		return false
	}
	defer f.awaitPeers("run")() // That also bounds the runs in memory.
	transfer := f.link.Begin()
	pull := func(ctx context.Context, k int, wait func(time.Duration)) ([]*logindex.Packed, error) {
		return f.pullRun(ctx, transfer, peers[k], top, lowest, func() { wait(transferPatience) })
	}
	began := time.Now()
	run, err := hedge.Guarded(f.ctx, len(peers), replyPatience, guard(transfer), pull)
	if err != nil {
		return false
	}
	fetchSeconds.WithLabelValues("run", "peer").Observe(time.Since(began).Seconds())
	for _, p := range run {
		if !keep(p, runCost(p.Logs)) {
			break
		}
	}
	return true
}

// pullRun calls replying when the peer has begun to send. It returns as much of the run as is sound and linked.
func (f *Filler) pullRun(
	ctx context.Context, transfer *intake.Transfer, addr string, next logindex.BlockID, lowest uint64, replying func(),
) (run []*logindex.Packed, err error) {
	ctx, end := intake.Within(ctx, peerTimeout)
	defer end(&err)
	body, err := f.transferOf(ctx, transfer, addr, next, fmt.Sprint(runQuery, "=", lowest))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	replying()
	for from := bufio.NewReaderSize(body, 1<<16); len(run) < logindex.SegmentHeights; {
		p, err := f.index.Format.DecodeBlock(from)
		if err != nil || p.ID() != next {
			break
		}
		run, next = append(run, p), p.ParentID()
	}
	if len(run) == 0 {
		return nil, errOtherBlock
	}
	return run, nil
}

// serveRun sends a block, and as many of its ancestors as were asked for and are held.
func (f *Filler) serveRun(w http.ResponseWriter, r *http.Request, p *logindex.Packed) {
	lowest, err := strconv.ParseUint(r.URL.Query().Get(runQuery), 10, 64)
	if err != nil {
		lowest = p.Number
	}
	lowest = max(lowest, p.ID().Segment().First)
	var blocks []io.Reader
	top := p.ID()
	var totalBytes int64
	for p != nil {
		block, sizeBytes := f.index.Format.EncodeBlock(p)
		blocks, totalBytes = append(blocks, block), totalBytes+sizeBytes
		if p.Number <= lowest || totalBytes >= maxRunBytes {
			break
		}
		p = f.index.Whole(p.ParentID())
	}
	f.markHashedOnce(w.Header(), top.Chain, top.Number+1-uint64(len(blocks)), top.Number)
	writeBody(w, io.MultiReader(blocks...), totalBytes)
}

// runFromArchive reads a segment's object, and reports whether that had the top block.
func (f *Filler) runFromArchive(c *chainFiller, top logindex.BlockID, lowest uint64, keep keeper) (found bool) {
	x, id := f.index, top.Segment()
	if !f.inArchive(top.Height) {
		return false
	}
	if top.Number == id.First { // A walk that waits here for a node must not read the whole object at each try.
		if _, known := f.parentOfLowest(c, top); !known {
			return false
		}
	}
	// An object names no parents, but each block in it is the parent of the one before.
	var child *logindex.Packed
	ctx, stop := context.WithCancel(f.ctx)
	defer stop()
	began, digest := time.Now(), f.archive.Digest(id)
	keepChildOf := func(parent common.Hash) {
		if child != nil && ctx.Err() == nil && f.archive.Digest(id) == digest {
			child.Parent, found = parent, true
			c.witness.FromArchive(c.id, child.Number, child.Number)
			if !keep(child, runCost(child.Logs)) || child.Number <= lowest {
				stop()
			}
		}
	}
	_, err := f.archive.ReadObject(ctx, x, id, digest, func(p *logindex.Packed) {
		if keepChildOf(p.Hash); child != nil || p.ID() == top {
			child = p
		}
	})
	if ctx.Err() != nil {
		archive.CountRequest("read", nil)
		return found
	}
	if err == nil && child == nil { // Parent links have led to the top block, so the object is of another history.
		err = logindex.ErrDamaged
	}
	archive.CountRequest("read", err)
	switch {
	case f.archive.Digest(id) != digest: // It has been corrected meanwhile.
	case errors.Is(err, logindex.ErrDamaged): // The backfill reads it only once, perhaps before the bucket has been listed.
		c.shelf.Distrust(id.First)
	case archive.Unusable(err):
		c.shelf.ReportDamage(id.First)
	}
	if err != nil {
		return found
	}
	if parent, known := f.parentOfLowest(c, child.ID()); known {
		keepChildOf(parent)
	}
	fetchSeconds.WithLabelValues("run", "archive").Observe(time.Since(began).Seconds())
	return found
}

// parentOfLowest returns the parent of an object's lowest block. Only its header proves that: the object below may be
// of another history, if an earlier release took it from a drill's index.
func (f *Filler) parentOfLowest(c *chainFiller, id logindex.BlockID) (parent common.Hash, known bool) {
	if id.Number == 0 {
		return parent, true
	}
	ctx, cancel := context.WithTimeout(f.ctx, fetchTimeout)
	defer cancel()
	header, err := c.header(ctx, id)
	return header.Parent, err == nil
}

// runFromChain reads a run's headers together, and then the receipts of small blocks side by side.
// It stops at the first failure, and where the walk would end.
func (f *Filler) runFromChain(c *chainFiller, child *logindex.Packed, lowest uint64, keep keeper) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(f.ctx, fetchTimeout)
	wanted := min(maxRunHeaders, child.Number-lowest, maxRunLogs/uint64(max(1, child.Logs)))
	above := ethrpc.Header{Number: child.Number, Hash: child.Hash, Parent: child.Parent, Time: child.Time}
	headers, _ := c.source.Ancestors(ctx, above, int(wanted)) //nolint:gosec // It is small. Even a few will do.
	cancel()
	var logs uint32
	for some := range slices.Chunk(headers, runReads) {
		last := slices.IndexFunc(some, func(h ethrpc.Header) bool { return f.endsWalk(c, h.Number, h.Time) })
		if last >= 0 {
			some = some[:last+1]
		}
		run, err := f.readSideBySide(c, some)
		for _, got := range run {
			if got.Packed != nil {
				logs += got.Logs
				keep(got.Packed, got.cost)
			}
		}
		if err != nil || last >= 0 || logs >= maxRunLogs {
			break
		}
	}
	fetchSeconds.WithLabelValues("run", "chain").Observe(time.Since(began).Seconds())
}

func (f *Filler) readSideBySide(c *chainFiller, headers []ethrpc.Header) (_ []fetched, err error) {
	ctx, end := intake.Within(f.ctx, fetchTimeout)
	defer end(&err)
	run, failures := make([]fetched, len(headers)), make([]error, len(headers))
	var reading sync.WaitGroup
	for k, header := range headers {
		reading.Go(func() {
			id := logindex.BlockAt(c.id, header.Number, header.Hash)
			run[k], failures[k] = f.withLogs(ctx, c, "backfill", id, header)
		})
	}
	reading.Wait()
	return run, errors.Join(failures...)
}
