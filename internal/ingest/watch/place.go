package watch

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// A batch that is only off by one must displace nothing. So no notice rests on a posted block until its header has been
// read, or the chain's nodes have said that they lack it. An error or a timeout says neither.

// conflictsTimeout is how long nodes that are heard may withhold the headers of an unbroken run of posted blocks. The next is then
// taken on trust, as a conflict's 10 s run "whether or not its blocks can be read". They do not run while the nodes are not heard, or are behind.
const conflictsTimeout = 7 * time.Second

// placing is the wait for a posted block's header.
type placing struct {
	// conflict is the block, and when it was first seen. placed is set once its place is known, or no node has it.
	conflict verdict.Suspicion
	placed   bool
	inquiry  *inquiry
	// run times the wait through one block after another, for a chain can post any number of misplaced batches.
	run verdict.Stopwatch
	// highest is the highest head that a node had at the last look.
	highest uint64
}

// unlessMisplaced returns the gate's record, or nil if that must wait for a header, or else the record that a posted block is misplaced.
func (s *chainSubject) unlessMisplaced(ctx context.Context, state *safety.State, record safety.Record) safety.Record {
	c := state.Chain(s.index)
	posted, rests := s.doubted(c, record)
	if posted != s.conflict.About {
		s.conflict, s.placed = verdict.Suspicion{About: posted, Since: time.Now()}, false
		s.endInquiry()
	} else if s.inquiry != nil && s.inquiry.nodes != s.source.Nodes() {
		s.endInquiry() // An operator has changed them.
	}
	if posted == (api.Block{}) || s.placed {
		s.run = verdict.Stopwatch{}
		return record
	}
	// After a restore no clock runs, and a mistake could undo what was final.
	conflicting, _ := c.Conflict()
	patient := c.Behind() && posted == conflicting
	if s.run.Total > conflictsTimeout && !patient {
		s.endInquiry()
		return record
	}
	if s.timeRun(c, time.Now()); s.inquiry == nil {
		s.inquiry = s.inquire(ctx, posted)
	}
	header, denied := s.inquiry.header(), s.denied(c, time.Now())
	if misplaced := state.Misplaced(s.index, posted, header.Block(), header.Parent); misplaced != nil {
		return misplaced
	}
	if s.placed = header.Block() == posted || denied && !patient; s.placed {
		s.endInquiry()
	} else if rests {
		return nil
	}
	return record
}

// doubted returns the posted block that has its place only on a batch's word, if one matters now, and whether a record rests on it.
func (s *chainSubject) doubted(c safety.Chain, record safety.Record) (posted api.Block, rests bool) {
	unread := func(number uint64) bool { return number > c.Known() && number <= c.Posted() }
	if back, sends := record.(*safety.SendBack); sends {
		// The batch was taken before the chain showed its own blocks.
		first := back.Base.Number + 1
		for k := 0; k < len(back.Headers) && c.Has(api.Block{Number: first, Hash: back.Headers[k].Hash}); k++ {
			first++
		}
		if unread(first) {
			return c.At(first).Block, true
		}
	}
	if posted, _ = c.Conflict(); posted != (api.Block{}) {
		fall, falls := record.(*safety.Fall)
		return posted, falls && fall.Posted == posted
	}
	if last := s.conflict.About; unread(last.Number) && c.Has(last) {
		return last, false // The gate may rule so again at its next look.
	}
	return api.Block{}, false
}

// heardOfLate is the window of the nodes that are heard, even if they are far away.
func heardOfLate(now time.Time) verdict.Window {
	return verdict.Window{Since: now.Add(-2 * verdict.MaxLag), Now: now}
}

// caughtUp reports whether a node is not merely behind, and so would have the block. A low head
// is a rollback whatever the truth, so one that has been reported does not show that its node has caught up.
func caughtUp(c safety.Chain, r *verdict.Reading) bool {
	if c.RolledBackOnto(r.Tip) {
		return false
	}
	return r.Tip.Number >= min(c.Height(api.LocalUnsafe), c.Known()) || r.Tip.Number > c.Height(api.Finalized) && !c.Has(r.Tip)
}

