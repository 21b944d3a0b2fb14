package logindex

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
)

// Holders differ from segment to segment. So what the disks have together may have long holes, with more below them.

// belowQuery asks a peer for its [Index.heldBelow]. See exchange.go.
const belowQuery = "below"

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

func (f *Filler) serveHeldBelow(w http.ResponseWriter, at height) {
	end, err := f.index.heldBelow(at)
	if err != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(end) // The asker notices a short body.
}

// anyHeldBelow is [Index.heldBelow] for this disk and those of some peers together. It fails unless each has said.
func (f *Filler) anyHeldBelow(peers []string, at height) (uint64, error) {
	own, failure := f.index.heldBelow(at)
	theirs, err := f.peersHeldBelow(peers, at)
	return max(own, theirs), errors.Join(failure, err)
}

// peersHeldBelow is anyHeldBelow without this disk.
func (f *Filler) peersHeldBelow(peers []string, at height) (end uint64, failure error) {
	ctx, cancel := context.WithTimeout(f.ctx, peerTimeout)
	defer cancel()
	for _, addr := range peers {
		body, err := f.askFor(ctx, addr, blockID{height: at}, belowQuery)
		if err != nil {
			return 0, err
		}
		var theirs uint64
		failure = errors.Join(failure, json.NewDecoder(io.LimitReader(body, 1<<10)).Decode(&theirs), body.Close())
		end = max(end, theirs)
	}
	return end, failure
}
