package logindex

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// Holders differ from segment to segment. So what the disks have together may have long holes, with more below them.

const (
	// belowQuery asks a peer for its [endsBelow]. See exchange.go.
	belowQuery = "below"
	// maxSegmentsSearched bounds the records that are read for one answer.
	maxSegmentsSearched = 16
)

var errUnlisted = errors.New("the log index has yet to list its files")

// heldBelow returns the end of the highest segment that the disk has below a height, but no more than that height. It is zero if there is none.
func (x *Index) heldBelow(at height) (end uint64, _ error) {
	if !x.disk.catalog.complete.Load() {
		return 0, errUnlisted
	}
	firsts := x.disk.catalog.firsts(at.chain)
	if lower, _ := slices.BinarySearch(firsts, at.number); lower > 0 {
		return min(at.number, firsts[lower-1]+segmentHeights), nil
	}
	return 0, nil
}

// servedBelow returns a number from which every final block up to a height would be denied, if it were asked for by its number.
// Below a hole, a disk may have many blocks that it cannot tell to be final.
func (f *Filler) servedBelow(at height) uint64 {
	for range maxSegmentsSearched {
		end, _ := f.index.heldBelow(at) // The caller has seen that the files are listed.
		if end == 0 {
			return 0
		}
		first := height{at.chain, end - 1}.segment().first
		for at.number = end; at.number > first; at.number-- {
			id := blockID{height: height{at.chain, at.number - 1}}
			if f.mayYetLink(id) || !f.index.resolve(id).wantsFinal() {
				return at.number
			}
		}
	}
	return at.number
}

func (f *Filler) serveEndsBelow(w http.ResponseWriter, at height) {
	held, err := f.index.heldBelow(at)
	if err != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(w, held, f.servedBelow(at)) // The asker notices a short body.
}

// anyHeldBelow is [Index.heldBelow] for this disk and those of some peers together. It fails unless each has said.
func (f *Filler) anyHeldBelow(peers []string, at height) (uint64, error) {
	own, failure := f.index.heldBelow(at)
	theirs, err := f.peersEndsBelow(peers, at)
	return max(own, theirs.held), errors.Join(failure, err)
}

// endsBelow is [Index.heldBelow] and [Filler.servedBelow].
type endsBelow struct{ held, served uint64 }

// peersEndsBelow returns the highest of some peers' ends. It fails unless each has said.
func (f *Filler) peersEndsBelow(peers []string, at height) (all endsBelow, failure error) {
	ctx, cancel := context.WithTimeout(f.ctx, peerTimeout)
	defer cancel()
	for _, addr := range peers {
		body, err := f.askFor(ctx, addr, blockID{height: at}, belowQuery)
		if err != nil {
			return endsBelow{}, err
		}
		theirs, err := decodeEnds(body)
		failure = errors.Join(failure, err, body.Close())
		all = endsBelow{max(all.held, theirs.held), max(all.served, theirs.served)}
	}
	return all, failure
}

// decodeEnds takes a peer that gives one number, as 659892ff does, to serve all that it holds.
func decodeEnds(body io.Reader) (ends endsBelow, err error) {
	numbers := json.NewDecoder(io.LimitReader(body, 1<<10))
	err = numbers.Decode(&ends.held)
	if ends.served = ends.held; err == nil && numbers.More() {
		err = numbers.Decode(&ends.served)
	}
	return ends, err
}
