package verdict

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
)

// The rule. Retry can be taken back and a notice cannot, so the two need different evidence.
//
//	an agreed block   when                                            Belay
//	stands            Agree nodes that are heard hold it              may say valid
//	has fallen        Agree of them show a rival that has lasted, or  gives a notice
//	                  the sequencer's node has stayed below it
//	is in doubt       otherwise                                       says retry
//
// A node is heard while it answers and is not frozen. Nodes are counted against those
// configured, never against those that answer: an attacker who has one node gains
// nothing by flooding the others. A node that is behind abstains on what is above its head.
//
// The core knows of three more ways to fall, which need no node: an announced
// rewind, a batch that displaces the block, and an abandon.
const (
	// MaxLag is how far a healthy node may trail its chain.
	MaxLag = time.Second
	// RivalLasts is how long a rival must be shown. An OP Stack node rewinds by first
	// making a sibling of the target its head, for up to 30 ms.
	RivalLasts = 50 * time.Millisecond
	// dipLasts is how long a head must stay low, with no rival, to count as a rollback.
	// A node that has restarted behind begins to catch up sooner.
	dipLasts = 8 * time.Second
	// frozenAfterBlocks is how many block times a head may stand still.
	frozenAfterBlocks = 4

	// Before a rival is believed, settlement gets settlementGrace to say that the old block is
	// posted. While its blocks are being recorded, each step of that gets settlementCatchUp.
	settlementGrace   = 250 * time.Millisecond
	settlementCatchUp = 5 * time.Second
)

// Stands reports whether a block stands.
func (n *Nodes) Stands(b api.Block, w Window) bool {
	return n.Concur(w, func(r *Reading) bool { return r.Has(b) })
}

// StandsThrough returns the highest agreed block that stands.
func (n *Nodes) StandsThrough(agreed Agreed, w Window) (number uint64, any bool) {
	return n.highest(w, func(r *Reading) (uint64, bool) { return r.shares(agreed.Final, agreed.Top, agreed.At) })
}

// Ruling says what a chain's agreed branch should become.
type Ruling struct {
	// Branch is what the chain is to be reported to show, if Report is set.
	Branch
	Report bool
	// Fallen is the first agreed block that Branch lacks, or 0 if it lacks none.
	Fallen uint64
	// AskSettlement is set if a ruling waits for a later reading of settlement.
	AskSettlement bool
}

// Rule says which agreed blocks have fallen, and which new ones are to be agreed. For settlement
// itself, the argument of that name is ignored.
func (n *Nodes) Rule(agreed Agreed, settlement Settlement, now time.Time) Ruling {
	// A reading from before the last change to the branch may be older than the one that caused it.
	n = n.at(agreed.Revision)
	w := Lately(now)
	shown, any := n.Concurred(agreed, w)
	to, dipped := n.dipped(agreed, w)
	if any {
		if rival := shown.rival(agreed); rival != (api.Block{}) {
			return n.ruleOnRival(shown, rival, agreed, settlement, w)
		}
		// Replicas keep blocks that have fallen, and those must not hide a further rewind.
		if shown.Head().Number > agreed.Top && (!dipped || agreed.isNew(shown.Head())) {
			return Ruling{Branch: shown, Report: true}
		}
	}
	if dipped {
		return Ruling{Branch: agreed.upTo(to), Report: true, Fallen: to + 1}
	}
	// Nothing is new, though the core may not know that the chain has reached its settled head.
	return Ruling{Branch: shown, Report: any && shown.Head().Number == agreed.Top}
}

// at returns the nodes with only the readings taken at a revision.
func (n *Nodes) at(revision uint64) *Nodes {
	current := *n
	current.Readings = slices.Clone(n.Readings)
	for k, r := range current.Readings {
		if r.Revision != revision {
			current.Readings[k] = new(Reading)
		}
	}
	return &current
}

func (n *Nodes) ruleOnRival(shown Branch, rival api.Block, agreed Agreed, settlement Settlement, w Window) Ruling {
	fallen := Ruling{Branch: shown, Report: true, Fallen: rival.Number}
	told := agreed.Owed != nil && agreed.Owed.FirstReplaced == rival && agreed.Live == agreed.Posted
	if rival.Number > agreed.Live || told {
		return fallen // It replaces only invalid blocks, or only posted ones and the chain has been told so. No notice can follow.
	}
	var seen time.Time
	lasted := n.Concur(w, func(r *Reading) bool {
		if r.rival.value != rival || r.Asked.Sub(r.rival.at) < r.rivalMustLast(agreed) {
			return false
		}
		// A node that froze a moment ago goes on showing what its chain has left, for longer than one that trails.
		if r.mayTrail && n.movesOften() && r.moved.Before(r.rival.at.Add(MaxLag)) {
			return false
		}
		if seen.IsZero() || r.rival.at.Before(seen) {
			seen = r.rival.at
		}
		return true
	})
	switch {
	case !lasted:
		return Ruling{}
	case agreed.settlement != nil || settlement.allowsFall(rival.Number <= agreed.Posted, seen, w.Now):
		return fallen
	}
	return Ruling{AskSettlement: true}
}

// rivalMustLast is longer where a rival has an innocent explanation: the node may be trailing
// its chain, or may be on its way to the block that the chain was told to rebuild on.
func (r *Reading) rivalMustLast(agreed Agreed) time.Duration {
	obeying := agreed.Owed != nil && r.Tip == r.rival.value && r.Tip.Number == agreed.Owed.RebuildOn.Number
	if r.mayTrail || obeying {
		return MaxLag
	}
	return RivalLasts
}

// allowsFall keeps the outcome from depending on whether Belay hears first from a chain or from settlement.
//
// If a chain leaves a posted block, either it is astray or it has followed a reorganization that
// Belay has yet to hear of. Only settlement can say which, so nothing happens until it does.
// If it leaves an unposted block, a batch with that block may be on its way to the agreed log.
// That is waited for, but not for ever: a rollback must be reported even while settlement is down.
func (s Settlement) allowsFall(posted bool, rivalSeen, now time.Time) bool {
	if posted {
		w := Window{Since: rivalSeen.Add(MaxLag), Now: now}
		return s.stands(w) && s.recorded(w)
	}
	if s.recorded(Window{Since: rivalSeen, Now: now}) {
		return true
	}
	switch shown, any := s.Concurred(s.Agreed, Lately(now)); {
	case any && shown.Head().Number > s.Agreed.Top:
		return now.Sub(later(rivalSeen, s.Revised)) >= settlementCatchUp
	case !any && now.Sub(s.Revised) < settlementCatchUp:
		return false // Its nodes may be busy serving the next stretch of a long catch-up.
	}
	return now.Sub(rivalSeen) >= settlementGrace
}

// dipped returns the lowest block that the sequencer's node, or with none marked Agree nodes,
// has long stayed at or below. Such a node looks frozen by then, and still counts.
func (n *Nodes) dipped(agreed Agreed, w Window) (to uint64, dipped bool) {
	deciding, needed := n.Readings, n.Agree
	if n.Sequencer {
		deciding, needed = n.Readings[:1], 1
	}
	var heights []uint64
	for _, r := range deciding {
		for _, d := range slices.Backward(r.dips) {
			// Blocks are posted with no change of revision, so the reading may not know of it.
			if d.lasted >= dipLasts && !r.Asked.Before(w.Since) && r.Tip.Number >= agreed.Posted {
				heights = append(heights, d.to)
				break
			}
		}
	}
	if len(heights) < needed {
		return 0, false
	}
	slices.Sort(heights)
	return heights[needed-1], true
}
