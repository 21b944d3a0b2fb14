package entry

import (
	"context"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
)

const (
	// cursorEvery is how often a follower records where it is, so that the judge sees one that is stuck.
	cursorEvery = time.Second
	// awaitMS is within a client's timeout.
	awaitMS = 1000
)

// followStreams follows each chain at each level, through a client that knows every validator. It also asks each
// validator by itself about any block, as a client's own checks would hide a wrong event.
func (w *watch) followStreams(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, v := range w.watchers {
		group.Go(func() { v.askAboutBlocks(ctx) })
	}
	for k, level := range api.Levels {
		c, err := client.New(w.Validators, client.Options{Preferred: w.Index + k})
		if err != nil {
			return // The watchers' clients have taken the same URLs.
		}
		context.AfterFunc(ctx, c.Close)
		for _, chain := range w.plan.Chains {
			group.Go(func() { w.followBlocks(ctx, c, api.BlocksRequest{ChainID: chain.ID, MinLevel: level}) })
		}
	}
}

func (w *watch) followBlocks(ctx context.Context, c *client.Client, request api.BlocksRequest) {
	began := history.Now()
	for {
		if head, err := c.BlockByLevel(ctx, request.ChainID, request.MinLevel); err == nil {
			request.After = head.Block
			break
		} else if !sleep.For(ctx, cursorEvery) {
			return
		}
	}
	var mu sync.Mutex // guards the cursor
	first := request
	record := func(refusal string, events ...api.BlockEvent) {
		mu.Lock()
		defer mu.Unlock()
		w.history.Write(&history.BlockEvents{
			Validator: -1, Sent: began, Received: history.Now(), Request: request, Events: events, Refusal: refusal,
		})
		for _, event := range events {
			request.After = event.Cursor()
		}
	}
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() {
		err := c.FollowBlocks(ctx, first, func(event api.BlockEvent) error { record("", event); return nil })
		if ctx.Err() == nil {
			record(err.Error())
		}
	})
	for sleep.For(ctx, cursorEvery) {
		record("")
	}
}

// askAboutBlocks asks for the page after a fallen or recent block, and then waits for that block.
func (v *watcher) askAboutBlocks(ctx context.Context) {
	own := &watcher{watch: v.watch, drawer: v.streamDrawer}
	for alive := v.stagger(ctx); alive; alive = sleep.For(ctx, v.every) {
		b, level := own.anyBlock(), api.Levels[own.drawer.random.IntN(len(api.Levels))]
		if b.Block == (api.Block{Number: b.Block.Number}) {
			continue
		}
		request, sent := api.BlocksRequest{ChainID: b.ChainID, MinLevel: level, After: b.Block}, history.Now()
		if events, err := v.client.Blocks(ctx, request); err == nil {
			v.history.Write(&history.BlockEvents{Validator: v.index, Sent: sent, Received: history.Now(), Request: request, Events: events})
		}
		var outcomes []api.BlockOutcome
		sent = history.Now()
		awaited := api.AwaitRequest{ChainID: b.ChainID, MinLevel: level, Blocks: []api.Block{b.Block}, WaitMS: awaitMS}
		if v.client.Call(ctx, &outcomes, "belay_awaitBlocks", awaited) == nil && len(outcomes) > 0 {
			report := reportOf(awaited, outcomes[0])
			v.history.Write(&history.BlockReport{Validator: v.index, Sent: sent, Received: history.Now(), Report: report})
		}
	}
}

// reportOf gives the judge an outcome as the report that would say the same.
func reportOf(asked api.AwaitRequest, outcome api.BlockOutcome) api.BlockReport {
	report := api.BlockReport{ChainID: asked.ChainID, Block: outcome.Block, Standing: outcome.Standing}
	switch outcome.Standing {
	case api.Live:
		report.Level = asked.MinLevel
	case api.Replaced:
		report.Standing = api.RolledBack
	default:
	}
	return report
}
