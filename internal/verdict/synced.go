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

// leap is a block to which a node's tags have leapt, with its timestamp.
type leap struct {
	to        api.Block
	timestamp uint64
	// at is when they did, until it has been judged.
	at time.Time
	// derived, unless zero, is the last such block that the node can have derived.
	derived api.Block
}

// judge takes the leap for a sync only once settlement's nodes can no longer trail the rollup's.
func (p *leap) judge(settlement *Nodes) {
	finalTime := func(since time.Time) (uint64, bool) {
		return settlement.highest(lastReplies, func(r *Reading) (uint64, bool) {
			return r.FinalTime, r.FinalityAsked.After(since)
		})
	}
	if p.at.IsZero() {
		return
	}
	if final, _ := finalTime(time.Time{}); p.timestamp <= final {
		p.derived, p.at = p.to, time.Time{}
	} else if _, late := finalTime(p.at.Add(MaxLag)); late {
		p.at = time.Time{}
	}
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
	if last.judge(l.settlement.Nodes); last.at.IsZero() && last.to != r.Finalized {
		last.to, last.timestamp, last.at = r.Finalized, r.UnvettedTime, r.leapt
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
