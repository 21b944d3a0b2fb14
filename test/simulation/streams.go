package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
)

// firstStreamSeed begins the last tenth of a million seeds. In that tenth of every million, clients follow streams of
// blocks and wait for blocks. No other seed draws anything for them.
const firstStreamSeed = 900_000

// follower holds one chain's blocks at one level. It takes its cursor from one validator to the next.
type follower struct {
	level  api.Level
	cursor *block
	// turn counts its requests. Only the latest may move the cursor.
	turn int
	// restores is the number of restores when a validator last placed the cursor.
	restores int
}

func (w *world) drawStreams() {
	if w.seed%1_000_000 < firstStreamSeed {
		return
	}
	var followers []*follower
	for _, c := range w.chains {
		for _, level := range api.Levels {
			followers = append(followers, &follower{level: level, cursor: c.anchor})
		}
	}
	w.every(100*ms, func() {
		f, b := pick(w, followers...), w.interestingBlock()
		switch m := w.anyMachine(); {
		case !f.cursor.chain.followed:
		case w.oneIn(3) && b.chain.followed && !b.misplaced && !b.backdated:
			m.client(func(m *machine) { m.awaitBlock(b, f.level) })
		case w.oneIn(2):
			m.client(func(m *machine) { m.subscribe(f) })
		default:
			m.client(func(m *machine) { m.readPage(f) })
		}
	})
}

func (f *follower) request() api.BlocksRequest {
	return api.BlocksRequest{ChainID: f.cursor.chain.id, MinLevel: f.level, After: f.cursor.Block()}
}

// asking is what clients had been told as a request about blocks was sent.
type asking struct {
	*machine
	sent   time.Duration
	before []said
}

func (m *machine) beginAsking() asking {
	a := asking{m, now(), make([]said, len(m.blocks))}
	for k, b := range m.blocks {
		a.before[k] = b.said
	}
	return a
}

// counts is false if the answer may be of the cluster before a restore, which the judge has forgotten.
func (a asking) counts() bool { return a.sent >= a.restoration.began }

func (a asking) saidOf(b *block) said {
	if b.index < len(a.before) {
		return a.before[b.index]
	}
	return said{}
}

func (m *machine) readPage(f *follower) {
	f.turn++
	a, turn := m.beginAsking(), f.turn
	events, err := m.validator.Blocks(context.Background(), f.request())
	if turn != f.turn || !a.counts() {
		return
	}
	a.judgeRefusal(f, err)
	for _, event := range events {
		a.obey(f, event)
	}
	if err == nil && len(events) == 0 {
		a.judgeEmptyPage(f.cursor, f.level)
	}
}

// subscribe follows a validator until the follower turns to another, or for a few seconds.
func (m *machine) subscribe(f *follower) {
	f.turn++
	a, turn := m.beginAsking(), f.turn
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	err := m.validator.FollowBlocks(ctx, f.request(), func(event api.BlockEvent) bool {
		if turn != f.turn || !a.counts() {
			return false
		}
		m.count("path: an event of blocks is pushed")
		a.obey(f, event)
		return true
	})
	if turn == f.turn && a.counts() {
		a.judgeRefusal(f, err)
	}
}

// judgeRefusal allows that a cursor loses its place only by falling, or in a restore. The follower then steps back.
func (a asking) judgeRefusal(f *follower, err error) {
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeCursorTooOld {
		return
	}
	if a.count("path: a cursor is refused"); f.restores == a.restoration.count && f.cursor.undoneUntil == 0 && !f.cursor.fallen() {
		a.violate("order", "a cursor that Belay gave is refused", "%s refuses %v at %v: %v", a.name, f.cursor, f.level, err)
	}
	if f.cursor != f.cursor.chain.anchor {
		f.cursor = f.cursor.parent
	}
}

