package verdict

import (
	"slices"
	"time"
)

// healthyLag is the most that a healthy node trails here.
const healthyLag = MaxLag - 2*step

type fault string

const (
	healthy   fault = "healthy"
	dead      fault = "dead"
	frozen    fault = "frozen"
	restarted fault = "restarted behind"
	climbing  fault = "catching up slowly"
	slow      fault = "three seconds behind"
	lower     fault = "three blocks lower"
	// These are lies.
	forked     fault = "on a made-up branch"
	nostalgic  fault = "on a branch that was left"
	finalizing fault = "calling its head final"
)

type timedHead struct {
	at   time.Time
	head *treeBlock
}

// source is the nodes of the chain, or of settlement.
type source struct {
	*model
	of     int
	config Nodes
	nodes  []*node
	// At outage, all its healthy nodes freeze, or all die.
	outage time.Time
	// retold is a lie that another node will tell, once it has been over for long enough to count apart.
	retold *lie
}

// lie is told by each node at most once, as liars who tell it again count together.
type lie struct {
	fault
	head    *treeBlock
	tellers []*node
}

type node struct {
	lag time.Duration
	fault
	// revived is when it last came back from the dead.
	until, revived time.Time
	// lie is the one that it tells, or nil. lied is when it last did.
	lie         *lie
	lied        time.Time
	head, final *treeBlock
	// changes has each head that it has had.
	changes []timedHead
	// shown has who got each block from it. A validator that restarts has new watches.
	shown map[*treeBlock][]*watch
	// served is when it last answered a validator. breaks has the end of each second or more in which it had not.
	// It leaves out those that a validator could not time, as its clock stood still.
	served time.Time
	breaks []time.Time
}

func (m *model) newSource(of int, genesis *treeBlock) *source {
	count := oneOf(m, 1, 2, 3, 3, 3, 5)
	s := &source{model: m, of: of, config: Nodes{Agree: count/2 + 1, BlockTime: m.pace[of], Sequencer: of == ofChain && m.chance(0.6)}}
	if m.chance(0.1) && m.pace[of] <= 4*time.Second { // A slower source must have its block time.
		s.config.BlockTime = 0
	}
	for k := range count {
		n := &node{fault: healthy, head: genesis, final: genesis, changes: []timedHead{{epoch, genesis}}, shown: map[*treeBlock][]*watch{}}
		if k > 0 || !s.config.Sequencer {
			n.lag = oneOf(m, m.upTo(healthyLag), healthyLag)
		}
		s.nodes = append(s.nodes, n)
		m.trace("%s %d trails by %v", s, k, n.lag)
	}
	m.trace("%ss: blocks every %v, %+v", s, m.pace[of], s.config)
	return s
}

func (s *source) String() string { return [...]string{"chain node", "settlement node"}[s.of] }

func (s *source) count(counts func(*node) bool) (count int) {
	for _, n := range s.nodes {
		if counts(n) {
			count++
		}
	}
	return count
}

// isLie follows the promise: "a node that honestly trails, catches up or has lost its peers is faulty, and not lying".
func (s *source) isLie(f fault) bool { return f == forked || f == nostalgic || f == finalizing }

// liars counts the nodes whose lies count together with one that begins now.
func (s *source) liars() int {
	return s.count(func(n *node) bool { return s.now.Sub(n.lied) <= MaxLag+maxReplyTime })
}

// healthy reports whether Agree nodes are honest, up to date and not frozen.
func (s *source) healthy() bool {
	return s.count(func(n *node) bool { return n.fault == healthy && !s.frozenAt(n.changes[len(n.changes)-1].at, 0) }) >= s.config.Agree
}

// lagOfHealthy returns by how much the quickest Agree healthy nodes trail the first of them, or zero if there are too few.
func (s *source) lagOfHealthy() time.Duration {
	var lags []time.Duration
	for _, n := range s.nodes {
		if n.fault == healthy {
			lags = append(lags, n.lag)
		}
	}
	if slices.Sort(lags); len(lags) < s.config.Agree {
		return 0
	}
	return lags[s.config.Agree-1] - lags[0]
}

// frozenAt reports whether a node is frozen, and has been for some time, if its head last changed at a time.
func (s *source) frozenAt(changed time.Time, lasted time.Duration) bool {
	return s.config.BlockTime > 0 && s.now.Sub(changed) >= max(4*s.config.BlockTime, 8*time.Second)+lasted
}

func (s *source) move() {
	if !s.outage.IsZero() && s.now.After(s.outage) {
		f := oneOf(s.model, dead, frozen)
		for _, n := range s.nodes {
			if n.fault == healthy && !s.isLie(f) {
				s.begin(n, f)
			}
		}
		s.trace("each healthy %s is %s", s, f)
		s.outage = time.Time{}
	}
	for k, n := range s.nodes {
		before := n.fault
		if s.harm(n); n.fault != before {
			s.trace("%s %d is %s", s, k, n.fault)
		}
		if s.follow(k, n); n.head != n.changes[len(n.changes)-1].head {
			s.trace("  %s %d shows %v", s, k, n.head)
			n.changes = append(n.changes, timedHead{s.now, n.head})
		}
	}
}

