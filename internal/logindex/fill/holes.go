package fill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/meridian-network/belay/internal/logindex"
)

// Holders differ from segment to segment. So what the disks have together may have long holes, with more below them.

const (
	// belowQuery asks a peer for its [endsBelow]. See exchange.go.
	belowQuery = "below"
	// maxSegmentsSearched bounds the records that are read for one answer.
	maxSegmentsSearched = 16
)

// servedBelow returns a number from which every final block up to a height would be denied, if it were asked for by its number.
// Below a hole, a disk may have many blocks that it cannot tell to be final.
func (f *Filler) servedBelow(at logindex.Height) uint64 {
	for range maxSegmentsSearched {
		end, _ := f.index.HeldBelow(at) // The caller has seen that the files are listed.
		if end == 0 {
			return 0
		}
		first := logindex.SegmentOf(at.Chain, end-1).First
		for at.Number = end; at.Number > first; at.Number-- {
			id := logindex.FinalAt(at.Chain, at.Number-1)
			if f.mayYetLink(id) || !f.index.Resolve(id).WantsFinal() || f.index.Disk.IsUnread(id.Segment()) {
				return at.Number
			}
		}
	}
	return at.Number
}

func (f *Filler) serveEndsBelow(w http.ResponseWriter, at logindex.Height) {
	held, err := f.index.HeldBelow(at)
	if err != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(w, held, f.servedBelow(at)) // The asker notices a short body.
}

// anyHeldBelow is [logindex.Index.HeldBelow] for this disk and those of some peers together. It fails unless each has said.
func (f *Filler) anyHeldBelow(peers []string, at logindex.Height) (uint64, error) {
	own, failure := f.index.HeldBelow(at)
	theirs, err := f.peersEndsBelow(peers, at)
	return max(own, theirs.held), errors.Join(failure, err)
}

// endsBelow is [logindex.Index.HeldBelow] and [Filler.servedBelow].
type endsBelow struct{ held, served uint64 }

// peersEndsBelow returns the highest of some peers' ends. It fails unless each has said.
func (f *Filler) peersEndsBelow(peers []string, at logindex.Height) (all endsBelow, failure error) {
	ctx, cancel := context.WithTimeout(f.ctx, peerTimeout)
	defer cancel()
	for _, addr := range peers {
		body, err := f.askFor(ctx, addr, logindex.BlockID{Height: at}, belowQuery)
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
