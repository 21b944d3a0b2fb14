package validator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/internal/verdict"
)

// This file carries what validators tell each other for the gate. Packages watch and verdict say what it means.

const (
	// wordPath gives a [word]. loanPath, with a source's place in [following.watchers], gives a [verdict.Loan].
	wordPath, loanPath = "/word", "/loan/"
	// passed is the query that has a peer borrow the loan in turn.
	passed = "passed"
	// standbyPace is how often a validator that needs no word asks for it. A peer may need it to pass a loan on, or may die with what it has read.
	standbyPace = time.Second
	// A peer has briefPatience to answer, or peerPatience for as long as its heartbeats come.
	briefPatience, peerPatience = 500 * time.Millisecond, 4 * time.Second
	// cutOffAfter is how long ago the quorum may last have been asked in time. It is asked five times a second.
	cutOffAfter       = check.QuorumTimeout + 250*time.Millisecond
	maxPeerReplyBytes = 64 << 20
)

// errPeerGone is for a peer that gave no answer, and sends no heartbeats. It may be dead, and must hold nothing up.
// One that is alive and has not answered has not agreed to anything.
var errPeerGone = errors.New("the peer sends no heartbeats")

// word is one validator's. It has no sources until the validator follows the chains.
type word struct {
	// Life differs whenever the validator may have forgotten what it had read.
	Life uint64
	// Sources is in the order of [following.watchers].
	Sources    []watch.Word
	Settlement verdict.Testimony
	// Unheard has, in the same order, how long ago it last heard each source.
	Unheard []time.Duration
	// Seen is [watch.Watcher.Sightings]. PeersSaw has those that its peers last gave, for a validator which cannot ask them.
	Seen, PeersSaw []watch.Sighting
}

// listener is a [verdict.Listener] that goroutines can share.
type listener struct {
	mu sync.Mutex
	verdict.Listener
}

func (l *listener) with(use func(*verdict.Listener, time.Time)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	use(&l.Listener, time.Now())
}

func (v *Validator) word() (said word) {
	f := v.following.Load()
	if f == nil {
		return said
	}
	said.Life = f.life
	for _, at := range f.silences.Load().heard {
		said.Unheard = append(said.Unheard, time.Since(at))
	}
	for _, w := range f.watchers() {
		said.Sources = append(said.Sources, w.Word(time.Now()))
	}
	f.listener.with(func(l *verdict.Listener, now time.Time) { said.Settlement = l.Testify(now) })
	said.Seen, said.PeersSaw = f.settlement.Sightings(v.replica.Load().State), f.relayed.Load()
	return said
}

func (v *Validator) serveWord(w http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(w).Encode(v.word()) // The asker notices a short body.
}

func (v *Validator) serveLoan(w http.ResponseWriter, r *http.Request) {
	place, err := strconv.Atoi(r.PathValue("source"))
	f := v.following.Load()
	if err != nil || f == nil || place < 0 || place >= len(f.watchers()) {
		w.WriteHeader(http.StatusNotFound)
		return
	}
	lend := f.watchers()[place].Lend
	if r.URL.RawQuery == passed {
		lend = f.watchers()[place].Pass
	}
	loan, err := lend(r.Context())
	if err != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	_ = json.NewEncoder(w).Encode(loan)
}

func (v *Validator) borrow(ctx context.Context, peer string, index int, passes bool) (loan verdict.Loan, err error) {
	path := loanPath + strconv.Itoa(index-verdict.OfSettlement)
	if passes {
		path += "?" + passed
	}
	err = v.askPeer(ctx, peer, path, &loan)
	return loan, err
}

func (v *Validator) alive(peer string) bool { return slices.Contains(v.health.Peers(), peer) }

// askPeer reads the JSON that a peer serves at a path.
func (v *Validator) askPeer(ctx context.Context, peer, path string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	go func() {
		defer cancel()
		for ok := sleep.For(ctx, briefPatience); ok && v.alive(peer); {
			ok = sleep.For(ctx, hearingPace)
		}
	}()
	err := v.getJSON(ctx, v.transport.URL(peer, path), into)
	if err != nil && !v.alive(peer) {
		return errPeerGone
	}
	return err
}

func (v *Validator) getJSON(ctx context.Context, url string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	reply, err := v.transport.Client.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("the peer says %s", reply.Status)
	}
	return json.NewDecoder(io.LimitReader(reply.Body, maxPeerReplyBytes)).Decode(into)
}

// keepListening times for how long settlement has been out of this validator's reach.
func (f *following) keepListening(ctx context.Context) {
	for ok := true; ok; ok = sleep.For(ctx, hearingPace) {
		tried := f.settlement.Tried(time.Now())
		reaches := f.settlement.CountsAsReached(time.Now())
		f.listener.with(func(l *verdict.Listener, now time.Time) { l.Look(reaches, tried, now) })
	}
}

func (f *following) takeWord(peer string, said word, asked time.Time) {
	watchers := f.watchers()
	for k := range min(len(watchers), len(said.Sources)) {
		watchers[k].TakeWord(peer, said.Sources[k], asked, time.Now())
	}
	f.listener.with(func(l *verdict.Listener, now time.Time) { l.Hear(said.Settlement, now) })
}
