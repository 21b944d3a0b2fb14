package safety_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

var histories = flag.Int("histories", 2000, "how many random histories to hold against the model")

// mustOccur lists what the histories must have held, or they have tested too little.
var mustOccur = []string{
	"notice: rollback", "notice: invalid-message", "notice: cycle", "notice: settlement-conflict", "notice: settlement-reorg",
	"notice: abandoned", "abandoned chain returned", "announcement of unseen blocks", "fallen blocks kept out",
	"notice: voided", "batch displaced published blocks", "chain sent back", "misplaced block ended a batch", "batch read late",
	"abandon upheld later", "chain readmitted", "block fell by its declaration", "block returned to a fallen source", "restored chain caught up",
	"an abandoned chain's lost batch fell", "an announcement that waited was taken",
	"announcement built upon", "announcement waits though it was taken back",
	"block waits for a fallen source that it declared", "block fell by an unsure link",
	"block fell with an announced source that was unseen",
	"order withdrawn", "cycle through two blocks of one chain",
	"late consumer", "cascade over three chains", "two notices from one record", "cross-safe fell", "finalized rose",
	"sound ring rose", "rolled-back block returned", "invalid block returned", "posted block became invalid",
	"reappeared log matched", "partial digest", "stale record", "record with no news",
	"invalid record", "restart", "chain added", "added chain reached its floor", "exposure of other chains", "vouching held back by another chain",
	"an age held a block back by another chain's",
}

// heldRecords lists the kinds of record that must have been held up, both until they were stale and not.
func heldRecords() (kinds []string) {
	for _, record := range []safety.Record{
		&safety.Head{}, &safety.Fall{}, &safety.SendBack{}, &safety.Digest{}, &safety.Refutation{}, &safety.Settlement{}, &safety.Postings{},
		&safety.Misplaced{}, &safety.Abandon{}, &safety.Readmit{}, &safety.Void{}, &safety.Announce{}, &safety.Rewind{}, &safety.ConfirmChains{}, &safety.Retraction{},
	} {
		kinds = append(kinds, heldRecord(record, true), heldRecord(record, false))
	}
	return kinds
}

func heldRecord(record safety.Record, taken bool) string {
	return fmt.Sprintf("held %T, taken: %v", record, taken)
}

// TestAgreesWithModel holds the core against the model after each step of random histories.
func TestAgreesWithModel(t *testing.T) {
	t.Parallel()
	checkHistories(t, *histories, slices.Concat(mustOccur, heldRecords()), func(t *rapid.T, counts map[string]int) { newHistory(t, counts).run(t) })
}

// checkHistories checks a property many times, and fails unless that met each of some kinds of event.
func checkHistories(t *testing.T, times int, mustOccur []string, property func(t *rapid.T, counts map[string]int)) {
	const rapidChecks = 100 // rapid's default for one call of Check
	counts := map[string]int{}
	// The rarest kinds come only a few times in a run, so by chance not at all. More histories are then drawn, and checked like the others.
	missing := func(kind string) bool { return counts[kind] == 0 }
	for n := 0; (n < times || n < 6*times && slices.ContainsFunc(mustOccur, missing)) && !t.Failed(); n += rapidChecks {
		rapid.Check(t, func(t *rapid.T) { property(t, counts) })
	}
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[kind], kind)
	}
	for _, kind := range mustOccur {
		if counts[kind] == 0 && !t.Failed() {
			t.Errorf("no history had: %s", kind)
		}
	}
}

type backup struct {
	state *safety.State
	model *model
}

// history is a network that misbehaves at random, and validators that watch it carelessly.
type history struct {
	*harness
	t                     *rapid.T // of the step being drawn
	log                   func(...any)
	tips                  []*block // what each chain shows
	settlement, finalized *block
	// sent has every observation, and held those that have yet to be delivered.
	sent, held []observation
	counts     map[string]int
	// backups has the state before each record.
	backups []backup
	deeds
	// truthful is set if no record may say what is false. judgeNotice, unless nil, is given each notice.
	truthful    bool
	judgeNotice func(api.Notice)
	// afterStep, unless nil, is called after each step.
	afterStep func()
	// neverRestored is set if the history is that of one log, which was never lost.
	neverRestored bool
	// latestLog is the index of the first backup since the last restore.
	latestLog int
}

func newHistory(t *rapid.T, counts map[string]int) *history {
	h := &history{harness: newHarness(t, rapid.IntRange(2, 4).Draw(t, "chains")), t: t, log: t.Log, counts: counts, deeds: newDeeds()}
	h.settlement, h.finalized = h.model.settlement, h.model.finalized
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the core has %q, in a world of\n%s", describeChains(h.state), h.describeBlocks())
		}
	})
	h.setAge(0, 1)
	h.setAge(1, 3)
	h.backups = []backup{{h.state, h.model.clone()}}
	for _, c := range h.model.chains {
		h.tips = append(h.tips, c.top)
	}
	return h
}

