package rules

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
	"github.com/meridian-network/belay/audit/world"
)

// This file has every allowance that a rule makes, once, under the words of docs/guarantees/promises.md that give it.

// The promised bounds.
const (
	cascadeBound           = 10 * time.Second
	silenceBound           = time.Second
	healthyLag             = time.Second
	clockError             = 2 * time.Second
	frozenAfter            = 4 // block times
	frozenAfterAtLeast     = 8 * time.Second
	settlementSilenceBound = 8 * time.Second
	waitBound              = 8 * time.Second
	rejoinBound            = 15 * time.Second
	recoveryBound          = 20 * time.Second
	lowHeadLasts           = 8 * time.Second
	readingBound           = 2 * time.Second
	floodBound             = 2 * time.Second
)

// earliest gives the earliest time whose truth about some chains may be the answer to a call.
//
// "An answer is judged at some moment between its sending and its receipt."
// "An answer or a notice may trail the truth by the lag of `agree` healthy nodes or, lacking those, of any that are heard."
func (e *evidence) earliest(call record.Call, chains ...record.ChainID) record.Time {
	at := call.Sent
	for _, chain := range chains {
		at = min(at, e.trailsTo(chain, call.Sent), e.beforeReturn(chain, call))
	}
	// A decree is in the truth from when it was sent, and takes effect at some moment until its acknowledgement.
	for _, d := range e.Decrees {
		if d.Sent < call.Received && call.Sent < d.Received {
			at = min(at, d.Sent)
		}
	}
	return at
}

// postedLate tells whether a notice rolled a block back before settlement's trailing nodes had shown its batch. The block
// returns "once it is posted". Answers trail with those nodes, so it may do so even if settlement has dropped the batch by then.
func (e *evidence) postedLate(b *truth.Block, n notice) bool {
	shown := e.trailsTo(record.Settlement, n.Received)
	return e.ever(shown, n.Received, func(v *truth.View) bool { return v.Settled.Covers(b) }) && !e.calledInvalid(b, n.Number)
}

// unposted tells whether no batch held a block in a call, or in the second before, for which a validator may go by what it has heard.
// A batch that settlement had dropped by then does not count.
func (e *evidence) unposted(b *truth.Block, call record.Call) bool {
	if b.Posted > call.Received {
		return true
	}
	call.Sent -= silenceBound
	return !e.ever(e.earliest(call, record.Settlement), call.Received, func(v *truth.View) bool { return v.Posted(b) })
}

// progress is how far a node had come in some view.
type progress struct {
	caughtUp int         // the last view whose head it has shown
	moved    record.Time // when its head last changed
}

// gatherProgress measures each node's lag from the heads that it showed, so a scene cannot claim more than it caused.
func (e *evidence) gatherProgress() {
	e.progress = map[record.Node][]progress{}
	for _, n := range record.AllNodes() {
		var p progress
		var last *truth.Block
		for i, v := range e.Views {
			head := e.Blocks[v.Shown[n]]
			if head != nil && head != last {
				last, p.moved = head, v.At
			}
			for j := i; head != nil && j > p.caughtUp; j-- {
				if head.Covers(e.Views[j].Published[n.Chain]) {
					p.caughtUp = j
				}
			}
			e.progress[n] = append(e.progress[n], p)
		}
	}
}

// trailsTo gives the time whose truth a chain's nodes showed at a later one.
func (e *evidence) trailsTo(chain record.ChainID, at record.Time) record.Time {
	i, blockTime := e.Index(at), record.Setups[chain].BlockTime
	var heard []record.Time
	for _, n := range chain.Nodes() {
		p, head := e.progress[n][i], e.Blocks[e.Views[i].Shown[n]]
		// A validator times a freeze from the poll that saw the last block, which comes within a tick.
		if head == nil || madeUp(head) || blockTime > 0 && at > p.moved+max(frozenAfter*blockTime, frozenAfterAtLeast)+world.Tick {
			continue
		}
		heard = append(heard, min(at, e.until(p.caughtUp)))
	}
	slices.Sort(heard)
	if enough := len(heard) - chain.Agree(); enough >= 0 && at-heard[enough] <= healthyLag {
		return heard[enough]
	}
	return slices.Min(append(heard, at))
}

// until gives the last instant of a view.
func (e *evidence) until(view int) record.Time {
	if view+1 == len(e.Views) {
		return record.Never
	}
	return e.Views[view+1].At - 1
}

