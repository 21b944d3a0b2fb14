package watch

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
)

// A derived chain's block is cross-safe for a check only by safe heads that were asked for after the check came. A
// [safePoller]'s other questions can take long, so those are asked for apart from them, and tell the gate nothing.

// checkedSafePace bounds how often checks have a node asked. Its reply is far larger than a header.
const checkedSafePace = 10 * time.Millisecond

// keepAskingForChecks reads the node's safe head whenever checks want it, until ctx ends.
func (p *safePoller) keepAskingForChecks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.forChecks.prompt.Prompt:
		}
		asked, pause := p.forChecks.prompt.begin(), max(checkedSafePace, p.watcher.interval())
		if err := p.askForChecks(ctx, asked); err != nil {
			sleep.For(ctx, failurePause) // The poller logs what is wrong.
		}
		sleep.For(ctx, time.Until(asked.Add(pause)))
	}
}

func (p *safePoller) askForChecks(ctx context.Context, asked time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	_, err := p.ask(ctx, asked)
	return err
}

// demands returns the ways to have the safe heads read for checks, and some nodes polled.
func (w *watched) demands(pollers []*poller) []*demand {
	all := make([]*demand, 0, len(w.safePollers)+len(pollers))
	for _, p := range pollers {
		all = append(all, &p.demand)
	}
	for _, p := range w.safePollers {
		all = append(all, &p.forChecks)
	}
	return all
}

// enoughSince reports whether enough nodes have been read since a time, that a check is worth deciding again.
func (w *watched) enoughSince(since time.Time) bool {
	return w.concurSince(since) && (w.Safe == nil || w.Safe.AskedSince(since))
}
