package watch

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/verdict"
)

// AskAgent sees that [verdict.Nodes.Agent] gets a word whose reading was made at or after a time. It does not wait.
// Unless there is no agent, or the word is there already, it returns a channel that is closed once it may be.
func (w *Watcher) AskAgent(since time.Time) (changed <-chan struct{}) {
	now, changed := w.watched.Watch()
	if w.source.Agent() == nil || !now.Sequencer || now.hasAgentWord(since) {
		return nil
	}
	w.agentWanted.raise(since)
	w.askAgent.Send()
	return changed
}

func (w *watched) hasAgentWord(since time.Time) bool {
	return w.Agent != nil && !w.Agent.Sequencer.Asked.Before(since)
}

func (w *Watcher) keepAskingAgent(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.askAgent:
		}
		since := *w.agentWanted.Load()
		if w.watched.Load().hasAgentWord(since) {
			continue
		}
		if err := w.takeAgentWord(ctx, since); err != nil {
			w.logger.Debug("no word from the agent", "error", err)
			sleep.For(ctx, pollPace)
		}
	}
}

// takeAgentWord reads the sequencer's node, and only then asks the agent.
func (w *Watcher) takeAgentWord(ctx context.Context, since time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, verdict.MaxLag)
	defer cancel()
	w.watched.Load().pollers[0].prompt.since(since)
	read, err := w.watched.Await(ctx, func(now *watched) bool { return !now.Readings[0].Asked.Before(since) })
	agent := w.source.Agent()
	if err != nil || agent == nil {
		return err
	}
	unsent, err := agent.Unsent(ctx)
	if err != nil {
		return err
	}
	w.change(func(next *watched) { next.Agent = &verdict.AgentWord{Sequencer: read.Readings[0], Unsent: unsent} })
	w.tell.Send()
	return nil
}
