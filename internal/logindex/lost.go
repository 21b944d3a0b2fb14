package logindex

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// ConfirmLost returns nil if the archive and each of some peers say that they lack a log's block, whose hash may be
// zero if it is final. Otherwise it says who may have it. A place that does not answer may be the only one that does.
func (f *Filler) ConfirmLost(ctx context.Context, at message.Position, hash common.Hash, peers []string) error {
	page := pageOf(at)
	if a := f.index.archive; a != nil && a.vouchedFor(page.segment()) {
		if _, _, err := a.readPage(ctx, page); !unusable(err) {
			return errors.New("the archive may have them")
		}
	}
	for _, addr := range peers {
		if !f.denies(ctx, addr, f.index.resolve(blockID{page.height, hash})) {
			return fmt.Errorf("the validator at %s may have them", addr)
		}
	}
	return nil
}

func (f *Filler) denies(ctx context.Context, addr string, id blockID) bool {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	response, err := f.askFor(ctx, addr, id)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	// A validator that has yet to open its index gives the same status, but with a body.
	body, err := io.ReadAll(io.LimitReader(response.Body, 1))
	return response.StatusCode == http.StatusNotFound && err == nil && len(body) == 0
}