func (h *history) run(t *rapid.T) {
	var actions []func()
	for _, action := range []struct {
		weight int
		do     func()
	}{
		{8, h.grow}, {3, h.ring}, {6, h.catchUp}, {3, h.digestOne}, {2, h.look}, {3, h.obey}, {2, h.rewind}, {2, h.goBack},
		{5, h.post}, {1, h.postOthers}, {1, h.reorganize}, {2, h.finalize}, {1, h.repeat}, {3, h.release},
		{3, h.ask}, {1, h.sendInvalidRecord}, {1, h.restartCore}, {1, h.addChain}, {2, h.announceRewind}, {1, h.abandon},
		{5, h.resolve}, {1, h.postRing}, {1, h.postMisplaced}, {2, h.declare}, {1, h.void}, {2, h.operate}, {1, h.jumpToAConclusion},
		{2, h.leaveAndReturn}, {1, h.emitAgain}, {1, h.runSmoothly}, {1, h.abandonAndLoseBatch},
		{1, h.postWhatFellAfterItsRollback}, {1, h.takeBack}, {1, h.comeBack},
	} {
		actions = append(actions, slices.Repeat([]func(){action.do}, action.weight)...)
	}
	// Drawing the steps as a slice lets rapid shrink a failure by dropping any of them.
	step := rapid.Custom(func(t *rapid.T) bool {
		h.t = t
		actions[h.pick(len(actions))]()
		if h.afterStep != nil {
			h.afterStep()
		}
		return true
	})
	for range 12 {
		rapid.SliceOfN(step, 0, 12).Draw(t, "steps")
	}
	h.t = t
	h.count("histories", true)
	h.compareExposures()
	for _, b := range h.blocks[1:] {
		if b.chain != settlementChain {
			h.compareBlock(b)
		}
	}
	if h.restarted != nil {
		h.restart()
	}
}

// pick returns a number below n. rapid favours small numbers, which this spreads out; zero stays the simplest.
func pick(t *rapid.T, n uint64) uint64 {
	return anyNumber.Draw(t, "choice") * 0x9e3779b97f4a7c15 >> 40 % n
}

func (h *history) pick(n int) int { return int(pick(h.t, uint64(n))) }

var anyNumber = rapid.Uint64()

func (h *history) oneIn(n int) bool { return h.pick(n) == n-1 }

func (h *history) count(kind string, happened bool) {
	if happened {
		h.counts[kind]++
	}
}

// send delivers an observation, or sometimes holds it up.
func (h *history) send(o observation) (applied bool) {
	if h.sent = append(h.sent, o); h.oneIn(7) {
		h.held = append(h.held, o)
		return false
	}
	return h.deliverAndCount(o) == nil
}

// sendTwice is send, with a copy that is held up. It is for the kinds of record that are rare.
func (h *history) sendTwice(o observation) {
	h.held = append(h.held, o)
	if h.oneIn(2) {
		h.send(o)
	} else if h.oneIn(2) {
		h.release()
	}
}

func (h *history) release() {
	if len(h.held) > 0 {
		k := len(h.held) - 1 - h.pick(min(len(h.held), 4))
		o := h.held[k]
		h.held = slices.Delete(h.held, k, k+1)
		h.count(heldRecord(o.record, h.deliverAndCount(o) == nil), true)
	}
}

func (h *history) repeat() {
	if len(h.sent) > 0 {
		o := h.sent[len(h.sent)-1-h.pick(min(len(h.sent), 24))]
		h.count(heldRecord(o.record, false), h.deliverAndCount(o) != nil)
	}
}

func (h *history) deliverAndCount(o observation) error {
	h.log(o.what)
	before, state := h.model.clone(), h.state
	notices, err := h.deliver(o)
	h.count("records", true)
	h.count("stale record", errors.Is(err, safety.ErrStale))
	h.count("record with no news", errors.Is(err, safety.ErrNoNews))
	h.count("two notices from one record", len(notices) > 1)
	_, isHead := o.record.(*safety.Head)
	for k, notice := range notices {
		if h.judgeNotice != nil {
			h.judgeNotice(notice)
		}
		late := h.model.notices[k].late
		h.count("notice: "+string(notice.Cause), !late)
		_, isAbandon := o.record.(*safety.Abandon)
		h.count("abandon upheld later", !late && !isAbandon && notice.Cause == api.CauseAbandoned)
		h.count("late consumer", late && !isHead)
		h.count("invalid block returned", late && isHead)
		h.count("cascade over three chains", len(notice.Chains) >= 3 && notice.Cause != api.CauseSettlementReorg)
	}
	if err == nil {
		h.countChanges(before, state)
		h.countBlocks(before)
		h.backups = append(h.backups, backup{state, before})
		h.countSettlement(o.record, before)
	}
	return err
}

