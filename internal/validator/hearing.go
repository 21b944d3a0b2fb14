package validator

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

const (
	// hearingPath gives a [hearing] of settlement, and then of each chain.
	hearingPath    = "/hearing"
	hearingTimeout = 500 * time.Millisecond
	hearingPace    = 50 * time.Millisecond
	// maxTickGap is how late a tick may be before the validator takes itself to have been paused.
	maxTickGap = 5 * hearingPace
)

// hearing is what one validator tells another of a chain's nodes. It has no times, only their lengths.
type hearing struct {
	// Silent is set if it has listened for them, and has not heard enough.
	Silent bool
	// Silence is for how much of that time it was running, and heard settlement.
	Silence time.Duration
	// Unless Head is zero, they moved to it no longer ago than Moved.
	Head  api.Block
	Moved time.Duration
	// CatchingUp is set, for settlement, while it reads a backlog that may post any block.
	CatchingUp bool
}

// silences times how long each chain has gone unheard. It is immutable.
type silences struct {
	// The validator has run without a pause from awake to looked.
	awake, looked time.Time
	// lasted is in the order of [following.watchers].
	lasted []time.Duration
}

// listened reports whether the validator has been running for long enough to have heard any node that answers.
func (s *silences) listened(now time.Time) bool {
	return now.Sub(s.looked) <= maxTickGap && now.Sub(s.awake) >= verdict.MaxLag
}

// next returns the silences after one more look, given whether each source is silent.
func (s *silences) next(silent []bool, now time.Time) *silences {
	next := &silences{awake: s.awake, looked: now, lasted: make([]time.Duration, len(silent))}
	if now.Sub(s.looked) > maxTickGap {
		next.awake = now
	}
	for k, lasted := range s.lasted {
		if silent[k] && !silent[0] && next.listened(now) {
			lasted += now.Sub(s.looked)
		}
		if silent[k] {
			next.lasted[k] = lasted
		}
	}
	return next
}

// silent errs against an abandon. A chain is heard while its nodes answer, and settlement only while its readings are fresh.
func (f *following) silent(w *watch.Watcher, now time.Time) bool {
	if w == f.settlement {
		return w.Nodes().Silent(verdict.Lately(now))
	}
	return w.Silent(now)
}

func (f *following) keepTimingSilence(ctx context.Context) {
	for ok := true; ok; ok = sleep.For(ctx, hearingPace) {
		var silent []bool
		now := time.Now()
		for k, w := range f.watchers() {
			silent = append(silent, f.silent(w, now) && (k == 0 || !w.HeardElsewhere(now)))
		}
		silent[0] = silent[0] || f.settlement.Nodes().Unsure(now) // Its nodes may be frozen.
		f.silences.Store(f.silences.Load().next(silent, now))
	}
}

func (f *following) hearings(state *safety.State) (all []hearing) {
	now, silences := time.Now(), f.silences.Load()
	for k, w := range f.watchers() {
		move := w.Nodes().LastMove(now)
		h := hearing{Silent: silences.listened(now) && f.silent(w, now), Head: move.Head, Moved: age(move.After, now)}
		if h.Silent && k < len(silences.lasted) {
			h.Silence = silences.lasted[k]
		}
		h.CatchingUp = w == f.settlement && w.CatchingUp(state, now)
		all = append(all, h)
	}
	return all
}

// age goes by whichever clock has run further, as the monotonic one stops while a machine is
// suspended. A wall clock that is wrong can only make a move seem older, and that costs a retry.
func age(then, now time.Time) time.Duration {
	return max(now.Sub(then), wallSince(then, now))
}

func wallSince(then, now time.Time) time.Duration { return now.Round(0).Sub(then.Round(0)) }

func (v *Validator) serveHearing(w http.ResponseWriter, _ *http.Request) {
	var all []hearing
	if f := v.following.Load(); f != nil {
		all = f.hearings(v.replica.Load().State)
	}
	_ = json.NewEncoder(w).Encode(all) // The asker notices a short body.
}