func (s *source) harm(n *node) {
	if s.isLie(n.fault) {
		n.lied = s.now
	}
	mayLie := s.liars()+1 < s.config.Agree
	switch told := s.retold; {
	case n.fault != healthy && s.now.After(n.until):
		s.heal(n)
	case n.fault != healthy:
	case told != nil && mayLie && !slices.Contains(told.tellers, n):
		if s.tell(n, told); slices.ContainsFunc(s.validators, func(v *validator) bool { return v.clockStopped }) {
			s.reached["a lie is told in turn, across a stopped clock"]++
		}
	case s.happens(time.Minute):
		f := oneOf(s.model, dead, frozen, frozen, restarted, climbing, slow, lower, forked, nostalgic, finalizing)
		if !s.isLie(f) || mayLie {
			s.begin(n, f)
		}
	}
}

func (s *source) begin(n *node, f fault) {
	switch left := s.left[s.of]; {
	case f == forked:
		s.tell(n, &lie{fault: f, head: s.make(n.head.below(s.random.IntN(3)))})
	case f == nostalgic && len(left) > 0:
		s.tell(n, &lie{fault: f, head: left[len(left)-1]})
	case f == finalizing:
		s.tell(n, &lie{fault: f, head: n.head})
	case f == restarted, f == climbing:
		n.head = n.head.below(1 + s.random.IntN(6))
		fallthrough
	case f != nostalgic:
		n.fault, n.until = f, s.now.Add(s.upTo(15*time.Second))
	}
	if s.isLie(n.fault) {
		n.lied = s.now
	}
}

func (s *source) tell(n *node, l *lie) {
	l.tellers, s.retold = append(l.tellers, n), nil
	n.fault, n.lie, n.head, n.lied, n.until = l.fault, l, l.head, s.now, s.now.Add(s.upTo(5*time.Second))
}

// heal ends a fault. A lie may pass to another node, while a validator sleeps with the first liar's reply in hand.
func (s *source) heal(n *node) {
	if n.lie != nil && s.chance(0.6) {
		s.retold = n.lie
		oneOf(s.model, s.validators...).pause(MaxLag+maxReplyTime+s.upTo(time.Second), true)
	}
	if n.fault != dead && n.fault != frozen && n.fault != restarted {
		n.head = s.truth(n).head(s.of)
	}
	if n.fault == dead {
		n.revived = s.now
	}
	n.fault, n.lie = healthy, nil
}

func (h heads) head(of int) *treeBlock { return [...]*treeBlock{h.published, h.settlement}[of] }

// truth returns the heads that have had time to reach a node.
func (s *source) truth(n *node) heads {
	return s.moments[max(0, len(s.moments)-1-int(n.lag/step))].heads
}

func (s *source) follow(k int, n *node) {
	truth := s.truth(n).head(s.of)
	switch n.fault {
	case healthy:
		// A replica follows only new blocks.
		if n.final = s.truth(n).final; k == 0 || !n.head.holds(truth.Block()) {
			n.head = truth
		}
	case climbing:
		if s.every(time.Second) {
			n.head = truth.at(n.head.Number + 1)
		}
	case slow:
		n.head = s.momentAt(s.now.Add(-3 * time.Second)).head(s.of)
	case lower:
		n.head = truth.below(3)
	case forked, nostalgic:
		if s.every(2 * time.Second) {
			n.head = s.make(n.head)
		}
	case finalizing:
		n.final = n.head
	}
}

// stayedBelow reports whether a node has stayed for some time, without rising, below a block that it had shown.
// Its head was then no lower than a floor. The stay may have ended, but not before some time.
func (s *source) stayedBelow(n *node, b *treeBlock, lasted time.Duration, floor uint64, endedAfter time.Time) bool {
	var shown bool
	var since, high time.Time
	for k, change := range n.changes {
		until := s.now
		if k+1 < len(n.changes) {
			until = n.changes[k+1].at
		}
		if change.head.holds(b.Block()) {
			high = until
		}
		switch shown = shown || change.head.holds(b.Block()); {
		case !shown || change.head.Number >= b.Number || change.head.Number < floor:
			since = time.Time{}
			continue
		case since.IsZero() || change.head.Number > n.changes[k-1].head.Number:
			since = change.at
		}
		between := func(ended time.Time) bool { return ended.After(high) && ended.Before(since.Add(lasted)) }
		if until.Sub(since) >= lasted && !until.Before(endedAfter) && !slices.ContainsFunc(n.breaks, between) {
			return true
		}
	}
	return false
}

// decide reports whether the sequencer's node is marked, and bears something out.
func (s *source) decide(bearsOut func(*node) bool) bool {
	return s.config.Sequencer && bearsOut(s.nodes[0])
}

// show notes that a validator has had a reply with a head.
func (n *node) show(head *treeBlock, to *watch) {
	for b := head; b != nil && !slices.Contains(n.shown[b], to); b = b.parent {
		n.shown[b] = append(n.shown[b], to)
	}
}

func (n *node) hasShown(b *treeBlock) bool { return len(n.shown[b]) > 0 }

// asOf returns the head that a node had at some time, and since when.
func (n *node) asOf(at time.Time) timedHead {
	k := len(n.changes) - 1
	for n.changes[k].at.After(at) {
		k--
	}
	return n.changes[k]
}
