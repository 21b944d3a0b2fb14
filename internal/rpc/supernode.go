package rpc

import (
	"context"
	"crypto/rand"
	"math"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// supernodeStatus is op-supernode's shape, in which op-interop-mon reads heads.
type supernodeStatus struct {
	// Chains is keyed by the chain ID in decimal, and each chain's heads by op-node's names for them.
	Chains    map[string]map[string]blockRef `json:"chains"`
	ChainIDs  []string                       `json:"chain_ids"`
	CurrentL1 blockID                        `json:"current_l1"`
	// The timestamps are the lowest over all chains.
	LocalSafeTimestamp uint64 `json:"local_safe_timestamp"`
	SafeTimestamp      uint64 `json:"safe_timestamp"`
	FinalizedTimestamp uint64 `json:"finalized_timestamp"`
}

func (s *Server) handleSupernode() {
	s.Handle("supernode_syncStatus", WithoutParams(s.supernodeStatus))
	s.handleShort("heartbeat_check", WithoutParams(s.heartbeatCheck))
	s.Handle("interop_getBlockHashByNumber", s.blockHash)
}

// supernodeStatus says what [Server.syncStatus] does, and fails when that does.
func (s *Server) supernodeStatus(ctx context.Context) (*supernodeStatus, error) {
	status, err := s.backend.Status(ctx)
	if err != nil {
		return nil, err
	}
	synced, err := s.syncStatusOf(ctx, status)
	if err != nil {
		return nil, err
	}
	result := &supernodeStatus{
		Chains: map[string]map[string]blockRef{}, CurrentL1: synced.MinSyncedL1.blockID,
		LocalSafeTimestamp: math.MaxUint64,
		SafeTimestamp:      synced.SafeTimestamp, FinalizedTimestamp: synced.FinalizedTimestamp,
	}
	for _, c := range status.Chains {
		id := c.ChainID.String()
		if _, listed := synced.Chains[id]; listed {
			if result.Chains[id], err = s.rollupHeads(ctx, c, synced.MinSyncedL1); err != nil {
				return nil, err
			}
			result.ChainIDs = append(result.ChainIDs, id)
			result.LocalSafeTimestamp = min(result.LocalSafeTimestamp, result.Chains[id]["local_safe_l2"].Timestamp)
		} else if !c.Retired {
			result.LocalSafeTimestamp = min(result.LocalSafeTimestamp, result.SafeTimestamp)
		}
	}
	return result, nil
}

func (s *Server) rollupHeads(ctx context.Context, c api.ChainStatus, l1 blockRef) (_ map[string]blockRef, err error) {
	refs := map[string]blockRef{"current_l1": l1, "head_l1": l1}
	for name, head := range map[string]*api.Block{
		"unsafe_l2": c.Heads.LocalUnsafe, "cross_unsafe_l2": c.Heads.CrossUnsafe,
		"local_safe_l2": c.Posted, "safe_l2": c.Heads.CrossSafe, "finalized_l2": c.Heads.Finalized,
	} {
		// Only a node knows the finalized head's parent, and a dead chain must not fail the whole status.
		unfinalized := head != nil && c.Heads.Finalized != nil && head.Number > c.Heads.Finalized.Number
		if refs[name], err = s.ref(ctx, c.ChainID, head, unfinalized); err != nil {
			return nil, err
		}
	}
	return refs, nil
}

// heartbeatCheck gives a few random bytes, as op-supernode does. It fails if the validator has no quorum.
func (s *Server) heartbeatCheck(ctx context.Context) (hexutil.Bytes, error) {
	if _, err := s.halts(ctx); err != nil {
		return nil, err
	}
	beat := make(hexutil.Bytes, 4)
	rand.Read(beat)
	return beat, nil
}

// blockHash gives the hash of a chain's live block with a number, or of the latest.
func (s *Server) blockHash(ctx context.Context, params Params) (any, error) {
	var chain message.ChainID
	var name string
	if err := params.Decode(2, &chain, &name); err != nil {
		return nil, err
	}
	if name == "latest" {
		head, err := s.headAt(api.LocalUnsafe)(ctx, chain)
		return head.Hash, err
	}
	number, err := hexutil.DecodeUint64(name)
	if err != nil {
		return nil, malformed(`parameter 1 must be a block's number in 0x-hex, or "latest"`)
	}
	report, err := s.backend.Block(ctx, chain, &number, nil)
	if err == nil && (report.Standing != api.Live || report.Level == 0) {
		return nil, &api.Error{Code: api.CodeRetry, Message: "no live block with that number can be vouched for now"}
	}
	return report.Block.Hash, err
}