// denied reports whether every node that is heard lacks the header, though a healthy one would have it by now, and enough of them had caught up when they said so.
func (s *chainSubject) denied(c safety.Chain, now time.Time) bool {
	nodes, w, able := s.watched.Load(), heardOfLate(now), 0
	for k, r := range nodes.Readings {
		if node := nodes.pollers[k].node; !caughtUp(c, r) {
			delete(s.inquiry.caughtUp, node)
		} else if s.inquiry.caughtUp[node].IsZero() {
			s.inquiry.caughtUp[node] = now
		}
	}
	for k, r := range nodes.Readings {
		if !nodes.Heard(r, w) {
			continue
		}
		node := nodes.pollers[k].node
		at := s.inquiry.deniedAt(node)
		if at.Before(s.conflict.Due(verdict.MaxLag)) || at.Before(w.Since) {
			return false
		}
		if since := s.inquiry.caughtUp[node]; !since.IsZero() && at.After(since) {
			able++
		}
	}
	return able >= nodes.Agree
}

// timeRun counts the time since the last look, if the conflict's clock was running. It begins again while the nodes catch up.
func (s *chainSubject) timeRun(c safety.Chain, now time.Time) {
	highest := uint64(0)
	for _, r := range s.Nodes().Readings {
		highest = max(highest, r.Tip.Number)
	}
	switch {
	case s.reached(c, now):
		s.run.Look(now, verdict.MaxLag)
	case highest > s.highest:
		s.run = verdict.Stopwatch{}
	default:
		s.run.Look(now, 0)
	}
	s.highest = highest
}

// reached reports whether enough nodes are heard, and have caught up. A reading may be old if that is only because it takes long.
func (s *chainSubject) reached(c safety.Chain, now time.Time) bool {
	nodes, reached := s.watched.Load(), 0
	for k, p := range nodes.pollers {
		r := nodes.Readings[k]
		slow := nodes.Heard(r, p.lately(now)) || p.walking.Load() != nil || p.walked.lately(now)
		if (slow || nodes.Heard(r, heardOfLate(now))) && caughtUp(c, r) {
			reached++
		}
	}
	return reached >= nodes.Agree
}

// inquiry asks each node for one header, again and again, until one serves it.
type inquiry struct {
	nodes *ethrpc.NodeSet
	stop  context.CancelFunc
	// caughtUp has since when each node has been seen so. Only the reporter uses it.
	caughtUp map[*ethrpc.Node]time.Time

	mu    sync.Mutex
	found ethrpc.Header
	// denials has when each node was last asked, of the times that it said that it has no such block.
	denials map[*ethrpc.Node]time.Time
}

// inquire begins an inquiry, and waits a little for the first replies.
func (s *chainSubject) inquire(ctx context.Context, posted api.Block) *inquiry {
	ctx, stop := context.WithCancel(ctx)
	q := &inquiry{nodes: s.source.Nodes(), stop: stop, caughtUp: map[*ethrpc.Node]time.Time{}, denials: map[*ethrpc.Node]time.Time{}}
	nodes := q.nodes.Nodes
	replied := make(chan struct{}, len(nodes))
	for _, node := range nodes {
		go func() {
			q.ask(ctx, node, posted)
			for replied <- struct{}{}; sleep.For(ctx, pollPace); {
				q.ask(ctx, node, posted)
			}
			s.tell.Send()
		}()
	}
	brief, cancel := context.WithTimeout(ctx, verdict.MaxLag)
	defer cancel()
	for range nodes {
		select {
		case <-replied:
		case <-brief.Done():
		}
	}
	return q
}

func (q *inquiry) ask(ctx context.Context, node *ethrpc.Node, posted api.Block) {
	asked := time.Now()
	header, err := node.Header(ctx, posted.Hash)
	q.mu.Lock()
	defer q.mu.Unlock()
	if err == nil {
		q.found = header
		q.stop()
	} else if errors.Is(err, ethrpc.ErrNotFound) {
		q.denials[node] = asked
	}
}

// header is zero until a node has served it.
func (q *inquiry) header() ethrpc.Header {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.found
}

func (q *inquiry) deniedAt(node *ethrpc.Node) time.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.denials[node]
}

func (p *placing) endInquiry() {
	if p.inquiry != nil {
		p.inquiry.stop()
		p.inquiry = nil
	}
}
