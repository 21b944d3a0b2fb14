package watch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

// lateLog is a log that is backed up, or has just got its quorum back.
type lateLog struct {
	heldLog
	backlog  time.Duration
	wasAlone bool
}

func (l *lateLog) BacklogTime() time.Duration { return l.backlog }

func (l *lateLog) AwaitLeader(context.Context) (waited bool) {
	waited, l.wasAlone = l.wasAlone, false
	return waited
}

func TestNewsIsLeftToTheFirstValidatorWhileItsRecordMayOnlyBeLate(t *testing.T) {
	source := uselessNodes(t)
	for name, c := range map[string]struct {
		log   lateLog
		ranks []int
		waits time.Duration
	}{
		"the links have room":     {ranks: []int{1}, waits: minTurn},
		"the links are full":      {log: lateLog{backlog: 4 * time.Second}, ranks: []int{1}, waits: 8*time.Second + minTurn},
		"it is first":             {log: lateLog{backlog: 4 * time.Second}, ranks: []int{0}},
		"it was first when alone": {log: lateLog{wasAlone: true}, ranks: []int{0, 2}, waits: 2 * minTurn},
	} {
		synctest.Test(t, func(t *testing.T) {
			shared, began := agreedOn(t), time.Now()
			c.log.heads = make(chan safety.Record, 1)
			shared.Batcher, shared.Rank = &c.log, func(uint64) int { return c.ranks[0] }
			r := &reporter{Watcher: NewChain(0, source, NewSettlement(shared, source, quiet), quiet)}
			news := &safety.Head{Base: genesis, Headers: []safety.Header{{Hash: haveRead(source, 1, 0)}}}
			for ; len(c.log.heads) == 0; c.ranks = c.ranks[len(c.ranks)-1:] {
				time.Sleep(r.report(t.Context(), shared.Replica.Load().State, news))
			}
			if waited := time.Since(began); waited != c.waits {
				t.Errorf("if %s, it waits %v", name, waited)
			}
		})
	}
}
