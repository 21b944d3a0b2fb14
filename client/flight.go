package client

import (
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/meridian-network/belay/api/checkstream"
)

// flight is one frame of checks, from when it is sent until each has had its last result.
type flight struct {
	checkstream.Header
	// calls has nil for each that is over. Nearly every flight has a check that is held for seconds, and would
	// otherwise keep all the others, with whatever their callers have attached.
	calls []*call
	sent  time.Time
	// unsure gets each call's first outcome, if that is unsure. It is nil while none is, as most flights have none.
	unsure []outcome
	// replied is closed once each call has had a result.
	replied chan struct{}
	// takenUp, unless nil, is called once the validator is known to have looked at the checks. It must not block.
	takenUp func()

	stages []stage
	// unreplied counts the calls that are asked, and open those that are not over.
	unreplied, open int
}

// stage is how far one check of a flight has come.
type stage uint8

const (
	asked stage = iota
	// held: the validator holds the check, and no other is being asked. The stream must see the call to its end.
	held
	// heldToo: the validator holds the check, but another replied first. Its answer is only observed.
	heldToo
	over
)

func newFlight(calls []*call, giveBack bool, sent time.Time) *flight {
	n := len(calls)
	return &flight{
		Header: checkstream.Header{Span: checkstream.Span{Count: n}, GiveBack: giveBack},
		calls:  slices.Clone(calls), sent: sent, replied: make(chan struct{}),
		stages: make([]stage, n), unreplied: n, open: n,
	}
}

// holdFor says how long the validator is to hold one of the flight's calls. A flight that is not given back has
// only calls that it was unsure of.
func (f *flight) holdFor(call *call, now time.Time) time.Duration {
	return call.holdFor(now, !f.GiveBack)
}

// report is one result, or one failure, of an attempt at a call.
type report struct {
	call *call
	sent time.Time
	outcome
	// endedPass is set for the first sure reply to the call. released is set if the stream had the call to itself,
	// and is done with it.
	endedPass, released bool
}

// flights matches a stream's results with its checks. It is passive, and calls no caller back.
type flights struct {
	mu sync.Mutex
	// open has the flights that await results, by their IDs.
	open   []*flight
	nextID uint64
	// takenUp is the ID below which the validator has looked at every check.
	takenUp uint64
	// held counts the checks that the validator holds.
	held int
	// heardAt is when the last frame came. readyAt is when the validator last showed a quorum, or began to hold checks.
	heardAt, readyAt time.Time
	// sentAt is when the latest flight was.
	sentAt time.Time
}

// add gives a flight its IDs.
func (fs *flights) add(f *flight) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f.FirstID, fs.sentAt = fs.nextID, f.sent
	fs.nextID, fs.open = f.ID(f.Count), append(fs.open, f)
}

var errStrayResult = errors.New("a result fits no check that was sent")

// match makes reports of a frame's results. It passes over those for checks that have been given up.
func (fs *flights) match(in *incoming) (beganHolding bool, err error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for i := range in.results {
		if in.results[i].ID >= fs.nextID {
			return false, errStrayResult
		}
	}
	fs.heardAt = time.Now()
	heldNone := fs.held == 0
	if in.ready || heldNone {
		fs.readyAt = fs.heardAt
	}
	var f *flight
	for i := range in.results {
		result := &in.results[i]
		if f == nil || !f.has(result.ID) {
			f = fs.find(result.ID)
		}
		if f != nil {
			fs.take(f, result, in)
		}
	}
	return heldNone && fs.held > 0, nil
}

func (f *flight) has(id uint64) bool { return f.FirstID <= id && id < f.ID(f.Count) }

// placeOf returns the place of the first open flight that ends after an ID.
func (fs *flights) placeOf(id uint64) int {
	return sort.Search(len(fs.open), func(i int) bool { return id < fs.open[i].ID(fs.open[i].Count) })
}

func (fs *flights) find(id uint64) *flight {
	if place := fs.placeOf(id); place < len(fs.open) && fs.open[place].has(id) {
		return fs.open[place]
	}
	return nil
}

