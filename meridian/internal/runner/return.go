package runner

import (
	"context"
	"sort"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const (
	returnPoll     = 50 * time.Millisecond
	returnPatience = time.Minute
	// newFor is how long a block has been out before it is asked about, as for check_ms.
	newFor = time.Second
)

// timeReturn records how long a validator that was started just now takes to say valid,
// at cross-unsafe, for the newest block of every chain at once. Any other fault in force
// counts against it. On a route with an age, it is enough that it has found them too young.
func (r *run) timeReturn(n *node, disk workload.Disk) {
	record := &history.Return{Node: string(n.name), Disk: string(disk), Started: history.Now()}
	process := n.current()
	if process == nil || r.endless {
		return
	}
	r.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(r.running, returnPatience)
		defer cancel()
		// firstValid returns when the validator first says valid, or zero.
		firstValid := func(what string, ask func() (api.Check, bool)) history.Time {
			for sleep.For(ctx, returnPoll) && n.current() == process {
				var answer api.Answer
				check, ok := ask()
				answered := ok && r.call(ctx, n, rpcService, &answer, "belay_check", check) == nil
				if answered && (answer.Verdict == api.Valid || answer.Reason == api.ReasonTooYoung) {
					r.say("%s answers for %s, %d ms after its start", n.name, what, (history.Now()-record.Started)/history.Millisecond)
					return history.Now()
				}
			}
			return 0
		}
		var oldest sync.WaitGroup
		if r.store != nil && r.Workload.Network.History.Span > 0 {
			check := r.oldestOfAll()
			oldest.Go(func() {
				record.AnsweredOldest = firstValid("the oldest messages", func() (api.Check, bool) { return check, true })
			})
		}
		feeds := feed.FollowNew(ctx, r.plan, r.urls(r.Workload.ChainNodes()))
		record.Answered = firstValid("new blocks", func() (api.Check, bool) { return r.newestOfAll(feeds) })
		oldest.Wait()
		r.record.Write(record)
	})
}

// oldestOfAll asks about a message of each chain's oldest unexpired block, or of its anchor if all the history has expired.
func (r *run) oldestOfAll() api.Check {
	now := uint64(time.Now().Unix())
	check := api.Check{MinLevel: api.Finalized, Executing: api.Executing{Timestamp: hexutil.Uint64(now)}}
	for i, pace := range r.plan.Chains {
		expired := sort.Search(int(pace.Anchor-1), func(k int) bool {
			return pace.Timestamp(uint64(k+1))+uint64(r.Workload.Network.ExpiryWindow.Seconds()) >= now
		})
		block := r.plan.Historic(i, uint64(expired+1))
		check.Messages = append(check.Messages, r.plan.Message(block.Message(0)))
	}
	return check
}

// newestOfAll asks about a message of each chain's newest block, unless a chain lacks that block.
func (r *run) newestOfAll(feeds []*feed.Follower) (api.Check, bool) {
	now := time.Now()
	check := api.Check{MinLevel: api.CrossUnsafe, Executing: api.Executing{Timestamp: hexutil.Uint64(now.Unix())}}
	for i, f := range feeds {
		block := f.Branch().At(r.plan.Chains[i].NumberAt(now.Add(-newFor)))
		if block == nil {
			return check, false
		}
		check.Messages = append(check.Messages, r.plan.Message(block.Message(0)))
	}
	return check, true
}
