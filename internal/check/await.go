package check

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/rpc/admit"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

const (
	// A doubt can end with no change in the agreed state, so a held check that this validator is
	// unsure of is made again after a pause. That grows with their number: while a chain is dead,
	// most checks are in doubt, and repeating them all would leave no time for the rest.
	minDoubtPause   = 10 * time.Millisecond
	pausePerDoubted = 20 * time.Microsecond
	// lookPace is how often any held check is looked at, in case what it waits for moved none of its chains' heads.
	lookPace = 500 * time.Millisecond
)

// Await returns those of the held questions that are worth checking again, once there are any.
func (c *Checker) Await(ctx context.Context, questions []Question, last []api.Answer) (ripe []int) {
	wake := latest.NewPrompt()
	defer c.waiting.subscribe(wake, topicsOf(c.Replica.Load().State, questions, last))()
	state := c.Replica.Load().State
	var doubtOver <-chan time.Time
	if doubted := int64(len(indexesOf(last, api.Reason.Unsure))); doubted > 0 {
		doubtOver = time.After(c.waiting.doubt(questions[0].Account, doubted))
		defer c.waiting.doubt(questions[0].Account, -doubted)
	}
	unindexed := indexesOf(last, func(r api.Reason) bool { return r == api.ReasonNotIndexed || r == api.ReasonFetching })
	sure := indexesOf(last, func(r api.Reason) bool { return !r.Unsure() })
	candidates := slices.Compact(slices.Sorted(slices.Values(slices.Concat(unblocked(state, questions, last, sure), unindexed))))
	for {
		if lookIsDue(questions, time.Now()) {
			candidates = sure
		}
		var indexed <-chan struct{}
		if f := c.sources.Load(); f != nil && len(unindexed) > 0 {
			indexed = f.Logs.Index.Changed()
		}
		if ripe = c.changed(admit.TurnOf(ctx), questions, last, candidates); len(ripe) > 0 {
			return ripe
		}
		turn, woken := admit.Pause(ctx), false
		select {
		case <-wake:
			woken = true
		case <-time.After(time.Until(questions[0].NextLook)):
		case <-indexed:
			candidates = unindexed
		case <-doubtOver:
			ripe = indexesOf(last, api.Reason.Unsure)
		case <-ctx.Done():
		}
		if turn.Resume(); len(ripe) > 0 || ctx.Err() != nil {
			return ripe
		}
		if before := state; woken {
			if state, candidates = c.Replica.Load().State, sure; state.LatestNotice() == before.LatestNotice() {
				candidates = unblocked(state, questions, last, sure)
			}
		}
	}
}

// lookIsDue reports whether to look at all the held checks of a request, and then notes when to look next. The
// questions keep that time, since Await begins anew every few milliseconds while any one of them is in doubt.
func lookIsDue(questions []Question, now time.Time) bool {
	next := questions[0].NextLook
	if now.Before(next) {
		return false
	}
	for k := range questions {
		questions[k].NextLook = now.Add(lookPace)
	}
	return !next.IsZero()
}

// awaitedLevel returns the level that every block of a held check must reach before it can be valid, or its
// messages all be known. It is zero if the check waits for something else.
func awaitedLevel(question *Question, last api.Answer) api.Level {
	switch last.Reason {
	case api.ReasonBelowLevel:
		return question.MinLevel
	case api.ReasonNotSeen:
		return min(question.MinLevel, api.CrossUnsafe)
	}
	return 0
}

// unblocked leaves out the candidates with a block that is still below its awaited level. Those
// can turn invalid meanwhile, but nearly always by a notice, after which all are looked at.
func unblocked(state *safety.State, questions []Question, last []api.Answer, candidates []int) (left []int) {
	for _, k := range candidates {
		level := awaitedLevel(&questions[k], last[k])
		if level == 0 || !slices.ContainsFunc(questions[k].Claims, func(claim message.Claim) bool {
			i, known := state.IndexOf(claim.ChainID)
			return known && claim.BlockNumber > state.Chain(i).Height(level)
		}) {
			left = append(left, k)
		}
	}
	return left
}

