package runner

import (
	"context"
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
// counts against it.
func (r *run) timeReturn(n *node, disk workload.Disk) {
	record := &history.Return{Node: string(n.name), Disk: string(disk), Started: history.Now()}
	process := n.current()
	if process == nil || r.endless {
		return
	}
	r.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(r.running, returnPatience)
		defer cancel()
		feeds := feed.Follow(ctx, r.plan, r.urls(r.Workload.ChainNodes()))
		for record.Answered == 0 && sleep.For(ctx, returnPoll) && n.current() == process {
			var answer api.Answer
			check, ok := r.newestOfAll(feeds)
			if ok && r.call(ctx, n, rpcService, &answer, "belay_check", check) == nil && answer.Verdict == api.Valid {
				record.Answered = history.Now()
				r.say("%s answers for new blocks, %d ms after its start", n.name, (record.Answered-record.Started)/history.Millisecond)
			}
		}
		r.record.Write(record)
	})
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
