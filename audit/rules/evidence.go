package rules

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

// evidence is a record with the truth and some indexes.
type evidence struct {
	*record.Record
	*truth.Truth
	notices  []notice                    // by number, as first received
	named    map[*truth.Block][]notice   // the notices that replace from that block on
	statuses map[string][]*record.Status // by validator, in order of receipt
	claims   []claim                     // every level that was reported
	halts    []span                      // every halt that may have been in force

	// For the allowances.
	progress  map[record.Node][]progress // in each view
	comebacks []comeback
	stops     []stop
	rewinds   []rewind
	fetches   map[fetch]record.Time // when each was first asked for

	restored, earlier *evidence // what follows a restore, and what came before this one
}

type notice struct {
	record.Call
	record.Notice
}

// of gives what the notice says of a chain, which may be nothing.
func (n notice) of(chain record.ChainID) record.Fall {
	if i := slices.IndexFunc(n.Chains, func(f record.Fall) bool { return f.ChainID == chain }); i >= 0 {
		return n.Chains[i]
	}
	return record.Fall{}
}

// claim is a validator's word that a block is at a level.
type claim struct {
	record.Call
	method string
	block  *truth.Block
	level  record.Level
}

func gather(r *record.Record) *evidence {
	e := &evidence{Record: r, Truth: truth.New(), named: map[*truth.Block][]notice{}, statuses: map[string][]*record.Status{}}
	e.gatherNotices()
	for _, m := range r.Moments {
		e.follow(&m.Contest)
		e.Apply(m)
	}
	slices.SortFunc(r.Statuses, func(a, b record.Status) int { return cmp.Compare(a.Received, b.Received) })
	for i, s := range r.Statuses {
		e.statuses[s.Validator] = append(e.statuses[s.Validator], &r.Statuses[i])
	}
	e.gatherNamed()
	e.gatherClaims()
	e.gatherHalts()
	e.gatherProgress()
	e.gatherComebacks()
	e.gatherRewinds()
	e.gatherStops()
	e.gatherFetches()
	if r.Restored != nil {
		e.restored = gather(r.Restored)
		e.restored.earlier = e
	}
	return e
}

