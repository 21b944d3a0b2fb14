package fill

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/message"
)

// storedPath asks a peer whether its disk has taken a block:
//
//	GET /index/stored/CHAIN/NUMBER/HASH
const storedPath = "/index/stored"

// forArchive implements [archive.Validator].
type forArchive struct{ *Filler }

// Borrow adds nothing to the index, where a week of blocks would push out all else.
func (f forArchive) Borrow(id logindex.BlockID, askPeers bool) (_ *logindex.Packed, askAgain bool, _ pace.Cost, _ error) {
	id = f.index.Resolve(id)
	if p := f.index.Whole(id); p != nil {
		return p, askPeers, pace.FromPeer(p.Logs), nil
	}
	var peers []string
	if askPeers {
		peers = f.peersToAsk()
	}
	got, err := f.fetchOrMend(f.ctx, f.chain(id.Chain), "archive", id, peers)
	// Peers keep the newest blocks, so if they lack this one they lack its parent.
	return got.Packed, askPeers && got.from != "chain", got.cost, err
}

func (f forArchive) BeforeArchiving(ctx context.Context, id logindex.SegmentID) {
	f.witness(id.Chain).BeforeArchiving(ctx, id.Chain, id.First, id.Top())
}

func (f forArchive) Archiving(ctx context.Context, id logindex.SegmentID) error {
	return f.witness(id.Chain).Archiving(ctx, id.Chain, id.First, id.Top())
}

func (f forArchive) CorrectEverywhere(p *logindex.Packed) { f.correctEverywhere(p) }

func (f forArchive) HasPeers() bool { return len(f.peers()) > 0 }

// IsDead allows for the moment after a start in which every chain is unserved.
func (f forArchive) IsDead(chain message.ChainID) bool {
	return f.index.IsUnserved(chain) && f.chain(chain).markedBelow.Load() > 0
}

func (f forArchive) IsOnADisk(ctx context.Context, id logindex.BlockID) bool {
	return slices.ContainsFunc(f.index.ListVoters(), func(v logindex.Voter) bool {
		if v.Self || !slices.Contains(f.peers(), v.Peer) {
			return v.Self && f.index.Disk.Has(id)
		}
		ctx, cancel := context.WithTimeout(ctx, transferPatience)
		defer cancel()
		body, err := f.get(ctx, v.Peer, fmt.Sprintf("%s/%s/%d/%s", storedPath, id.Chain, id.Number, id.Hash))
		return err == nil && body.Close() == nil
	})
}

func (f *Filler) serveStored(w http.ResponseWriter, r *http.Request) {
	id, err := parseBlockPath(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else if !f.index.Disk.Has(id) && f.index.Save(r.Context(), id) != nil {
		w.WriteHeader(http.StatusNotFound)
	}
}
