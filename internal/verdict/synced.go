package verdict

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
)

// After an execution-layer sync, a node calls the head that it synced to safe and finalized at once, though it has
// derived none of it. So does an honest node that was away while its chain's last batch became final. Timestamps tell
// the two apart, as a block is older than its batch.
//
// Example: both tags leap to A900, which was built at 12:00. Settlement's finalized block is from 11:45, and cannot
// have A900's batch. The tags count for nothing until they move, even once settlement's finality has passed 12:00.
//
// A validator that first asks after that can no longer tell. So tags that leapt unwatched must move too, unless
// their block is over a day old. An op-node's safe head moves within 12 hours even with no batch, so that chain is dead,
// and the wait would never end.

// leapWatch is how closely a leap must have been watched: from the node's last reply before it, to the reading of
// settlement's finality that clears it.
const leapWatch = SupportAllowance

// leap is a block to which a node's tags have leapt, with its timestamp.
type leap struct {
	to        api.Block
	timestamp uint64
	// They did so after one time, which may be zero, and by another. at is zero once the leap has been judged.
	after, at time.Time
	// derived, unless zero, is the last such block that the node can have derived.
	derived api.Block
}

// judge takes the leap for a sync only once settlement's nodes can no longer trail the rollup's.
func (p *leap) judge(settlement *Nodes) {
	if p.at.IsZero() {
		return
	}
	old := p.at.Sub(time.Unix(int64(p.timestamp), 0)) > maxMeaningfulAge
	clears := func(r *Reading) bool {
		watched := Age(p.after, r.Answered) <= leapWatch
		// The clock may be wrong, so settlement must bear it out for any time of day.
		dead := old && (p.timestamp < firstDay || r.FinalTime > p.timestamp+uint64(maxMeaningfulAge.Seconds()))
		return p.timestamp <= r.FinalTime && (watched || dead)
	}
	late := func(r *Reading) bool { return r.FinalityAsked.After(p.at.Add(MaxLag)) }
	if settlement.Concur(lastReplies, clears) {
		p.derived, p.at = p.to, time.Time{}
	} else if settlement.Concur(lastReplies, late) {
		p.at = time.Time{}
	}
}

// seesFinalMove reports whether the node's finalized head has changed between its last reply and another. A node that
// is starting names no blocks, though it may have synced long before.
func (r SafeReading) seesFinalMove(head ethrpc.SafeHead) bool {
	differs := head.UnvettedTime != r.UnvettedTime || (head.Finalized != r.Finalized && !r.Lowered)
	wasBelow := r.Posted != noBlock && r.Posted.Number < head.Finalized.Number
	return differs && (r.Finalized != noBlock || wasBelow)
}

// leaptAfter returns the reading's leapt after one more reply, whose safe head has been noted.
func (r SafeReading) leaptAfter(head ethrpc.SafeHead, asked time.Time) time.Time {
	wasSafe := head.Posted.Number // Each tag takes a request, so either may be the newer.
	if asked.Sub(r.came) < MaxLag || r.came.Equal(r.Asked) {
		wasSafe = min(wasSafe, r.before.Number)
	}
	switch {
	case head.Finalized == r.Finalized:
		return r.leapt
	case head.UnvettedTime > 0 && head.Finalized.Number > wasSafe:
		return asked
	}
	return time.Time{}
}

// derivedFinal returns a node's finalized head, unless it may only have synced to that. Then it returns an earlier
// one, or zero. One leap is judged at a time, as they may come faster than settlement is read.
func (l *look) derivedFinal(r SafeReading) api.Block {
	last := l.leaps[r.Node]
	if r.Finalized.Number <= l.agreed.Posted || (r.leapt.IsZero() && last.to != r.Finalized) {
		return r.Finalized
	}
	moved := last.to != r.Finalized || last.timestamp != r.UnvettedTime // Only the timestamp shows a lowered head move.
	if last.judge(l.settlement.Nodes); last.at.IsZero() && moved {
		last.to, last.timestamp, last.after, last.at = r.Finalized, r.UnvettedTime, r.finalMoved, r.leapt
		last.judge(l.settlement.Nodes)
	}
	if !last.at.IsZero() {
		l.Ask = append(l.Ask, last.at.Add(MaxLag))
	}
	if l.leaps == nil {
		l.leaps = map[uint32]leap{}
	}
	l.leaps[r.Node] = last
	return last.derived
}

// noteUnvetted is given the highest block that the nodes' finalized heads bear out, and sees whether they claim more.
func (l *look) noteUnvetted(vetted uint64) {
	claimed, _ := l.nodes.safeThrough(l.agreed.span(), func(r SafeReading) api.Block {
		if r.Asked.Before(Lately(l.now).Since) || r.Posted.Number < r.Finalized.Number {
			return noBlock
		}
		return r.Finalized
	})
	about := noBlock
	if claimed > vetted && l.isNewlyPosted(claimed) {
		about = l.agreed.At(claimed)
	}
	l.unvetted.note(about, l.now)
	l.Unvetted = l.unvetted
}
