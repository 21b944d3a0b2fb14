package logindex

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/message"
)

// ConfirmLost returns nil if the archive and each of some peers say that they lack a log's block, whose hash may be
// zero if it is final. Otherwise it says who may have it. A place that does not answer may be the only one that does.
func (f *Filler) ConfirmLost(ctx context.Context, at message.Position, hash common.Hash, peers []string) error {
	page := pageOf(at)
	if a := f.index.archive; a != nil && a.vouchedFor(page.segment()) && !a.denies(ctx, page) {
		return errors.New("the archive may have them")
	}
	id := f.index.resolve(blockID{page.height, hash})
	if f.mayHold(id) {
		return errors.New("this validator may have them")
	}
	for _, addr := range peers {
		if !f.denies(ctx, addr, id) {
			return fmt.Errorf("the validator at %s may have them", addr)
		}
	}
	return nil
}

// denies reports whether the store itself says that it lacks a page. Wrong bytes may be those of a proxy's page for outages.
// So they count only between two listings that name the object, which only the store can give.
func (a *archive) denies(ctx context.Context, page pageID) bool {
	_, _, err := a.readPage(ctx, page)
	if errors.Is(err, bucket.ErrAbsent) {
		return true
	} else if !unusable(err) || !a.lists(ctx, page.segment()) {
		return false
	}
	_, _, err = a.readPage(ctx, page)
	return unusable(err) && a.lists(ctx, page.segment())
}

func (a *archive) lists(ctx context.Context, id segmentID) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	listed, err := a.Bucket.Lists(ctx, a.format.objectName(id))
	return !count("list", err) && listed
}

func (f *Filler) denies(ctx context.Context, addr string, id blockID) bool {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	response, err := f.askFor(ctx, addr, id, forDenial)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	// A validator that has yet to open its index gives the same status, but with a body.
	body, err := io.ReadAll(io.LimitReader(response.Body, 1))
	return response.StatusCode == http.StatusNotFound && err == nil && len(body) == 0 && response.Header.Get(unsureHeader) == ""
}

// A request with the query forDenial gets unsureHeader with a "not found" that is no denial.
const forDenial, unsureHeader = "deny", "Belay-Unsure"

// mayHold reports whether a block is held, or some block at its height that may yet prove to be the final one.
// A validator that was down while a block became final has no mark for it at first.
func (f *Filler) mayHold(id blockID) bool {
	if !id.wantsFinal() {
		_, held := f.index.header(id)
		return held
	}
	if c := f.chain(id.chain); c != nil && id.number < c.markedBelow.Load() {
		return f.index.resolve(id) != id && f.mayHold(f.index.resolve(id)) // It may just have been marked.
	}
	s := f.index.disk.existing(id.segment())
	return s != nil && len(s.slot(id.number).blocks) > 0 || f.index.memory.holdsAny(id.height)
}
