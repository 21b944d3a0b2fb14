package query

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/lookup"
	"github.com/meridian-network/belay/internal/safety"
)

// placeOf finds which number has a hash. The core forgets final blocks, so the chain may have to say. A batch can put any
// hash at any number, even a final block's. So its word counts only if no header and no final block says otherwise.
func (e *Explainer) placeOf(ctx context.Context, c safety.Chain, anchor api.Block, nodes *ethrpc.Chain, hash common.Hash) (b api.Block, found bool, err error) {
	if b, found = c.FindRead(hash); found {
		return b, true, nil
	}
	b, found = c.Find(hash)
	header, err := lookup.Header(ctx, nodes, hash)
	switch {
	case err == nil:
		return header.Block(), true, nil
	case found:
		return e.finalInPlaceOf(ctx, c, anchor, nodes, b)
	}
	return api.Block{Hash: hash}, false, confirmUnknown(ctx, nodes, hash, c.At(c.Height(api.Finalized)).Block, err)
}

// confirmUnknown follows a lookup of a hash that has failed with err. It says retry unless there is no such block.
func confirmUnknown(ctx context.Context, nodes *ethrpc.Chain, hash common.Hash, finalized api.Block, err error) error {
	if !nodes.AgreeOnAbsence(err) {
		return unsaid(err)
	}
	return confirmLackOn(ctx, nodes, hash, finalized)
}

// confirmLackOn says retry unless enough nodes have some block, and lack a hash. One that is behind, or pruned, lacks final blocks too.
func confirmLackOn(ctx context.Context, nodes *ethrpc.Chain, hash common.Hash, on api.Block) error {
	var lacked bool
	err := lookUpFurther(ctx, nodes, func(ctx context.Context) (err error) {
		lacked, err = nodes.LacksOn(ctx, hash, on)
		return err
	})
	if lacked {
		return nil
	}
	return unsaid(err)
}

func unsaid(err error) error {
	if errors.Is(err, ethrpc.ErrRationed) {
		return &api.Error{Code: api.CodeRetry, Message: "too many unknown hashes are being asked about; try again, or ask by number"}
	}
	return &api.Error{Code: api.CodeRetry, Message: "too few nodes have said whether they have that block; try again, or ask by number"}
}

// finalInPlaceOf returns the final block with the hash of one that is only a batch's word, or else that one.
// It says retry unless the index or the nodes have every final block. A pruned node keeps its genesis, so that shows nothing.
func (e *Explainer) finalInPlaceOf(ctx context.Context, c safety.Chain, anchor api.Block, nodes *ethrpc.Chain, posted api.Block) (_ api.Block, found bool, err error) {
	if posted.Hash == anchor.Hash {
		return anchor, true, nil
	}
	turn, finalized := admit.TurnOf(ctx), c.At(c.Height(api.Finalized)).Block
	lowestLacked, reached := finalized.Number, finalized.Number
	for number, hash := range e.Sources().Logs.Index.Finals(c.ID(), finalized.Number) {
		switch {
		case number == 0:
		case hash == (common.Hash{}):
			lowestLacked = number
		case hash == posted.Hash:
			return api.Block{Number: number, Hash: hash}, true, nil
		}
		if turn.Yield(); ctx.Err() != nil {
			return posted, false, ctx.Err()
		}
		reached = number
	}
	if reached > 1 {
		lowestLacked = 1
	}
	if lowestLacked < finalized.Number {
		err = confirmLackFrom(ctx, nodes, posted.Hash, lowestLacked, finalized)
	}
	return posted, err == nil, err
}

// confirmLackFrom is [confirmLackOn], for both ends of the final blocks from some number up.
func confirmLackFrom(ctx context.Context, nodes *ethrpc.Chain, hash common.Hash, number uint64, finalized api.Block) error {
	var oldest api.Block
	if err := lookUpFurther(ctx, nodes, func(ctx context.Context) (err error) {
		oldest, err = nodes.AncestorOf(ctx, finalized, number)
		return err
	}); err != nil {
		return unsaid(err)
	}
	if err := confirmLackOn(ctx, nodes, hash, oldest); err != nil {
		return err
	}
	return confirmLackOn(ctx, nodes, hash, finalized)
}
