package logindex

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/message"
)

// ConfirmLost returns nil if the archive and each of some peers say that they lack a log's block, whose hash may be
// zero if it is final. Otherwise it says who may have it. A place that does not answer may be the only one that does.
//
// This validator's configuration may name another bucket, or none. So each peer asks its own bucket too,
// and if the agreed log or this validator's note says that the block has been archived, some validator must have the store's word.
func (f *Filler) ConfirmLost(ctx context.Context, at message.Position, hash common.Hash, peers []string) error {
	// The note is asked first, as it stops counting once its digest is agreed.
	page, noted := pageOf(at), f.index.Forgotten(at.ChainID, at.BlockNumber)
	a, archived := f.index.archive, f.index.vouchedFor(page.segment())
	if a != nil && f.mayBeArchived(page.height) && !a.denies(ctx, page) {
		if !archived {
			return errors.New("the archive may have them, in an object whose digest is not agreed. Its store may be down, " +
				"or a restore has lost the digest, which the chain's nodes or another validator's *.memory.archive folder would give")
		}
		return errors.New("the archive may have them")
	}
	unasked := (archived || noted) && a == nil
	id := f.index.resolve(blockID{page.height, hash})
	if f.mayHold(id) {
		return errors.New("this validator may have them")
	}
	for _, addr := range peers {
		denied, byStoreToo := f.denies(ctx, addr, id, page)
		if !denied {
			return fmt.Errorf("the validator at %s may have them", addr)
		}
		unasked = unasked && !byStoreToo
	}
	if unasked {
		return errors.New("the archive may have them, but no validator that answers has it in its configuration")
	}
	return nil
}

// mayBeArchived reports whether the bucket may have a block, with or without a digest. A restore
// forgets the digests that are newer than its backup, and for a time that their blocks were final.
func (f *Filler) mayBeArchived(at height) bool {
	return f.index.Forgotten(at.chain, at.number) || f.index.vouchedFor(at.segment()) ||
		f.archiving(at) != nil || f.index.digests != nil && f.index.digests.Restored()
}

// denies reports whether the store itself says that it lacks a page. Wrong bytes may be those of a proxy's page for outages.
// So they count only between two proofs that the store itself serves the object.
func (a *archive) denies(ctx context.Context, page pageID) bool {
	if a.digest(page.segment()) == (common.Hash{}) || a.Digests.Restored() {
		// An object that does not have the agreed digest may be sound. Its own may have been forgotten.
		if _, err := a.table(ctx, page.segment()); err != nil {
			return errors.Is(err, bucket.ErrAbsent)
		}
	}
	_, _, err := a.readPage(ctx, page)
	if errors.Is(err, bucket.ErrAbsent) {
		return true
	} else if !unusable(err) || !a.serves(ctx, page.segment()) {
		return false
	}
	_, _, err = a.readPage(ctx, page)
	return unusable(err) && a.serves(ctx, page.segment())
}

func (a *archive) serves(ctx context.Context, id segmentID) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	served, err := a.Bucket.Serves(ctx, a.format.objectName(id))
	return !count("list", err) && served
}

// denies reports whether a peer says that it lacks a block, and whether its store has told it the same of a page.
func (f *Filler) denies(ctx context.Context, addr string, id blockID, page pageID) (denied, byStoreToo bool) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	response, err := f.askFor(ctx, addr, id, forDenial, http.Header{pageHeader: {strconv.FormatUint(uint64(page.page), 10)}})
	if err != nil {
		return false, false
	}
	defer response.Body.Close()
	// A validator that has yet to open its index gives the same status, but with a body.
	body, err := io.ReadAll(io.LimitReader(response.Body, 1))
	denied = response.StatusCode == http.StatusNotFound && err == nil && len(body) == 0 && response.Header.Get(unsureHeader) == ""
	return denied, response.Header.Get(storeLacksHeader) != ""
}

// A request with the query forDenial gets unsureHeader with a "not found" that is no denial.
// If it has pageHeader, the peer asks its archive for that page, and sets storeLacksHeader if the store denies it.
const (
	forDenial                                  = "deny"
	unsureHeader, pageHeader, storeLacksHeader = "Belay-Unsure", "Belay-Page", "Belay-Store-Lacks"
)

// qualifyDenial sets the headers of a "not found" for a peer that would take the block for lost.
func (f *Filler) qualifyDenial(reply http.Header, r *http.Request, id blockID) {
	page, err := strconv.ParseUint(r.Header.Get(pageHeader), 10, 32)
	switch a := f.index.archive; {
	case f.mayHold(id):
		reply.Set(unsureHeader, "true")
	case err != nil || a == nil || !f.mayBeArchived(id.height):
	case a.denies(r.Context(), pageID{id.height, uint32(page)}):
		reply.Set(storeLacksHeader, "true")
	default:
		reply.Set(unsureHeader, "true")
	}
}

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