func (h *history) countChanges(before *model, state *safety.State) {
	m := h.model
	for i, old := range before.before {
		now := m.before[i]
		h.count("cross-safe fell", now[api.CrossSafe].number < old[api.CrossSafe].number)
		h.count("finalized rose", now[api.Finalized] != old[api.Finalized])
		h.count("posted block became invalid", m.of(before.chains[i].top.ancestor(state.Chain(i).Posted())).invalid)
		was, c := before.chains[i], m.chains[i]
		h.count("abandoned chain returned", was.abandoned != nil && !was.abandoned.forced && c.abandoned == nil)
		h.count("chain readmitted", was.abandoned != nil && was.abandoned.forced && c.abandoned == nil)
		h.count("added chain reached its floor", before.joining(i) && !m.joining(i))
		h.count("restored chain caught up", was.behind && !c.behind)
		top := now[api.LocalUnsafe]
		h.count("rolled-back block returned", before.of(top).seen && !before.of(top).canonical)
		if risen := now[api.CrossUnsafe]; !old[api.CrossUnsafe].extends(risen) {
			for _, found := range m.of(risen).matches {
				mutual := slices.ContainsFunc(m.of(found.source).matches, func(back match) bool { return back.source == risen })
				h.count("sound ring rose", mutual && found.source != risen)
				h.count("reappeared log matched", found.source != risen.logs[found.log].from)
			}
		}
	}
}

func (h *history) countBlocks(before *model) {
	m := h.model
	for _, b := range h.blocks {
		was, f := *before.of(b), *m.of(b)
		h.count("fallen blocks kept out", !was.seen && f.shown && !f.canonical && !f.reported)
		h.count("block fell by its declaration", before.live(b) && f.condemned && len(was.sources) == 0 && slices.ContainsFunc(was.declared, m.fallen))
		h.count("block waits for a fallen source that it declared", len(f.heldFor) > len(was.heldFor))
		h.count("block returned to a fallen source", was.seen && !was.canonical && !was.invalid && f.invalid && slices.ContainsFunc(f.sources, m.fallen))
	}
}

func (h *history) countSettlement(record safety.Record, before *model) {
	m := h.model
	switch r := record.(type) {
	case *safety.Fall:
		h.count("batch displaced published blocks", r.Posted != api.Block{})
	case *safety.Refutation:
		h.count("block fell by an unsure link", r.Declared)
	case *safety.SendBack:
		h.count("chain sent back", true)
	case *safety.Misplaced:
		h.count("misplaced block ended a batch", true)
	case *safety.Postings:
		h.count("batch read late", true)
	case *safety.Settlement:
		for i, c := range before.chains {
			h.count("order withdrawn", c.owed != nil && m.chains[i].owed == nil)
		}
	}
	h.count("cycle through two blocks of one chain", slices.ContainsFunc(m.cycled, func(b *block) bool { return slices.Contains(m.cycled, b.parent) }))
}

// ask puts each kind of question to the core.
func (h *history) ask() {
	h.compareBlock(h.anyBlock(h.anyChain()))
	top := h.model.chains[h.anyChain()].top
	falls, _ := h.compareExposure(h.below(top, 4))
	h.count("exposure of other chains", len(falls) > 1)

	h.count("an age held a block back by another chain's", h.compareBuried())

	if in := h.below(h.model.settlement, 3); in.extends(h.model.finalized) {
		h.compareCrossSafeBy(in)
	}

	observed := make([]safety.Observation, len(h.tips))
	for i, c := range h.model.chains {
		observed[i] = safety.Observation{Through: c.top.number + 1}
		if h.oneIn(3) {
			observed[i] = safety.Observation{Through: h.below(c.top, 4).number, Young: h.below(c.top, 4).number}
		}
	}
	for i, height := range h.compareVouch(observed) {
		h.count("vouching held back by another chain", height < min(observed[i].Through, h.state.Chain(i).Matched()))
	}
}

func (h *history) restartCore() {
	h.restart()
	h.count("restart", true)
}

func (h *history) addChain() {
	if len(h.tips) < 5 {
		o := h.observeNewChain(h.build(len(h.tips), nil, 0))
		h.sent = append(h.sent, o)
		h.count("chain added", h.deliverAndCount(o) == nil)
		h.tips = append(h.tips, h.model.chains[len(h.tips)].top)
	}
}

// sendInvalidRecord spoils a record that would have been news.
func (h *history) sendInvalidRecord() {
	if h.model.unconfirmed {
		return // Most records are refused unread.
	}
	records := invalidRecords(h.harness, h.anyChain())
	spoiled := records[h.pick(len(records))]
	if err := h.apply(spoiled.record); !errors.Is(err, safety.ErrInvalidRecord) {
		h.t.Fatalf("%s: the core says %v", spoiled.what, err)
	}
	h.count("invalid record", true)
}