// comeback is when the nodes of an abandoned chain answered again, and when each validator first showed that it heard them.
type comeback struct {
	chain record.ChainID
	at    record.Time
	heard map[string]record.Time
}

func (e *evidence) gatherComebacks() {
	for i, v := range e.Views[1:] {
		for _, chain := range e.Views[i].Abandoned {
			if slices.Contains(v.Abandoned, chain) {
				continue
			}
			back := comeback{chain, e.until(i), map[string]record.Time{}}
			for _, name := range e.Validators {
				if first := slices.IndexFunc(e.statuses[name], func(s *record.Status) bool { return s.Sent > v.At && hears(s, chain) }); first >= 0 {
					back.heard[name] = e.statuses[name][first].Received
				}
			}
			e.comebacks = append(e.comebacks, back)
		}
	}
}

func hears(s *record.Status, chain record.ChainID) bool {
	return slices.ContainsFunc(s.Chains, func(c record.ChainStatus) bool {
		healthy := slices.DeleteFunc(slices.Clone(c.Nodes), func(n record.NodeStatus) bool { return n.State != "healthy" })
		return c.ChainID == chain && !c.Silent && len(healthy) >= chain.Agree()
	})
}

// beforeReturn gives the last instant of a chain's abandon, if the validator had not yet heard it return, and otherwise Never.
//
// "Until it returns the abandon goes on." A node is healthy "for a validator" only while it is "heard by that validator".
// The validator's own status says when that was, so it is believed only for as long as recovery may take.
func (e *evidence) beforeReturn(chain record.ChainID, call record.Call) record.Time {
	for _, back := range e.comebacks {
		if back.chain == chain && back.at < call.Sent && call.Sent < min(back.heard[call.Validator], back.at+recoveryBound) {
			return back.at
		}
	}
	return record.Never
}

// stop is a time in which the cascade's clock stood still: for every chain, or for what concerns one.
type stop struct {
	begin, end record.Time
	chain      record.ChainID
}

// gatherStops counts a quorum as back when any validator answers. "Rejoining takes at most 15 s."
func (e *evidence) gatherStops() {
	for _, f := range e.Faults {
		if f.Outage {
			e.stops = append(e.stops, stop{f.Begin, min(f.End+rejoinBound, e.answeredAfter(f.End)), 0})
		}
		if f.Unreached != 0 {
			e.stops = append(e.stops, stop{f.Begin, f.End, f.Unreached})
		}
	}
	slices.SortFunc(e.stops, func(a, b stop) int { return cmp.Compare(a.begin, b.begin) })
}

// rewind is a chain's leaving of some blocks, of its own accord.
type rewind struct {
	chain record.ChainID
	// rivalAt is when it published the first block in their place.
	at, rivalAt record.Time
	announced   bool
}

// isLowHead tells whether, for a time, only a low head showed it.
func (r rewind) isLowHead() bool { return r.rivalAt > r.at && !r.announced }

func (e *evidence) gatherRewinds() {
	for i, v := range e.Views[1:] {
		for _, chain := range record.Chains {
			left, later := e.Views[i].Published[chain], e.Views[i+1:]
			if left.RolledBack != v.At || v.Published.Covers(left) {
				continue
			}
			r := rewind{chain: chain, at: v.At, rivalAt: e.End}
			if k := slices.IndexFunc(later, func(v *truth.View) bool { return !left.Covers(v.Published[chain]) }); k >= 0 {
				r.rivalAt = later[k].At
			}
			r.announced = slices.ContainsFunc(e.Announcements, func(a record.Announcement) bool { return a.Last == left.Hash })
			e.rewinds = append(e.rewinds, r)
		}
	}
}

// unmarkedLowHeadWaits gives when the clock starts for blocks that fell at some time, as one of some chains had left blocks.
//
// "If none is marked, a low head is only a doubt." The clock then starts "at the first rival block".
// The notice waits for that block's child too, and no time is allowed for that.
func (e *evidence) unmarkedLowHeadWaits(fell record.Time, concerned []record.ChainID) record.Time {
	start := fell
	for _, r := range e.rewinds {
		if r.at <= fell && r.isLowHead() && !record.Setups[r.chain].Marked && slices.Contains(concerned, r.chain) {
			start = max(start, r.rivalAt)
		}
	}
	return start
}

