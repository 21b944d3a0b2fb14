package rpc

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

const (
	// maxLookups is how many lookups a class may have under way. A silent node holds one for seconds.
	maxLookups = 4
	// lookupPrice is for a lookup's requests to the nodes, and lookupBytePrice for each byte of their replies.
	lookupPrice     = time.Millisecond
	lookupBytePrice = 10 * time.Nanosecond
)

// Lookup does a call's work that reads from the chains' nodes, and charges its client for the bytes that it read,
// since a short reply may have cost a whole block's receipts. It is apart from [Metered] because it mostly waits.
// Its place is freed only once it is paid for. It fails, with the work undone, if ctx ends first.
func Lookup(ctx context.Context, work func() (bytes int64)) error {
	x, inCall := ctx.Value(exchangeKey{}).(*exchange)
	if !inCall || x.account == nil {
		work()
		return nil
	}
	return x.inPlace(ctx, x.server.classes.lookups[x.account.Class()], func() time.Duration {
		return lookupPrice + time.Duration(work())*lookupBytePrice
	})
}

func (s *Server) transaction(ctx context.Context, params Params) (any, error) {
	var chain message.ChainID
	var hash common.Hash
	var skip hexutil.Uint64
	if err := params.Decode(2, &chain, &hash, &skip); err != nil {
		return nil, err
	}
	return s.backend.Transaction(ctx, chain, hash, uint64(skip))
}

func (s *Server) undone(ctx context.Context, params Params) (any, error) {
	var notice hexutil.Uint64
	var cursor *api.UndoneCursor
	if err := params.Decode(1, &notice, &cursor); err != nil {
		return nil, err
	}
	return s.backend.Undone(ctx, uint64(notice), cursor)
}