func (a asking) obey(f *follower, event api.BlockEvent) {
	from, to := f.cursor, a.named(event.Cursor())
	what := func() string {
		return fmt.Sprintf("%s, asked at %.4f after %v at %v, says %s %v", a.name, a.sent.Seconds(), from, f.level, event.Type, to)
	}
	a.judgeAnyAnswer(a.sent)
	switch {
	case event.Type == api.Apply && to.parent == from && event.ParentHash == from.Hash:
		a.judgeReached(to, f.level, what)
	case event.Type == api.Undo && to != from && from.holds(to) && f.level != api.Finalized:
		a.count("path: a stream undoes blocks at " + f.level.String())
		level, number := f.level, uint64(event.Notice)
		a.holdAgainst(func() *breach { return a.wrongUndo(from.at(to.Number+1), level, number) }, number > a.judge.latest(), what)
	default:
		a.violate("order", "an event does not follow its cursor", "%s", what())
	}
	if f.cursor = to; event.Type == api.Apply {
		f.restores = a.restoration.count
	}
	if event.Type == api.Apply && a.restoration.count > 0 {
		a.count("path: a stream goes on after a restore")
	}
}

func (a asking) judgeReached(b *block, level api.Level, what func() string) {
	if a.restoration.unconfirmed {
		a.violate("durability", "a restored cluster shows a head before its chains are confirmed", "%s", what())
	}
	if b.Number > b.chain.anchor.Number {
		a.holdAgainst(func() *breach { return a.wrongLevel(b, level, a.saidOf(b), a.sent) }, true, what)
	}
}

// wrongUndo demands that a notice took a block's height away, or its level. That of a lost log is taken on trust.
func (w *world) wrongUndo(lowest *block, level api.Level, number uint64) *breach {
	if number == 0 || number > w.judge.latest() {
		return &breach{"order", "an undo names a notice that is not served"}
	} else if number <= w.judge.base {
		return nil
	}
	var notice api.Notice
	_ = json.Unmarshal([]byte(w.judge.notices[number-w.judge.base-1]), &notice) // The judge has encoded it.
	takes := func(f api.Fall) bool {
		replaces := f.FirstReplaced != nil && f.FirstReplaced.Number <= lowest.Number && lowest.Number <= f.LastReplaced.Number
		lowers := f.New.At(level).Number < lowest.Number && lowest.Number <= f.Old.At(level).Number
		return f.ChainID == lowest.chain.id && (replaces || lowers)
	}
	if notice.Fault.Block.Hash != lowest.Hash && !slices.ContainsFunc(notice.Chains, takes) {
		return &breach{"containment", "an undo drops a block that its notice left alone"}
	}
	return nil
}

// judgeEmptyPage holds that the cursor is the head at its level.
func (a asking) judgeEmptyPage(cursor *block, level api.Level) {
	what := func() string {
		return fmt.Sprintf("%s, asked at %.4f, has nothing after %v at %v", a.name, a.sent.Seconds(), cursor, level)
	}
	a.count("path: a follower holds the head")
	a.judgeAnyAnswer(a.sent)
	a.judgeReached(cursor, level, what)
	a.holdAgainst(func() *breach {
		keepsLevel := func(child *block) bool {
			was := a.saidOf(child)
			return was.level >= level && was.levelAt == a.judge.latest()
		}
		if slices.ContainsFunc(cursor.children, keepsLevel) {
			return &breach{"order", "a stream leaves out a block that had its level"}
		}
		return nil
	}, true, what)
}

func (m *machine) awaitBlock(b *block, level api.Level) {
	a := m.beginAsking()
	request := api.AwaitRequest{ChainID: b.chain.id, MinLevel: level, Blocks: []api.Block{b.Block()}, WaitMS: 3000}
	outcomes, _ := m.validator.AwaitBlocks(context.Background(), request)
	if len(outcomes) == 0 || !a.counts() {
		return
	}
	outcome := outcomes[0]
	what := func() string {
		return fmt.Sprintf("%s, asked at %.4f to wait for %v at %v, says %+v", m.name, a.sent.Seconds(), b, level, outcome)
	}
	m.count("path: a wait for a block ends as " + string(outcome.Standing))
	if m.judgeAnyAnswer(a.sent); outcome.Standing == api.Live {
		a.judgeReached(b, level, what)
		return
	}
	m.holdAgainst(func() *breach {
		if outcome.Standing != api.Unknown && b.undoneUntil == 0 && !b.invalid && !b.madeUp && b.doubtedUntil <= 0 {
			return &breach{"containment", "a wait ends in a fall for a block that has always stood"}
		}
		return nil
	}, true, what)
}