// unpostedAt gives when settlement can first show that it had no batch at some time. That is the known issue settlement-overdue.
//
// Its blocks here may share a timestamp, so the next is always due, and "the notice waits until its next block is read".
// That block must be dated after the 2 s by which clocks may be slow. A validator polls within a tick.
func (e *evidence) unpostedAt(at record.Time) record.Time {
	date := e.Began.Add(at + world.Tick + clockError)
	for _, v := range e.During(at, record.Never) {
		if !time.Unix(int64(v.Published[record.Settlement].Time), 0).Before(date) {
			return v.At
		}
	}
	return e.End
}

// afterLowHead puts off the deadline of a notice that only a low head proves. Its 8 s leave no time for that block.
func (e *evidence) afterLowHead(start, end record.Time) record.Time {
	for _, r := range e.rewinds {
		if r.at == start && r.isLowHead() && r.rivalAt > r.at+lowHeadLasts && record.Setups[r.chain].Marked {
			end = max(end, e.unpostedAt(r.at+lowHeadLasts)+time.Second)
		}
	}
	return end
}

// awaitsNotice tells whether a block is, or rests on, one that replaced others whose notice could not yet be given at some time.
//
// "A chain drops blocks that may have been sent to settlement: retry for at least a second before the notice."
func (e *evidence) awaitsNotice(b *truth.Block, at record.Time) bool {
	return slices.ContainsFunc(e.rewinds, func(r rewind) bool {
		recent := r.at <= b.Published && at < r.at+cascadeBound
		return recent && at < e.unpostedAt(r.at) && restsOnRebuilt(b, r, map[*truth.Block]bool{})
	})
}

func restsOnRebuilt(b *truth.Block, r rewind, seen map[*truth.Block]bool) bool {
	if b == nil || b.Published < r.at || seen[b] {
		return false
	}
	seen[b] = true
	below := func(s *truth.Block) bool { return restsOnRebuilt(s, r, seen) }
	return b.Chain == r.chain || below(b.Below()) || slices.ContainsFunc(b.Sources, below)
}

// floodedDeadline is for a rollback's notice, which "a flood delays by under 2 s". One of those seconds is settlement's.
func (e *evidence) floodedDeadline(rolledBack record.Time) record.Time {
	return max(rolledBack+floodBound, e.unpostedAt(rolledBack+floodBound-healthyLag)+world.Tick)
}

// deadline gives when the cascade's clock, started at a time, runs out.
//
// "It stops only while there is no quorum, or no validator with a quorum can reach the source or the chain concerned."
// Two decisions may also wait for a chain's next block. Here that comes within a second, and no time is allowed for it.
func (e *evidence) deadline(start record.Time, concerned []record.ChainID) record.Time {
	end, counted := start+cascadeBound, start
	for _, s := range e.stops {
		if (s.chain == 0 || slices.Contains(concerned, s.chain)) && s.begin < end && s.end > counted {
			end += s.end - max(counted, s.begin)
			counted = s.end
		}
	}
	return end
}

// afterReading puts off the deadline of a notice that must know what is posted, if settlement was then unread. That is
// the known issue settlement-overdue. The notice comes within 2 s of settlement's first block after the outage.
func (e *evidence) afterReading(end record.Time) record.Time {
	for _, s := range e.stops {
		if s.chain != record.Settlement || s.begin >= end {
			continue
		}
		grown := func(v *truth.View) bool { return v.Published[record.Settlement].Published > s.end }
		if i := slices.IndexFunc(e.Views, grown); i >= 0 {
			end = max(end, e.Views[i].At+readingBound)
		}
	}
	return end
}

// lateConsumerWaits gives when a block's clock starts, if all its fallen sources had had their notices. Otherwise it is zero.
//
// "A consumer that is published after the notice is retry until its source builds a new block or is abandoned."
func (e *evidence) lateConsumerWaits(b *truth.Block) record.Time {
	var ends []record.Time
	published := record.Call{Sent: b.Published, Received: b.Published}
	for _, source := range b.Sources {
		if !e.fallen(source, b.Published, b.Published) {
			continue
		}
		head := e.Views[e.Index(b.Published)].Published[source.Chain]
		rebuilt := head.Number >= source.Number && !head.Covers(source)
		if b.Tainted || rebuilt || !e.undone(source, published) {
			return 0
		}
		later := e.During(b.Published, record.Never)
		moved := slices.IndexFunc(later, func(v *truth.View) bool {
			return v.Published[source.Chain].Published > b.Published || slices.Contains(v.Abandoned, source.Chain)
		})
		end := record.Never
		if moved >= 0 {
			end = later[moved].At
		}
		ends = append(ends, end)
	}
	if len(ends) == 0 {
		return 0
	}
	return slices.Min(ends)
}

