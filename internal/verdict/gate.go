package verdict

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
)

// The gate. Retry can be taken back and a notice cannot, so the two need different evidence. Doubt
// begins at the first sign, as a block no longer stands. All that is for ever takes three steps:
//
//  1. Suspect. The latest replies suggest a conclusion, and the time is noted. They prove nothing:
//     they may be older than the agreed state, or one may be far older than another.
//  2. Ask again. Only replies to requests sent after that time are evidence, which stays true through any pause and with
//     any clock. Where a node may be trailing, it is asked MaxLag later. Where it may have frozen, its head must also
//     move. Where several nodes must concur, they must do so twice.
//  3. State the conclusion, with the revisions that it was judged on. The core applies that, or refuses it.
//
//	conclusion               its chain's nodes                    settlement's nodes
//	new blocks               show them                            -
//	rollback                 show a rival, or stay below          have no batch that is not agreed
//	announced rollback       -                                    the same
//	displaced by a batch     -                                    hold the batch, late, moving
//	sent back                show a rival, late                   the same
//	a log is absent          hold the block, late, moving         have no batch that is not agreed, late
//	settlement reorganized   -                                    show a rival
//	finality                 -                                    call the block final

// Suspicion is a conclusion about a block, and when it was first suggested. The zero Suspicion is none.
type Suspicion struct {
	About api.Block
	Since time.Time
	// borneOut, unless zero, is when the nodes first concurred on it.
	borneOut time.Time
	// shownSince, unless zero, is from when a source's nodes have shown a log absent without a break.
	shownSince time.Time
	// waited is how long it has waited for settlement, and blind how long since anything got on.
	waited, blind Stopwatch
	// had has each of settlement's nodes' first whole branch from MaxLag after it arose, or nil. needed is what they concur on.
	had    []*Reading
	needed Branch
	// overdue is set if most of the cascade's time went before it arose, as with a dip.
	overdue bool
}

// note keeps the suspicion if it is about the same block, and otherwise begins another, or none for a zero block.
func (s *Suspicion) note(about api.Block, now time.Time) {
	if about == (api.Block{}) {
		*s = Suspicion{}
	} else if about != s.About {
		*s = Suspicion{About: about, Since: now}
	}
}

// Due returns the time from which requests are evidence, if they must be sent some time late.
func (s *Suspicion) Due(late time.Duration) time.Time {
	return later(s.Since.Add(late), s.borneOut).Add(time.Nanosecond)
}

// evidence returns the window of the replies that count.
func (s *Suspicion) evidence(late time.Duration, now time.Time) Window {
	return Window{Since: later(s.Due(late), now.Add(-MaxLag)), Now: now}
}

// Proven is called when the evidence of some sources bears the suspicion out, and reports whether that is proof. The first
// time it is not, if several nodes had to concur: the validator may have been suspended between two liars' replies.
func (s *Suspicion) Proven(now time.Time, sources ...*Nodes) bool {
	if !s.borneOut.IsZero() || !slices.ContainsFunc(sources, func(n *Nodes) bool { return n.Agree > 1 }) {
		return true
	}
	s.borneOut = now
	return false
}

// Settlement is what a validator knows of settlement.
type Settlement struct {
	*Nodes
	Agreed Agreed
	// Recording is set while the validator gets on with reading settlement's blocks, or has a record of them on its way to the agreed log.
	Recording bool
	// Backlog is set while enough nodes answer, and the headers under some node's head are being read.
	Backlog bool
	// HeardElsewhere is set while another voter hears the nodes, and so may be about to record a batch.
	HeardElsewhere bool
}

// stands reports whether the agreed head stands, and with it every posted block.
func (s Settlement) stands(w Window) bool { return s.Stands(s.Agreed.At(s.Agreed.Top), w) }

func (s Settlement) recorded(w Window) bool { return s.Recorded(s.Agreed, w) }

// need notes the settlement blocks that a suspicion waits for. They stay needed if the nodes die, freeze or fall behind, but not if they show others.
func (s *Suspicion) need(settlement Settlement, w Window) {
	nodes := settlement.evenFrozen()
	if nodes.Concur(lastReplies, func(r *Reading) bool { return !s.needed.Has(r.Tip) && !r.Has(s.needed.Head()) }) {
		s.needed, s.had = Branch{}, nil
	}
	if len(s.had) != len(nodes.Readings) {
		s.had = make([]*Reading, len(nodes.Readings))
	}
	nodes.Readings = slices.Clone(nodes.Readings)
	for k, r := range nodes.Readings {
		if s.had[k] != nil {
			nodes.Readings[k] = s.had[k]
			continue
		}
		if r.peak.Has(r.Tip) {
			nodes.Readings[k] = &Reading{Reply: Reply{Branch: r.peak, Asked: r.Asked}}
		}
		// Each node is noted in its own time. One that is stuck answers long before one that has a backlog.
		if w.Now.Sub(s.Since) >= MaxLag && nodes.Heard(r, w) && r.Head() == r.Tip {
			s.had[k] = nodes.Readings[k]
		}
	}
	if shown, _ := nodes.Concurred(settlement.Agreed, lastReplies); shown.Head().Number >= s.needed.Head().Number {
		s.needed = shown
	}
}

// LookPace is how often a suspicion must be looked at.
const LookPace = 100 * time.Millisecond

// Unposted reports whether blocks that the agreed state holds to be unposted may fall as such. A batch of them may be on its
// way to the agreed log. The settlement blocks that the nodes had when the suspicion arose are waited for, as long as
// their reading gets on. Later ones are not, as they never end, and a rollback must be reported while settlement is down.
func (s *Suspicion) Unposted(settlement Settlement, now time.Time) bool {
	w, agreed := s.evidence(0, now), settlement.Agreed
	s.need(settlement, w)
	// One node may be the first to show the batch. If it is lying, that costs a second.
	ahead := func(r *Reading) bool { return agreed.lacks(r.Tip) && !settlement.hadNoMore(r, agreed, w) }
	unread := s.needed.Head() != api.Block{} && agreed.lacks(s.needed.Head())
	s.waited.Look(now, 2*LookPace)
	switch s.blind.Look(now, 2*LookPace); {
	case agreed.settlement.SettlementStale():
		return false // After a restore any block may be posted, and no clock runs.
	case !unread && settlement.recorded(w):
		return !settlement.any(Lately(now), ahead) || s.waited.Total >= MaxLag
	case unread && settlement.Recording, settlement.Backlog && s.waited.Total < backlogPatience:
		s.blind = Stopwatch{}
	case !s.overdue && (unread || settlement.HeardElsewhere):
		return s.blind.Total >= settlementPatience
	}
	return s.blind.Total >= MaxLag
}
