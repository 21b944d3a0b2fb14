package holdback

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

var (
	errNoSyncStatus = errors.New("the rollup node's reply is not a sync status")
	errNoReference  = errors.New("the rollup node has shown no block that the batcher may have yet")
)

// rollupMethods and adminMethods are what op-batcher asks of op-node.
type (
	rollupMethods struct{ proxy *Proxy }
	adminMethods  struct{ proxy *Proxy }
)

func (m adminMethods) SequencerActive(ctx context.Context) (json.RawMessage, error) {
	return m.proxy.rollup.Pass(ctx, "admin_sequencerActive")
}

func (m rollupMethods) RollupConfig(ctx context.Context) (json.RawMessage, error) {
	return m.proxy.rollup.Pass(ctx, "optimism_rollupConfig")
}

func (m rollupMethods) Version(ctx context.Context) (json.RawMessage, error) {
	return m.proxy.rollup.Pass(ctx, "optimism_version")
}

// SyncStatus changes only the unsafe heads. op-batcher loads up to unsafe_l2, and by the safe ones it decides what to
// post again.
func (m rollupMethods) SyncStatus(ctx context.Context) (syncStatus, error) {
	p := m.proxy
	status, err := p.readSyncStatus(ctx)
	if err != nil {
		return nil, err
	}
	allowed, err := p.allowed(ctx)
	if err != nil {
		return nil, err
	}
	var newest reference
	err = p.inTurn(ctx, func(ctx context.Context) (err error) {
		newest, err = p.references.newest(allowed.height, p.onBranch(ctx))
		return err
	})
	if err != nil {
		return nil, err
	}
	// No node has an unsafe head below a safe one.
	if posted := status.posted(); !posted.isZero() && posted.Number >= newest.Number {
		newest = posted
	}
	if newest.isZero() {
		return nil, errNoReference
	}
	status["unsafe_l2"] = newest.whole
	if status.reference("cross_unsafe_l2").Number > newest.Number {
		status["cross_unsafe_l2"] = newest.whole
	}
	return status, nil
}

// readSyncStatus asks the rollup node, and keeps its reference to the unsafe head.
func (p *Proxy) readSyncStatus(ctx context.Context) (status syncStatus, err error) {
	reply, err := p.rollup.Pass(ctx, "optimism_syncStatus")
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(reply, &status) != nil || status == nil {
		return nil, errNoSyncStatus
	}
	return status, p.inTurn(ctx, func(context.Context) error {
		p.references.add(status.reference("unsafe_l2"), p.last.Load().height)
		return nil
	})
}

type syncStatus map[string]json.RawMessage

// reference returns the zero reference for a field that is missing or malformed.
func (s syncStatus) reference(field string) reference {
	var id blockID
	if json.Unmarshal(s[field], &id) != nil {
		return reference{}
	}
	return reference{id, s[field]}
}

// posted returns the higher of the two safe heads.
func (s syncStatus) posted() reference {
	safe, local := s.reference("safe_l2"), s.reference("local_safe_l2")
	if !local.isZero() && local.Number >= safe.Number {
		return local
	}
	return safe
}

// reference is op-node's description of a block. It has more than a header does, such as the block's origin on
// settlement. So the proxy makes none up, and gives the batcher one that op-node gave earlier.
type reference struct {
	blockID
	whole json.RawMessage
}

// isZero is true of what op-node gives while it resets.
func (r reference) isZero() bool { return r.Hash == common.Hash{} }

// references are the rollup node's recent unsafe heads, lowest first.
type references []reference

// add takes in a head, in place of any that are no lower. allowed is the highest block that the batcher may have.
func (rs *references) add(head reference, allowed uint64) {
	if head.isZero() {
		return
	}
	kept := slices.DeleteFunc(*rs, func(r reference) bool { return r.Number >= head.Number })
	for len(kept) > keptOldHeads && kept[keptOldHeads].Number <= allowed {
		kept = kept[1:]
	}
	*rs = append(kept[:min(len(kept), maxHeads)], head)
}

// newest returns the highest reference up to a height that is on the node's branch, or the zero one.
func (rs *references) newest(height uint64, ask onBranch) (reference, error) {
	for k, r := range slices.Backward(*rs) {
		if r.Number > height {
			continue
		}
		if stands, err := ask(r.blockID); stands || err != nil {
			return r, err
		}
		*rs = slices.Delete(*rs, k, k+1)
	}
	return reference{}, nil
}
