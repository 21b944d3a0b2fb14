package logindex

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/message"
)

// A segment's holders may be dead, or new. So a validator that is short of room asks the voters what they have sealed,
// and a spare copy makes room out of its turn only if one that ranks higher for the segment has it. Two voters rank
// alike in every list, so they never drop a segment on each other's word.
const (
	sealedPath = "/index/sealed"
	// Each live voter is asked within sealedPause, and again once its list is sealedLife old.
	sealedPause, sealedLife = time.Second, 4 * pruneInterval
	maxSealedListBytes      = 32 << 20
)

// sealedList has the first numbers of a disk's sealed segments, by chain and in order.
type sealedList map[message.ChainID][]uint64

// sealedByVoter has the last list of each live voter, by its name.
type sealedByVoter map[string]sealedReply

type sealedReply struct {
	list  sealedList
	asked time.Time
}

// lackedByAll reports whether the voters have been asked, and none of these has said that it has a segment.
func (x *Index) lackedByAll(voters []Voter, id segmentID) bool {
	replies := x.sealedElsewhere.Load()
	return replies != nil && !slices.ContainsFunc(voters, func(v Voter) bool {
		_, has := slices.BinarySearch((*replies)[v.Name].list[id.chain], id.first)
		return has
	})
}

// awaitsLists reports whether there are other voters, and none has yet said what it has.
func (x *Index) awaitsLists() bool {
	return x.sealedElsewhere.Load() == nil && slices.ContainsFunc(x.listVoters(), Voter.isPeer)
}

func (f *Filler) keepAskingWhatIsSealed() {
	var last sealedByVoter
	for sleep.For(f.ctx, sleep.Aligned(sealedPause)) {
		f.beginAgainIfDue()
		voters := f.index.listVoters()
		if !f.index.nearlyFull() {
			last = nil // It would be out of date when it is next needed.
			f.index.sealedElsewhere.Store(nil)
			continue
		}
		if replies := f.askWhatIsSealed(voters, last); len(replies) > 0 {
			last = replies
			f.index.sealedElsewhere.Store(&replies)
		}
	}
}

// askWhatIsSealed renews the lists that are old. A live voter that does not answer keeps its last.
func (f *Filler) askWhatIsSealed(voters []Voter, last sealedByVoter) sealedByVoter {
	replies := sealedByVoter{}
	for _, v := range voters {
		if !slices.Contains(f.peers(), v.Peer) {
			continue
		}
		reply, now := last[v.Name], time.Now()
		if reply.list == nil || now.Sub(reply.asked) >= sealedLife {
			if list, err := f.pullSealed(v.Peer); err == nil {
				reply = sealedReply{list, now}
			}
		}
		if reply.list != nil {
			replies[v.Name] = reply
		}
	}
	return replies
}

func (f *Filler) pullSealed(addr string) (list sealedList, _ error) {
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
	if !f.index.disk.catalog.complete.Load() {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(f.index.disk.catalog.listSealed()) // The asker notices a short body.
}