// concerned lists the chains that must be reached to know that blocks have fallen: theirs, and those of every step back to a cause.
//
// Settlement is one "for forgeries and late consumers", and wherever a batch decides.
// It also reports whether a chain has left any of those blocks, as only settlement can show that to be unposted.
func (e *evidence) concerned(v *truth.View, fallen ...*truth.Block) (chains []record.ChainID, left bool) {
	seen := map[*truth.Block]bool{}
	for len(fallen) > 0 {
		b := fallen[0]
		if fallen = fallen[1:]; b == nil || seen[b] || b.Chain != record.Settlement && v.Level[record.LocalUnsafe].Covers(b) {
			continue
		}
		seen[b], chains = true, append(chains, b.Chain)
		if b.Chain == record.Settlement {
			continue
		}
		left = left || !v.Published[b.Chain].Covers(b)
		late := slices.ContainsFunc(b.Sources, func(s *truth.Block) bool { return e.fallen(s, b.Published, b.Published+healthyLag) })
		if b.Forged || late && !b.Circular || v.Contradicts(b) || b.Posted <= v.At && b.Doomed > v.At {
			chains = append(chains, record.Settlement)
		}
		for _, log := range b.Logs {
			if b.Forged && log.Consumes != nil {
				chains = append(chains, log.Consumes.Chain)
			}
		}
		fallen = append(append(fallen, b.Below()), b.Sources...)
	}
	return chains, left
}

// The two allowances below are the audit's own, for the rules that forbid a retry. Those forbid
// only a retry that a faulty node, another chain or a flood causes, so other causes must be told apart.

// settleTime is how long a log must have stood before a retry for it is held against Belay.
const settleTime = 2 * time.Second

// stalled tells whether any validator, or the audit, was kept from running during a call or in the second before. That is a pause.
func (e *evidence) stalled(call record.Call) bool { return follows(call, e.Stalls) }

func follows(call record.Call, stalls []record.Call) bool {
	return slices.ContainsFunc(stalls, func(s record.Call) bool { return s.Sent < call.Received && call.Sent < s.Received+time.Second })
}

// excused tells whether a stall, and not a nuisance, may have caused a retry. A validator that
// stalls in a flood has not been isolated from it. So then a stall counts only if the audit was late too.
func (e *evidence) excused(call record.Call, amid record.NuisanceKind) bool {
	return e.stalled(call) && (amid != record.Flood || follows(call, e.Starved))
}

// fetch is a block that a validator may have lost in a restart.
type fetch struct {
	restart record.Call
	chain   record.ChainID
	number  uint64
}

// lacking lists the blocks for which a check may have got retry because the validator had lost them in its last restart.
func (e *evidence) lacking(c *record.Check) (all []fetch) {
	if !strings.HasSuffix(c.Reason, "not-indexed") {
		return nil
	}
	var last record.Call
	for _, restart := range e.Starts[min(len(e.Starts), len(e.Validators)):] {
		if restart.Validator == c.Validator && restart.Sent < c.Sent {
			last = restart
		}
	}
	for _, m := range c.Messages {
		if last.Sent > 0 && slices.ContainsFunc(e.Holding(m), func(b *truth.Block) bool { return b.Published < last.Sent+rejoinBound }) {
			all = append(all, fetch{last, m.Chain, m.Number})
		}
	}
	return all
}

func (e *evidence) gatherFetches() {
	e.fetches = map[fetch]record.Time{}
	for i, c := range e.Checks {
		if lacks := e.lacking(&e.Checks[i]); len(lacks) == 1 && e.fetches[lacks[0]] == 0 {
			e.fetches[lacks[0]] = c.Received
		}
	}
}

// refetches tells whether a check got retry while the validator first fetched a block that it had lost.
//
// "A log that has left the index is fetched again from a peer or a node, and gets retry meanwhile."
// A check of several blocks does not say which was lacking. It is excused only until the validator has had time to rejoin and recover.
func (e *evidence) refetches(c *record.Check) bool {
	return slices.ContainsFunc(e.lacking(c), func(f fetch) bool {
		return c.Sent < cmp.Or(e.fetches[f], f.restart.Sent+rejoinBound+recoveryBound)+settleTime
	})
}
