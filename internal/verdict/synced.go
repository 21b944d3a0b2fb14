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

// leap is a block to which a node's tags have leapt, and whether it can have been derived.
type leap struct {
	to      api.Block
	derived bool
}

// leaptAfter returns the reading's leapt after one more reply, whose safe head has been noted.
func (r SafeReading) leaptAfter(head ethrpc.SafeHead, asked time.Time) time.Time {
	switch {
	case head.Finalized == r.Finalized:
		return r.leapt
	case head.UnvettedTime > 0 && head.Finalized == head.Posted && asked.Sub(r.came) < MaxLag:
		return asked
	}
	return time.Time{}
}

// mayBeSynced reports whether a node's finalized head may be one that it has only synced to.
func (l *look) mayBeSynced(r SafeReading) bool {
	if r.Finalized.Number <= l.agreed.Posted {
		return false
	}
	if known := l.leaps[r.Node]; known.to == r.Finalized || r.leapt.IsZero() {
		return known.to == r.Finalized && !known.derived
	}
	finalTime, read := l.settlement.highest(lastReplies, func(of *Reading) (uint64, bool) {
		return of.FinalTime, of.FinalityAsked.After(r.leapt.Add(MaxLag))
	})
	if !read {
		l.Ask = append(l.Ask, r.leapt.Add(MaxLag))
		return true
	}
	if l.leaps == nil {
		l.leaps = map[uint32]leap{}
	}
	l.leaps[r.Node] = leap{r.Finalized, r.UnvettedTime <= finalTime}
	return !l.leaps[r.Node].derived
}