func (fs *flights) take(f *flight, result *checkstream.Result, in *incoming) {
	i := int(result.ID - f.FirstID) //nolint:gosec // The flight has the ID.
	was := f.stages[i]
	if was == over || (was != asked && result.Held) {
		return
	}
	said := outcome{answer: result.Answer}
	if result.Error != nil {
		said = outcome{unanswered, result.Error}
	}
	endsPass := was == asked && (result.Held || !said.unsure()) && f.calls[i].endPass()
	next := over
	if result.Held && endsPass {
		next = held
	} else if result.Held {
		next = heldToo
	}
	if endsPass && said.err == nil { // A malformed check is refused without waiting its turn.
		fs.noteTakenUp(f)
	}
	r := fs.move(f, i, next, said)
	r.endedPass, r.released = endsPass, r.released || (endsPass && next == over)
	in.reports = append(in.reports, r)
	if was == asked && f.unreplied == 0 {
		in.replied = append(in.replied, f)
	}
}

// noteTakenUp is given a flight of which one check has been decided. A validator takes frames in their order. So a
// check of this or an earlier flight that has no result yet is waiting for a node or a log, and not in its queue.
func (fs *flights) noteTakenUp(decided *flight) {
	if decided.FirstID < fs.takenUp {
		return
	}
	for _, f := range fs.open[fs.placeOf(fs.takenUp) : fs.placeOf(decided.FirstID)+1] {
		if f.takenUp != nil {
			f.takenUp()
		}
	}
	fs.takenUp = decided.ID(decided.Count)
}

// move takes a check to a later stage.
func (fs *flights) move(f *flight, i int, next stage, said outcome) report {
	was := f.stages[i]
	if f.stages[i] = next; was == asked {
		f.noteIfUnsure(i, &said)
		f.unreplied--
	} else {
		fs.held--
	}
	if next != over {
		fs.held++
	} else {
		f.open--
	}
	// A flight that was never sent is not among the open.
	if f.open == 0 && fs.find(f.FirstID) == f {
		place := fs.placeOf(f.FirstID)
		fs.open = slices.Delete(fs.open, place, place+1)
	}
	r := report{call: f.calls[i], sent: f.sent, outcome: said, released: was == held}
	f.letGo(i)
	return r
}

// letGo keeps no more than is needed of a check that has had a result.
func (f *flight) letGo(i int) {
	if f.stages[i] == over {
		f.calls[i] = nil
	} else {
		f.calls[i] = f.calls[i].sequel(outcome{}, f.sent) // The first may have been allocated together with others.
	}
}

func (f *flight) noteIfUnsure(i int, said *outcome) {
	if !said.unsure() {
		return
	}
	if f.unsure == nil {
		f.unsure = make([]outcome, f.Count)
	}
	f.unsure[i] = *said
}

// takeUnsure gives a flight's sender the unsure outcomes, once each call has had a result or has failed.
func (fs *flights) takeUnsure(f *flight) (unsure []outcome) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	unsure, f.unsure = f.unsure, nil
	return unsure
}

// giveUp fails those of a flight's checks that have had no result.
func (fs *flights) giveUp(f *flight, err error) (failed []report) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for i, stage := range f.stages {
		if stage == asked {
			failed = append(failed, fs.move(f, i, over, outcome{unanswered, err}))
		}
	}
	return failed
}

// releaseIfUnready fails the checks that are held, unless the validator has shown a quorum within some time.
func (fs *flights) releaseIfUnready(within time.Duration, err error) []report {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if time.Since(fs.readyAt) <= within {
		return nil
	}
	return fs.release(err)
}

// close fails the checks that are held, once no more results can come. Whoever waits for a flight gives up the rest.
func (fs *flights) close(err error) []report {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.release(err)
}

func (fs *flights) release(err error) (failed []report) {
	for _, f := range slices.Clone(fs.open) {
		for i, stage := range f.stages {
			if stage == held || stage == heldToo {
				failed = append(failed, fs.move(f, i, over, outcome{unanswered, err}))
			}
		}
	}
	return failed
}

func (fs *flights) idle() bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return len(fs.open) == 0
}

func (fs *flights) anyHeld() bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.held > 0
}

func (fs *flights) anySentSince(t time.Time) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.sentAt.After(t)
}

// silentSince reports whether no frame has come since some time, which may be zero for never.
func (fs *flights) silentSince(t time.Time) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.heardAt.Before(t)
}
