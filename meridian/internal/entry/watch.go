package entry

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/question"
	"github.com/meridian-network/belay/meridian/internal/sleep"
)

const (
	// pollEvery is the pace at which one validator is watched. It slows, down to
	// slowestPoll, once there are more than briskPairs of entry point and validator.
	pollEvery   = 200 * time.Millisecond
	slowestPoll = time.Second
	briskPairs  = 16
	// noticesEvery is how many polls pass before notices are read without a reason.
	noticesEvery = 5
	// noticesReread is how many old notices are read again from a validator that was away.
	noticesReread = 32
	// recentBlocks is how far below the head blocks are sampled, to reach every level.
	recentBlocks = 96
)

// watch questions every validator by itself.
type watch struct {
	*point
	watchers []*watcher
	every    time.Duration

	mu     sync.Mutex // guards the rest
	probed uint64     // the newest notice that has been probed
	drawer *drawer
}

// watcher is the watch's view of one validator.
type watcher struct {
	*watch
	index  int
	client *client.Client
	drawer *drawer // for sample alone
	// named queues the blocks that notices name, to be asked about.
	named chan api.ChainBlock
	// streamDrawer is nil unless the workload has followers.
	streamDrawer *drawer
}

func newWatch(p *point) (*watch, error) {
	pairs := len(p.Validators) * p.Workload.Cluster.EntryPoints
	w := &watch{point: p, drawer: p.drawer(), every: min(max(pollEvery*time.Duration(pairs)/briskPairs, pollEvery), slowestPoll)}
	asJSON := p.Workload.Checks.JSON || p.Index == 0 // so that every run judges some answers of that interface
	for index, url := range p.Validators {
		record := func(a client.Attempt) { p.history.Write(a.Tag.(*question.Question).Untimed(index, a)) }
		c, err := client.New([]string{url}, client.Options{Key: p.key, JSON: asJSON, Observe: record})
		if err != nil {
			w.close()
			return nil, err
		}
		w.watchers = append(w.watchers, &watcher{w, index, c, p.drawer(), make(chan api.ChainBlock, 16*probedFalls), nil})
		if p.Workload.Cluster.Followers {
			w.watchers[index].streamDrawer = p.drawer()
		}
	}
	return w, nil
}

func (w *watch) run(ctx context.Context) {
	var group sync.WaitGroup
	for _, v := range w.watchers {
		group.Go(func() { v.poll(ctx) })
		group.Go(func() { v.follow(ctx) })
		group.Go(func() { v.sample(ctx) })
	}
	if w.Workload.Cluster.Followers {
		w.followStreams(ctx)
	}
	group.Wait()
}

func (w *watch) close() {
	var group sync.WaitGroup
	for _, v := range w.watchers {
		group.Go(v.client.Close)
	}
	group.Wait()
}

// stagger waits for this watcher's turn, so that the polls of all entry points
// together see the levels as often as they can.
func (v *watcher) stagger(ctx context.Context) bool {
	points := v.Workload.Cluster.EntryPoints
	return sleep.For(ctx, v.every*time.Duration(v.index*points+v.Index)/time.Duration(len(v.watchers)*points))
}

// poll reads the levels. It reads the notices right after any news of one, since
// a validator that shows a fall must already be able to serve its notice.
func (v *watcher) poll(ctx context.Context) {
	var cursor uint64
	away := true
	for round, alive := 0, v.stagger(ctx); alive; round, alive = round+1, sleep.For(ctx, v.every) {
		sent := history.Now()
		status, err := v.client.Status(ctx)
		if err != nil {
			away = true
			continue
		}
		v.history.Write(&history.Status{Validator: v.index, Sent: sent, Received: history.Now(), Status: status})
		v.status.Store(&status)
		latest := uint64(status.Notice)
		if away {
			cursor = latest - min(latest, noticesReread)
		}
		if away || latest != cursor || round%noticesEvery == 0 {
			cursor, err = v.readNotices(ctx, cursor)
		}
		away = err != nil
	}
}

func (v *watcher) readNotices(ctx context.Context, after uint64) (cursor uint64, err error) {
	sent := history.Now()
	notices, err := v.client.Notices(ctx, after)
	if err != nil {
		return after, err
	}
	v.history.Write(&history.Notices{Validator: v.index, Sent: sent, Received: history.Now(), After: after, Notices: notices})
	return after + uint64(len(notices)), nil
}

// follow takes the notices that the validator pushes.
func (v *watcher) follow(ctx context.Context) {
	var after uint64
	for alive := true; alive; alive = sleep.For(ctx, v.every) {
		// It returns early only if the cursor is too old. The polls have read the latest ones.
		_ = v.client.FollowNotices(ctx, after, func(notice api.Notice) {
			received := history.Now()
			v.probe(notice)
			v.history.Write(&history.Notices{Validator: v.index, Received: received, After: after, Notices: []api.Notice{notice}})
			after = uint64(notice.Number)
		})
		if status, err := v.client.Status(ctx); err == nil {
			after = uint64(status.Notice)
		}
	}
}

// sample keeps a few checks and block reports coming from the validator, in
// whatever state it is. So one that wakes from a pause finds questions waiting.
func (v *watcher) sample(ctx context.Context) {
	for alive := v.stagger(ctx); alive; alive = sleep.For(ctx, v.every) {
		now := time.Now()
		v.ask(v.drawer.draw(now))
		if block := v.drawer.fallen(); block != nil {
			v.ask(v.drawer.about(&block.Block, now))
		}
		if block := v.drawer.madeUp(now); block != nil {
			v.ask(v.drawer.about(block, now))
		}
		for range len(v.named) {
			v.report(ctx, <-v.named)
		}
		v.report(ctx, v.anyBlock())
	}
}

func (v *watcher) ask(q *question.Question) { v.client.Submit(q.Check, q, func(api.Answer, error) {}) }

// anyBlock draws a fallen block or a recent one. Half the recent ones have no
// hash, and are asked for by number.
func (v *watcher) anyBlock() api.ChainBlock {
	random := v.drawer.random
	block := v.drawer.fallen()
	byHash := true
	if block == nil || random.IntN(4) > 0 {
		blocks := v.branch(random.IntN(len(v.feeds))).Blocks
		block, byHash = &blocks[len(blocks)-1-random.IntN(min(len(blocks), recentBlocks))], random.IntN(2) == 0
	}
	chosen := api.ChainBlock{ChainID: v.plan.Chains[block.Chain].ID, Block: api.Block{Number: block.Number}}
	if byHash {
		chosen.Block.Hash = block.Hash
	}
	return chosen
}

func (v *watcher) report(ctx context.Context, b api.ChainBlock) {
	var report api.BlockReport
	var err error
	sent := history.Now()
	if b.Block.Hash == (common.Hash{}) {
		report, err = v.client.BlockByNumber(ctx, b.ChainID, b.Block.Number)
	} else {
		report, err = v.client.BlockByHash(ctx, b.ChainID, b.Block.Hash)
	}
	if err == nil {
		v.history.Write(&history.BlockReport{Validator: v.index, Sent: sent, Received: history.Now(), Report: report})
	}
}
