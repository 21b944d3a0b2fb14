package logindex

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// A fingerprint that differs makes a check invalid, so no flipped bit may spoil one unnoticed. A second hashing
// guards how it is made (fill/sums.go), and each page's sum how it is kept.

// dropIfSpoiled takes a block out of memory if one page of it does not fit its sum.
func (x *Index) dropIfSpoiled(p *Packed, page uint32) (dropped bool) {
	stored := p.Pages[int(page)*PageBytes:]
	if x.Format.isSound(&p.Block, page, stored[:min(len(stored), PageBytes)]) {
		return false
	}
	x.Memory.mu.Lock()
	defer x.Memory.mu.Unlock()
	x.Memory.remove(p)
	x.Memory.unsaved.drop(func(held *Packed) bool { return held == p })
	return true
}

// SumOf returns the sum of a block whose logs have some hashes.
func (x *Index) SumOf(b Block, logHashes []common.Hash) uint64 {
	return x.Format.BlockSum(x.Format.Pack(b, logHashes))
}

// HeldSum returns the sum of the index's copy of a block. It is zero if that is not held whole, or has
// the unsalted fingerprints of an earlier version. It waits for the disk.
func (x *Index) HeldSum(chain message.ChainID, b api.Block) uint64 {
	if p := x.Whole(BlockAt(chain, b.Number, b.Hash)); p != nil && p.Salted {
		return x.Format.BlockSum(p)
	}
	return 0
}

// CopyMatches reports whether the index's copy of a block has a sum and so many logs, and matches some claims.
// It judges all by one copy, though that may be replaced at any time. It waits for the disk.
func (x *Index) CopyMatches(id BlockID, sum uint64, logs uint32, claims []message.Claim) bool {
	p := x.Whole(id)
	if p == nil || x.Format.BlockSum(p) != sum || p.Logs != logs {
		return false
	}
	return !slices.ContainsFunc(claims, func(c message.Claim) bool {
		return !p.covers(c.Position) || x.Format.compare(&p.Record, p.entry(c.LogIndex), c) != Matches
	})
}