func (e *evidence) gatherNotices() {
	first := map[uint64]notice{}
	for _, p := range e.Pages {
		for _, n := range p.Notices {
			if known, ok := first[uint64(n.Number)]; !ok || p.Received < known.Received {
				first[uint64(n.Number)] = notice{p.Call, n}
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(first)) {
		e.notices = append(e.notices, first[number])
	}
}

func (e *evidence) gatherNamed() {
	for _, n := range e.notices {
		for _, fall := range n.Chains {
			if b := e.block(fall.FirstReplaced); b != nil {
				e.named[b] = append(e.named[b], n)
			}
		}
	}
}

func (e *evidence) gatherClaims() {
	for _, s := range e.Statuses {
		for _, chain := range s.Chains {
			for level, head := range chain.Heads {
				if !head.Null() {
					e.claims = append(e.claims, claim{s.Call, "belay_status", e.block(head), level})
				}
			}
		}
	}
	for _, r := range e.Reports {
		if r.Status == "live" {
			e.claims = append(e.claims, claim{r.Call, "belay_block", e.Blocks[r.Asked], r.Level})
		}
	}
	for _, h := range e.Heads {
		if h.Method != "supervisor_finalizedL1" && !h.Block.Null() {
			e.claims = append(e.claims, claim{h.Call, h.Method, e.block(h.Block), h.Level})
		}
	}
}

// block is nil unless both hash and number are right.
func (e *evidence) block(ref record.Ref) *truth.Block {
	if b := e.Blocks[ref.Hash]; b != nil && b.Ref() == ref {
		return b
	}
	return nil
}

// ever tells whether something was true at some time in a period.
func (e *evidence) ever(from, to record.Time, was func(*truth.View) bool) bool {
	views := e.During(from, to)
	for i := len(views) - 1; i >= 0; i-- {
		if was(views[i]) {
			return true
		}
	}
	return false
}

// reached tells whether a block was at a level at some time in a period.
func (e *evidence) reached(b *truth.Block, level record.Level, from, to record.Time) bool {
	return e.ever(from, to, func(v *truth.View) bool { return v.Level[level].Covers(b) })
}

// fallen tells whether a block was invalid, or off the canonical chain, at some time in a period.
func (e *evidence) fallen(b *truth.Block, from, to record.Time) bool {
	return b != nil && e.ever(from, to, func(v *truth.View) bool {
		return b.Published <= v.At && !v.Level[record.LocalUnsafe].Covers(b)
	})
}

// undone tells whether anyone had a notice that replaced b or an ancestor
// before a call was sent, and b had not returned when it was answered.
func (e *evidence) undone(b *truth.Block, call record.Call) bool {
	for first := b; first != nil && (first.Doomed != record.Never || first.RolledBack != record.Never || !e.Now().Canonical.Covers(first)); first = first.Below() {
		for _, n := range e.named[first] {
			if n.Received < call.Sent && !e.returned(b, n, call.Received) {
				return true
			}
		}
	}
	return false
}

// returned tells whether b came back, between a notice that undid it and a time. It must be sound, unless the notice abandoned
// its chain: that is told only on its return which of its blocks consumed what fell, so they may come back until it is.
func (e *evidence) returned(b *truth.Block, n notice, by record.Time) bool {
	fall := n.of(b.Chain)
	abandoned, last := fall.RebuildOn.Null(), e.block(fall.LastReplaced)
	for last != nil && b.Number > 0 && !last.Covers(b) {
		b = b.Below() // What is built on the replaced blocks comes back with them.
	}
	return e.postedLate(b, n) || e.ever(n.Received, by, func(v *truth.View) bool {
		return v.Restores(b, last) && (abandoned || v.Level[record.LocalUnsafe].Covers(b))
	})
}

// before gives, of each validator, the last status that was received before a time.
func (e *evidence) before(at record.Time) (last []*record.Status) {
	for _, name := range e.Validators {
		all := e.statuses[name]
		if i := sort.Search(len(all), func(i int) bool { return all[i].Received >= at }); i > 0 {
			last = append(last, all[i-1])
		}
	}
	return last
}

// noticeKnown gives the highest number of a notice that anyone had received or been told of before a time.
func (e *evidence) noticeKnown(at record.Time) (number uint64) {
	for _, n := range slices.Backward(e.notices) {
		if n.Received < at {
			number = uint64(n.Number)
			break
		}
	}
	for _, s := range e.before(at) {
		number = max(number, uint64(s.Notice))
	}
	return number
}

// answeredAfter gives when any validator first answered a status that was asked after a time.
func (e *evidence) answeredAfter(at record.Time) record.Time {
	for _, s := range e.Statuses[sort.Search(len(e.Statuses), func(i int) bool { return e.Statuses[i].Received >= at }):] {
		if s.Sent >= at {
			return s.Received
		}
	}
	return record.Never
}

// anyBlock gives the first block, in the order built, that fits. Doctors use it.
func (e *evidence) anyBlock(fits func(*truth.Block) bool) *truth.Block {
	for _, m := range e.Moments {
		for _, built := range m.Built {
			if b := e.Blocks[built.Hash]; b.Chain != record.Settlement && fits(b) {
				return b
			}
		}
	}
	return nil
}

func checks(e *evidence) []record.Check        { return e.Checks }
func statuses(e *evidence) []record.Status     { return e.Statuses }
func pages(e *evidence) []record.Page          { return e.Pages }
func reports(e *evidence) []record.BlockReport { return e.Reports }
func gates(e *evidence) []record.Gate          { return e.Gates }
func notices(e *evidence) []notice             { return e.notices }
func claims(e *evidence) []claim               { return e.claims }