func indexesOf(answers []api.Answer, picks func(api.Reason) bool) (indexes []int) {
	for k, answer := range answers {
		if picks(answer.Reason) {
			indexes = append(indexes, k)
		}
	}
	return indexes
}

// changed returns those of some questions that would get another answer now. It asks no quorum and no node.
func (c *Checker) changed(turn *admit.Turn, questions []Question, last []api.Answer, candidates []int) (changed []int) {
	if len(candidates) == 0 {
		return nil
	}
	q := c.NewInquiry()
	if q == nil || !q.use(c.Replica.Load()) {
		return nil
	}
	q.Logs.Yield = turn.Yield
	for _, k := range candidates {
		if q.Answer(&questions[k]).Reason != last[k].Reason {
			changed = append(changed, k)
		}
	}
	return changed
}

// topic is what a held check waits for: a change to one chain's head at a level.
type topic struct {
	chain int
	level api.Level
}

func topicsOf(state *safety.State, questions []Question, last []api.Answer) map[topic]struct{} {
	topics := map[topic]struct{}{}
	for k := range questions {
		level := awaitedLevel(&questions[k], last[k])
		if level == 0 || questions[k].Posted {
			level = api.LocalUnsafe
		}
		for _, claim := range questions[k].Claims {
			if i, known := state.IndexOf(claim.ChainID); known {
				topics[topic{i, level}] = struct{}{}
			}
		}
	}
	return topics
}

// waiting wakes held checks. Thousands wait for settlement at any time, and waking
// them all for each record would cost more than answering every other check.
type waiting struct {
	mu sync.Mutex
	// waiters has each topic's checks by ticket, and tickets counts those given out.
	waiters map[topic]map[uint64]latest.Prompt
	tickets uint64
	// doubted counts the held checks that this validator is unsure of, by account, so that none can lengthen another's pause.
	doubted map[common.Hash]int64
}

// doubt adds to the count of an account's held checks in doubt, and returns the pause after which they are made again.
func (w *waiting) doubt(account common.Hash, checks int64) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.doubted == nil {
		w.doubted = map[common.Hash]int64{}
	}
	if w.doubted[account] += checks; w.doubted[account] == 0 {
		delete(w.doubted, account)
	}
	return max(minDoubtPause, pausePerDoubted*time.Duration(w.doubted[account]))
}

func (w *waiting) subscribe(wake latest.Prompt, topics map[topic]struct{}) (unsubscribe func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waiters == nil {
		w.waiters = map[topic]map[uint64]latest.Prompt{}
	}
	w.tickets++
	ticket := w.tickets
	for t := range topics {
		if w.waiters[t] == nil {
			w.waiters[t] = map[uint64]latest.Prompt{}
		}
		w.waiters[t][ticket] = wake
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		for t := range topics {
			delete(w.waiters[t], ticket)
		}
	}
}

// Notify tells the held checks that the agreed state has changed.
func (c *Checker) Notify(before, after *safety.State) { c.waiting.notify(before, after) }

// notify wakes the checks for which something has changed between two states, the longest waiting first.
func (w *waiting) notify(before, after *safety.State) {
	halts := len(before.Halts()) != len(after.Halts()) || len(before.HaltsInForce()) != len(after.HaltsInForce())
	w.mu.Lock()
	defer w.mu.Unlock()
	woken := map[uint64]latest.Prompt{}
	for t, waiters := range w.waiters {
		if halts || t.chain < len(before.Network().Chains) && t.moved(before.Chain(t.chain), after.Chain(t.chain)) {
			maps.Copy(woken, waiters)
		}
	}
	for _, ticket := range slices.Sorted(maps.Keys(woken)) {
		woken[ticket].Send()
	}
}

func (t topic) moved(before, after safety.Chain) bool {
	if before.Height(t.level) != after.Height(t.level) || before.LastNotice() != after.LastNotice() {
		return true
	}
	// A block that was not seen gets an answer once it is digested, and OP Stack clients wait for it to be posted.
	return t.level == api.LocalUnsafe && (before.Matched() != after.Matched() ||
		before.Height(api.CrossUnsafe) != after.Height(api.CrossUnsafe) || before.Posted() != after.Posted())
}
