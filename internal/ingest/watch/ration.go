package watch

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
)

// Anyone can ask a question that needs a new reading, such as a check of a forged message. If each caused a poll, one
// stranger could use up a provider's rate limit. So those polls come out of the node's ration for clients. A question
// is never refused for that: it waits for the next poll, whoever causes it, and all who wait share that poll.

// rationPace is how often a spent ration is looked at again.
const rationPace = 5 * time.Millisecond

// PollForAnyone is [Watcher.Poll] for a client with no key.
func (w *Watcher) PollForAnyone() {
	w.pollSafeHeads()
	now := w.watched.Load()
	for _, p := range now.demands(now.pollers) {
		p.wantedByAnyone.sent.note()
		p.wantedByAnyone.Send()
	}
}

// keepPollingForAnyone prompts the polls that clients with no key want, as fast as the ration allows.
func (p *demand) keepPollingForAnyone(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.wantedByAnyone.Prompt:
			p.promptWithinRation(ctx)
		}
	}
}

func (p *demand) polledSince(at time.Time) bool {
	sent := p.prompt.sent.Load()
	return sent != nil && !sent.Before(at)
}

func (p *demand) promptWithinRation(ctx context.Context) {
	for !p.polledSince(*p.wantedByAnyone.sent.Load()) {
		// A poll that has been paid for, and is yet to be sent, serves later questions too.
		if paid := p.paid.Load(); paid != nil && !p.polledSince(*paid) {
			return
		}
		if p.node.AdmitPoll() {
			p.paid.note()
			p.prompt.Send()
			return
		}
		if !sleep.For(ctx, rationPace) {
			return
		}
	}
}
