package obey

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/message"
)

const (
	// noticesAtStart is how many past notices a new process reads: all that Belay keeps.
	noticesAtStart = 4096
	// keptFalls is how many of the chain's newest falls are kept, though the node is not on their blocks.
	keptFalls = 8
)

// order says which block a node must leave, and where it must build instead.
type order struct {
	FirstReplaced api.Block `json:"firstReplaced"`
	RebuildOn     api.Block `json:"rebuildOn"`
	// Agreed, unless zero, is the replacement that other nodes of the chain have already. No other will do.
	Agreed common.Hash `json:"agreed,omitzero"`
}

// isLike passes over the replacement.
func (o order) isLike(other order) bool {
	return o.FirstReplaced == other.FirstReplaced && o.RebuildOn == other.RebuildOn
}

// orders finds out what one node must do.
//
// The gate says what the chain owes, and that ends once enough nodes have obeyed. A node whose agent was slower is
// still on the invalid block then. So the chain's last notices are kept too. They are only hints: the node leaves a
// block that one names only if Belay still calls that block invalid.
type orders struct {
	chain message.ChainID
	belay *client.Client
	node  *engine.Node
	// falls come from the notices up to read, oldest first.
	falls []order
	read  uint64
	// gate is the one that the last order came from.
	gate api.Gate
}

// current returns nil if the node is on no block that it must leave. A node that has merely fallen back to the
// parent of a block that is under way, as in a restart, still needs that block's replacement.
func (o *orders) current(ctx context.Context, record api.RebuildRecord) (*order, error) {
	gate, err := o.askGate(ctx)
	if err != nil {
		return nil, err
	}
	o.gate = gate
	if owed := gate.Rebuild; owed != nil {
		applies, err := o.node.OnBranch(ctx, owed.FirstReplaced)
		underWay := record.Holding() && owed.FirstReplaced.Number <= record.FirstReplaced.Number
		if err == nil && !applies && underWay {
			var head api.Block
			head, err = o.node.Head(ctx)
			applies = head == owed.RebuildOn
		}
		if err != nil {
			return nil, err
		} else if applies {
			return &order{FirstReplaced: owed.FirstReplaced, RebuildOn: owed.RebuildOn}, nil
		}
	}
	if err := o.readUpTo(ctx, uint64(gate.Notice)); err != nil {
		return nil, fmt.Errorf("reading Belay's notices: %w", err)
	}
	if err := o.forgetOldFalls(ctx); err != nil {
		return nil, err
	}
	for _, fall := range o.falls {
		if missed, err := o.missed(ctx, fall, record); missed != nil || err != nil {
			return missed, err
		}
	}
	return nil, nil
}

// askGate names the chain as a source, so that the gate gives the last notice that has touched it.
func (o *orders) askGate(ctx context.Context) (api.Gate, error) {
	gate, err := o.belay.Gate(ctx, o.chain, o.chain)
	if err != nil {
		err = fmt.Errorf("asking Belay: %w", err)
	}
	return gate, err
}

// unchanged fails unless Belay would give the last order again.
func (o *orders) unchanged(ctx context.Context) error {
	gate, err := o.askGate(ctx)
	same := gate.SourcesNotice == o.gate.SourcesNotice && reflect.DeepEqual(gate.Rebuild, o.gate.Rebuild)
	if err == nil && !same {
		err = errors.New("the order has changed meanwhile")
	}
	return err
}

// missed returns an order if another node has replaced an invalid block, and this one has not.
func (o *orders) missed(ctx context.Context, fall order, record api.RebuildRecord) (*order, error) {
	if applies, err := o.node.OnBranch(ctx, fall.FirstReplaced); !applies {
		return nil, err
	}
	old, err := o.belay.BlockByHash(ctx, o.chain, fall.FirstReplaced.Hash)
	if old.Standing != api.InvalidBlock {
		return nil, err
	}
	agreed, err := o.belay.BlockByNumber(ctx, o.chain, fall.RebuildOn.Number+1)
	switch {
	case agreed.Standing == api.Live && agreed.ParentHash == fall.RebuildOn.Hash:
		fall.Agreed = agreed.Block.Hash
		return &fall, nil
	case agreed.Standing != api.Live && fall.isOf(record) && hasReplacement(record):
		// After a restore the gate may give no order until the nodes agree, and they may need this one for that.
		return &fall, nil
	}
	return nil, err
}

func (o *orders) readUpTo(ctx context.Context, newest uint64) error {
	if o.read == 0 || o.read > newest {
		o.read = newest - min(newest, noticesAtStart)
	}
	for o.read < newest {
		notices, err := o.belay.Notices(ctx, o.read)
		if refusal, refused := errors.AsType[*api.Error](err); refused && refusal.Code == api.CodeCursorTooOld {
			status, err := o.belay.Status(ctx)
			if err != nil {
				return err
			}
			if err := o.readFormer(ctx, status.FormerNotices); err != nil {
				return err
			}
			o.read = max(o.read+2, uint64(status.OldestNotice)) - 1
			continue
		}
		if len(notices) == 0 {
			return err
		}
		for _, notice := range notices {
			o.keep(notice)
			o.read = uint64(notice.Number)
		}
	}
	return nil
}

// readFormer reads the notices from before their numbers leapt, as in a restore.
func (o *orders) readFormer(ctx context.Context, ranges []api.NoticeRange) error {
	for _, kept := range ranges {
		for after := kept.First - 1; after < kept.Last; {
			notices, err := o.belay.FormerNotices(ctx, uint64(after))
			if len(notices) == 0 {
				return err
			}
			for _, notice := range notices {
				o.keep(notice)
				after = notice.Number
			}
		}
	}
	return nil
}

func (o *orders) keep(notice api.Notice) {
	for _, fall := range notice.Chains {
		if fall.ChainID == o.chain && fall.FirstReplaced != nil && fall.RebuildOn != nil {
			hint := order{FirstReplaced: *fall.FirstReplaced, RebuildOn: *fall.RebuildOn}
			o.falls = append(slices.DeleteFunc(o.falls, func(kept order) bool { return kept == hint }), hint)
		}
	}
}

// forgetOldFalls keeps the newest falls, and any whose block the node is still on.
func (o *orders) forgetOldFalls(ctx context.Context) error {
	for k := len(o.falls) - keptFalls - 1; k >= 0; k-- {
		if applies, err := o.node.OnBranch(ctx, o.falls[k].FirstReplaced); err != nil {
			return err
		} else if !applies {
			o.falls = slices.Delete(o.falls, k, k+1)
		}
	}
	return nil
}
