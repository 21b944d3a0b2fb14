package cluster

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/peer"
)

// Quorum confirms by asking a majority of the voters, with no leader.
//
// Each voter keeps a [floor]: the highest index that any validator has told it of.
// A request tells a voter the asker's index, and the reply gives the voter's floor.
// A snapshot is shown only if
//
//  1. a majority, asked after the question arrived, have floors no higher than its index, and
//  2. a majority have floors at least as high.
//
// By 2, whatever was shown has raised a majority's floors. By 1, and since two
// majorities meet, nothing older is shown afterwards. Usually one round trip
// proves both. If a voter has heard of a later index, the asker catches up and asks again.
//
// So checks go on through an election, and no leader carries the readers' load.
//
// Voters change one at a time, with a confirmation between, so that the majorities
// of consecutive lists meet. An asker with an old list therefore learns of the next.
type Quorum struct {
	name      string
	replica   *Replica
	transport *peer.Transport
	floor     floor

	links atomic.Pointer[[]*link] // to the other voters
	mu    sync.Mutex              // held to count
	tally *latest.Value[tally]
}

// tally is what the voters' latest replies prove together.
type tally struct {
	// A majority were asked no earlier than began, and had floors no higher than floor.
	began time.Time
	floor uint64
	// secured is the newest snapshot that a majority's floors have reached.
	secured *Snapshot
	// votersSince identifies the list of voters that was counted.
	votersSince uint64
}

// NewQuorum returns the confirmer of the named validator. It answers others on mux.
// Its own word counts only while voting reports true.
func NewQuorum(name string, r *Replica, voting func() bool, transport *peer.Transport, mux *http.ServeMux) *Quorum {
	q := &Quorum{name: name, replica: r, transport: transport, floor: floor{voting: voting}, tally: latest.New(tally{})}
	q.links.Store(new([]*link))
	mux.HandleFunc("GET "+floorPath, q.floor.serve)
	return q
}

// Run implements [Confirmer].
func (q *Quorum) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { q.floor.recover(ctx, q.replica); q.Demand() })
	for ctx.Err() == nil {
		snapshot := q.replica.Load()
		q.relink(ctx, snapshot, &running)
		q.Demand()
		idle, cancel := context.WithTimeout(ctx, idlePace)
		_, _ = q.replica.Await(idle, func(s *Snapshot) bool { return s.VotersSince != snapshot.VotersSince })
		cancel()
	}
}

// relink keeps a link to each of a snapshot's voters.
func (q *Quorum) relink(ctx context.Context, snapshot *Snapshot, running *sync.WaitGroup) {
	old := *q.links.Load()
	var links []*link
	for _, voter := range snapshot.Voters {
		if k := slices.IndexFunc(old, func(l *link) bool { return l.voter == voter }); k >= 0 {
			links = append(links, old[k])
		} else if voter.Name != q.name {
			linkCtx, stop := context.WithCancel(ctx)
			l := &link{quorum: q, voter: voter, stop: stop, demand: latest.NewPrompt()}
			running.Go(func() { q.transport.Keep(linkCtx, voter.Peer, floorPath, l.talk) })
			links = append(links, l)
		}
	}
	for _, l := range old {
		if !slices.Contains(links, l) {
			l.stop()
		}
	}
	q.links.Store(&links)
}

// Demand implements [Confirmer].
func (q *Quorum) Demand() {
	links := *q.links.Load()
	for _, l := range links {
		l.demand.Send()
	}
	if len(links) == 0 {
		q.count()
	}
}

// Await implements [Confirmer].
func (q *Quorum) Await(ctx context.Context, arrived time.Time) (*Snapshot, error) {
	for {
		first, err := q.tally.Await(ctx, func(t tally) bool { return !t.began.Before(arrived) })
		if err != nil || first.reaches(first.floor) {
			return first.secured, err
		}
		if _, err := q.replica.Reach(ctx, first.floor); err != nil {
			return nil, err
		}
		// The floor stays that of the first reply. Chasing each newer one could go on for ever.
		if q.count(); !q.tally.Load().reaches(first.floor) {
			q.Demand()
		}
		second, err := q.tally.Await(ctx, func(t tally) bool { return t.reaches(first.floor) })
		if err != nil || second.votersSince == first.votersSince {
			return second.secured, err
		}
	}
}

func (t tally) reaches(index uint64) bool { return t.secured != nil && t.secured.Index >= index }

// Last implements [Confirmer].
func (q *Quorum) Last() time.Time { return q.tally.Load().began }

// count publishes what the latest replies prove, if they are a majority's.
func (q *Quorum) count() {
	q.mu.Lock()
	defer q.mu.Unlock()
	snapshot := q.replica.Load()
	replies := make([]reply, 0, 8)
	for _, voter := range snapshot.Voters {
		if voter.Name == q.name {
			replies = append(replies, reply{began: time.Now(), sent: snapshot, floor: q.floor.raise(snapshot.Index)})
		}
	}
	for _, l := range *q.links.Load() {
		if r := l.latest.Load(); r != nil && slices.Contains(snapshot.Voters, l.voter) {
			replies = append(replies, *r)
		}
	}
	if t, ok := countReplies(replies, snapshot); ok {
		if last := q.tally.Load(); t.began != last.began || t.secured != last.secured {
			q.tally.Store(t)
		}
	}
}

// countReplies tallies one reply from each of some of a snapshot's voters.
func countReplies(replies []reply, snapshot *Snapshot) (t tally, ok bool) {
	majority := len(snapshot.Voters)/2 + 1
	replies = slices.DeleteFunc(replies, func(r reply) bool { return r.floor == floorUnknown })
	if len(replies) < majority {
		return t, false
	}
	t.votersSince = snapshot.VotersSince

	slices.SortFunc(replies, func(a, b reply) int { return b.began.Compare(a.began) })
	for _, r := range replies[:majority] {
		t.began, t.floor = r.began, max(t.floor, r.floor)
	}

	secure := func(s *Snapshot) {
		reached := 0
		for _, r := range replies {
			if r.floor >= s.Index {
				reached++
			}
		}
		if reached >= majority && s.VotersSince == snapshot.VotersSince && !t.reaches(s.Index) {
			t.secured = s
		}
	}
	secure(snapshot)
	for _, r := range replies {
		secure(r.sent)
	}
	return t, true
}
