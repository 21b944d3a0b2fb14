package agent

import (
	"context"
	"fmt"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/agent/filter"
	"github.com/meridian-network/belay/internal/agent/obey"
	"github.com/meridian-network/belay/internal/agent/seal"
)

// actForSequencer starts the parts that do what a sequencer with code for Belay does itself.
func (a *agent) actForSequencer(ctx context.Context) error {
	if !a.config.AsksBelay() {
		return nil
	}
	belay, err := client.New(a.config.Belay.URLs, client.Options{Key: a.config.Belay.Key})
	if err != nil {
		return fmt.Errorf("belay.urls: %w", err)
	}
	context.AfterFunc(ctx, belay.Close)
	evict, err := a.servePool(ctx, belay)
	if err != nil || a.config.Engine == nil {
		return err
	}
	node, err := engine.Open(a.config)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, node.Close)
	if err := a.serveEngine(ctx, belay, node, evict); err != nil {
		return err
	}
	return a.obey(ctx, belay, node)
}

// servePool returns a way to empty the pool of its cross-chain transactions. With no filter, that does nothing.
func (a *agent) servePool(ctx context.Context, belay *client.Client) (evict func(why string), err error) {
	if a.config.Filter == nil {
		return func(string) {}, nil
	}
	f, err := filter.New(a.config, belay, a.logger)
	if err != nil {
		return nil, err
	}
	a.reporters = append(a.reporters, f.Report)
	a.group.Go(func() error { f.Run(ctx); return nil })
	return f.Evict, a.serveRPC(ctx, "filter", a.config.Filter.Listen, f)
}

func (a *agent) serveEngine(ctx context.Context, belay *client.Client, node *engine.Node, evict func(string)) error {
	if !a.config.Seals() {
		return nil
	}
	guard, err := seal.New(a.config, belay, node, evict, a.logger)
	if err != nil {
		return err
	}
	a.reporters = append(a.reporters, guard.Report)
	a.group.Go(func() error { guard.Run(ctx); return nil })
	return a.serveRPC(ctx, "engine", a.config.Engine.Listen, guard)
}

func (a *agent) obey(ctx context.Context, belay *client.Client, node *engine.Node) error {
	if a.config.Obey == nil {
		return nil
	}
	var holdback obey.Holdback
	if a.holdback != nil {
		holdback = a.holdback
	}
	obeyer, err := obey.Open(a.config, belay, node, holdback, a.logger)
	if err != nil {
		return err
	}
	a.reporters = append(a.reporters, obeyer.Report)
	a.group.Go(func() error { obeyer.Run(ctx); return nil })
	return nil
}
