package fill

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// A segment's holders may be dead, new or damaged. So a validator that is short of room asks the voters what they have
// sealed, and before it evicts a segment it has them read their copies through. It goes only by voters that rank higher for
// the segment. Lists of voters differ while those change, so a disk also vouches for no segment that it is evicting.
//
//	GET /index/sealed               which segments have you sealed?
//	GET /index/proof/CHAIN/FIRST    sync this one, and read it through; do you have each of its final blocks whole?
const (
	sealedPath, proofPath = "/index/sealed", "/index/proof"
	// A voter is asked again once its list is sealedLife old.
	sealedLife         = 4 * logindex.PruneInterval
	maxSealedListBytes = 32 << 20
	proofTimeout       = 30 * time.Second
)

// sealedByVoter has the last list of each live voter, by its name.
type sealedByVoter map[string]sealedReply

type sealedReply struct {
	list  logindex.SealedList
	asked time.Time
}

// listedAbove returns the live voters that rank higher than this one for a segment, and have listed it.
func (f *Filler) listedAbove(id logindex.SegmentID) []logindex.Voter {
	replies := f.sealedElsewhere.Load()
	if replies == nil {
		return nil
	}
	return slices.DeleteFunc(f.index.Format.RankedHigher(id, f.index.ListVoters()), func(v logindex.Voter) bool {
		_, has := slices.BinarySearch((*replies)[v.Name].list[id.Chain], id.First)
		return !has
	})
}

// askWhatIsSealed renews the lists that are old, while room is short.
func (f *Filler) askWhatIsSealed() {
	last := f.sealedElsewhere.Load()
	if !f.index.NearlyFull() {
		f.sealedElsewhere.Store(nil) // It would be out of date when it is next needed.
		return
	}
	replies := sealedByVoter{}
	for _, v := range f.index.ListVoters() {
		if !slices.Contains(f.peers(), v.Peer) {
			continue
		}
		if last != nil && time.Since((*last)[v.Name].asked) < sealedLife {
			replies[v.Name] = (*last)[v.Name]
		} else if list, err := f.pullSealed(v.Peer); err == nil {
			replies[v.Name] = sealedReply{list, time.Now()}
		}
	}
	f.sealedElsewhere.Store(&replies)
}

func (f *Filler) pullSealed(addr string) (list logindex.SealedList, _ error) {
	ctx, cancel := context.WithTimeout(f.ctx, peerTimeout)
	defer cancel()
	body, err := f.get(ctx, addr, sealedPath)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	err = json.NewDecoder(io.LimitReader(body, maxSealedListBytes)).Decode(&list)
	return list, err
}

func (f *Filler) serveSealed(w http.ResponseWriter, _ *http.Request) {
	if !f.index.Disk.Catalog.IsComplete() {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(f.index.Disk.Catalog.ListSealed()) // The asker notices a short body.
}

// proveOnVoters returns nil once so many of [Filler.listedAbove] have read a segment through.
func (f *Filler) proveOnVoters(id logindex.SegmentID, copies int) error {
	failure := logindex.ErrNotHeld
	for _, v := range f.listedAbove(id) {
		if err := f.askForProof(v.Peer, id); err != nil {
			failure = err
		} else if copies--; copies == 0 {
			return nil
		}
	}
	return failure
}

func (f *Filler) askForProof(addr string, id logindex.SegmentID) error {
	ctx, cancel := context.WithTimeout(f.ctx, proofTimeout)
	defer cancel()
	body, err := f.get(ctx, addr, fmt.Sprintf("%s/%s/%d", proofPath, id.Chain, id.First))
	if err != nil {
		return err
	}
	return body.Close()
}

func (f *Filler) serveProof(w http.ResponseWriter, r *http.Request) {
	chain, chainErr := message.ParseChainID(r.PathValue("chain"))
	first, firstErr := strconv.ParseUint(r.PathValue("first"), 10, 64)
	id := logindex.SegmentOf(chain, first)
	switch {
	case chainErr != nil || firstErr != nil || first%logindex.SegmentHeights != 0:
		w.WriteHeader(http.StatusBadRequest)
	case f.index.IsEvicting(id) || f.makeLasting(r.Context(), id) != nil || !f.hasWhole(id):
		w.WriteHeader(http.StatusNotFound)
	}
}

// makeLasting has a segment outlast a loss of power. An open one's records come from memory, and its file may have lost some.
func (f *Filler) makeLasting(ctx context.Context, id logindex.SegmentID) error {
	if _, err := f.index.RewriteRecords(ctx, id); err != nil {
		return err
	}
	return f.index.Disk.SyncSegment(id)
}

// hasWhole reads a segment's final blocks from the disk itself. It has those that are damaged fetched again.
func (f *Filler) hasWhole(id logindex.SegmentID) bool {
	f.index.Disk.Distrust(id)
	whole := true
	for number := id.First; number <= id.Top(); number++ {
		hash, known := f.index.Disk.Final(logindex.Height{Chain: id.Chain, Number: number})
		if !known {
			return false
		}
		if block := (logindex.BlockAt(id.Chain, number, hash)); f.index.Verified(block, f.payer(f.copyPace)) == nil {
			f.wantBlock(block, Public)
			whole = false
		}
	}
	return whole
}