// askHearings returns a voter's hearings, or none if it does not give them in time.
func (v *Validator) askHearings(ctx context.Context, voter config.Voter) (all []hearing) {
	if voter.Name == v.config.Name {
		return v.following.Load().hearings(v.replica.Load().State)
	}
	ctx, cancel := context.WithTimeout(ctx, hearingTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, v.transport.URL(voter.Peer, hearingPath), nil)
	if err != nil {
		return nil
	}
	reply, err := v.transport.Client.Do(request)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	if json.NewDecoder(reply.Body).Decode(&all) != nil {
		return nil
	}
	return all
}

// keepAskingWitnesses asks the voters about nodes that this validator is unsure of. After a restart or a pause it cannot
// tell whether they are frozen, and would say retry until their next block. And a chain is not silent while any voter hears it.
func (v *Validator) keepAskingWitnesses(ctx context.Context, f *following) {
	for ok := true; ok; ok = sleep.For(ctx, hearingPace) {
		watchers, snapshot, asked := f.watchers(), v.replica.Load(), time.Now()
		unsure := false
		for k, w := range watchers {
			silenceDecides := k == 0 || v.config.AbandonAfter > 0 && !snapshot.Chain(k-1).Abandoned()
			unsure = unsure || w.Nodes().Unsure(asked) || silenceDecides && w.Nodes().Silent(verdict.Lately(asked))
		}
		if !unsure {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(snapshot.Voters), func(voter config.Voter) bool { return voter.Name == v.config.Name })
		if len(others) == 0 {
			others = snapshot.Voters
		}
		replies := v.askVoters(ctx, others)
		for k, w := range watchers {
			move, heard := witnessed(replies, k, asked)
			if w.Witness(move); heard {
				w.NoteHeardElsewhere()
			}
		}
		if now := time.Now(); f.settlement.Nodes().Silent(verdict.Lately(now)) {
			readers := v.askVoters(ctx, v.readers(snapshot.Voters))
			if _, heard := witnessed(readers, 0, now); heard {
				f.settlement.NoteHeardElsewhere() // A reader records batches too.
			}
			if slices.ContainsFunc(append(replies, readers...), func(all []hearing) bool { return len(all) > 0 && all[0].CatchingUp }) {
				f.settlement.NoteBacklogElsewhere()
			}
		}
	}
}

// readers returns the addresses of the other live validators that do not vote.
func (v *Validator) readers(voters []config.Voter) (readers []config.Voter) {
	for _, address := range v.health.Peers() {
		if !slices.ContainsFunc(voters, func(voter config.Voter) bool { return voter.Peer == address }) {
			readers = append(readers, config.Voter{Peer: address})
		}
	}
	return readers
}

// witnessed returns the last move of the nodes with an index, by the voters' replies to requests sent at some time, and whether any voter hears them.
// A voter whose clock has stood still takes a move for later than it was. So the earliest counts, and none if any voter finds the nodes silent.
func witnessed(replies [][]hearing, k int, asked time.Time) (move verdict.Move, heard bool) {
	silent := false
	for _, all := range replies {
		if k >= len(all) {
			continue
		}
		h := all[k]
		silent, heard = silent || h.Silent, heard || !h.Silent
		if at := asked.Add(-h.Moved); h.Head != (api.Block{}) && (move.After.IsZero() || at.Before(move.After)) {
			move = verdict.Move{Head: h.Head, After: at}
		}
	}
	if silent {
		return verdict.Move{}, heard
	}
	return move, heard
}

// askVoters returns each voter's hearings.
func (v *Validator) askVoters(ctx context.Context, voters []config.Voter) [][]hearing {
	var asking sync.WaitGroup
	all := make([][]hearing, len(voters))
	for k, voter := range voters {
		asking.Go(func() { all[k] = v.askHearings(ctx, voter) })
	}
	asking.Wait()
	return all
}
