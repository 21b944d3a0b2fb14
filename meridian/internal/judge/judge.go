// Package judge holds a recorded history against Belay's promises.
//
// It is a second, simpler model, written from the promises and sharing no code
// with the validator. Where Belay keeps one link for each source chain, the judge
// compares every message with every block that ever stood at its height. It works
// in three steps:
//
//  1. It replays the faults, and what each node showed, which gives who could hear
//     and reach whom at every moment.
//  2. It replays the chains' and settlement's own records, which gives every block
//     its true level at every moment, and the time and cause of its fall.
//  3. It streams the answers past those two, and tallies each rule of each promise.
//
// Only the first two are kept in memory, at four bytes a log.
package judge

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/meridian/internal/history"
)

// The promised bounds. allowances.go has all that may be added to them.
const (
	cascadeBound  = 10 * history.Second
	silenceBound  = history.Second
	rejoinBound   = 15 * history.Second
	recoveryBound = 20 * history.Second
	definiteFor   = history.Second
	checkBound    = 50 * history.Millisecond
	floodBound    = 2 * history.Second
	slowBound     = 2 * history.Second
	// A node is frozen once its head has stood for frozenAfterBlocks block times, and for frozenAfterAtLeast.
	frozenAfterBlocks  = 4
	frozenAfterAtLeast = 8 * history.Second
	// A sequencer's node shows a rollback by staying low for lowFor, unless it went unheard for breakLasts as it fell.
	lowFor     = 8 * history.Second
	breakLasts = history.Second
)

// longestCheck is how long an entry point may hold a check before it records it.
const longestCheck = 15 * history.Second

// shareBytes of a file are two million checks, and several seconds of work. The busiest entry point's file can be a
// fifth of all, and would keep one core busy long after the others.
const shareBytes = 64 << 20

// A trial is all that is known of a run before its answers are judged. It does
// not change afterwards, so files can be judged in parallel.
type trial struct {
	*facts
	notices  noticeLog
	cascades []*cascade
	// longDisplaced has the falls by a conflict that were over, but only after more than 10 s.
	longDisplaced []*fall
	shown         *shown
	// headChanges has each moment at which a true head or a settled one moved, in a run with ages.
	headChanges steps[moment]
	// A promise is broken only if a fault surely held, and is excused if one maybe did.
	surely, maybe steps[*epoch]
	// disturbed has when something other than a chain's node, a flood or a flap may have slowed a validator.
	disturbed, floods, flaps windows
	// stalls has when the machine held up the simulator itself.
	stalls windows
	// slow has the events that slow a validator which the others can do without. Only their first 2 s are in disturbed.
	slow []*history.Event
	// unsteady has, for each chain, when it or one that it ever depends on was flapping.
	unsteady []windows
}

// Judge reads the histories in and below dirs, and judges them as one run. An
// error means that the history cannot be read, not that a promise was broken.
func Judge(dirs ...string) (*Report, error) {
	t, err := prepare(dirs)
	if err != nil {
		return nil, err
	}
	found := t.newFindings()
	for _, stream := range []history.Stream{history.Polls, history.Checks} {
		files, err := history.Find(stream, dirs...)
		if err != nil {
			return nil, err
		}
		var shares []history.File
		for _, file := range files {
			shares = append(shares, file.Split(shareBytes)...)
		}
		parts, err := inParallel(shares, t.judgeFile)
		if err != nil {
			return nil, err
		}
		for _, part := range parts {
			found.add(part)
		}
	}
	t.judgeNotices(found)
	t.judgeFalls(found)
	t.judgeSeals(found)
	t.judgeAgreement(found)
	t.judgeDecrees(found)
	t.judgeAnnouncements(found)
	found.floods, found.risen = t.judgeIsolation(found), t.risen(found)
	return t.report(found), nil
}

func prepare(dirs []string) (*trial, error) {
	facts, err := loadFacts(dirs)
	if err != nil {
		return nil, err
	}
	t := &trial{facts: facts, notices: gatherNotices(facts)}
	if t.shown, err = t.gatherShown(dirs); err != nil {
		return nil, err
	}
	for n := range t.notices.all() {
		n.issued = t.shown.first(n)
	}
	t.surely, t.maybe = t.sureEpochs(), t.possibleEpochs()
	t.gatherDisturbances()
	t.gatherStalls()
	t.replayTruth()
	t.gatherUnsteady()
	return t, nil
}

func (t *trial) judgeFile(file history.File) (*findings, error) {
	found := t.newFindings()
	for record, err := range file.Records() {
		switch r := record.(type) {
		case nil:
			return nil, err
		case *history.Status:
			if r.Received <= t.horizon {
				t.judgeStatus(found, r)
			}
		case *history.BlockReport:
			if r.Received <= t.horizon {
				t.judgeBlockReport(found, r)
			}
		case *history.BlockEvents:
			if r.Received <= t.horizon {
				t.judgeBlockEvents(found, r)
			}
		case *history.Check:
			t.judgeCheck(found, file.Node, r)
			t.timeCheck(found, file.Node, r)
		}
	}
	return found, nil
}

func inParallel[T any](files []history.File, read func(history.File) (T, error)) ([]T, error) {
	results := make([]T, len(files))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, file := range files {
		group.Go(func() (err error) {
			results[i], err = read(file)
			return err
		})
	}
	return results, group.Wait()
}
