package agent

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ethrpc"
)

const (
	// The node is polled at pollPace, or at pushedPace while it pushes its heads, or at failedPace while it does not answer.
	pollPace    = 25 * time.Millisecond
	pushedPace  = 5 * time.Second
	failedPace  = 200 * time.Millisecond
	pollTimeout = 2 * time.Second
)

// head is the node's latest block, which one goroutine reads for all the parts.
type head struct {
	header  latest.Value[ethrpc.Header]
	failure latest.Value[error]
}

func (a *agent) followHead(ctx context.Context) error {
	a.reporters = append(a.reporters, a.head.report)
	a.paths.HandleFunc("GET "+agentlink.HeadsPath, a.head.push)
	a.group.Go(func() error {
		pushes := a.node().Prompts(ctx)
		for pace := pollPace; ctx.Err() == nil; {
			if !a.pollHead(ctx) {
				pace = pollPace
				sleep.For(ctx, failedPace)
			}
			select {
			case <-pushes:
				pace = pushedPace
			case <-time.After(pace):
			case <-ctx.Done():
			}
		}
		return nil
	})
	return nil
}

func (a *agent) pollHead(ctx context.Context) (answered bool) {
	header, err := a.node().Poll(ctx, pollTimeout)
	switch wasFailing := a.head.failure.Load() != nil; {
	case err != nil && !wasFailing && ctx.Err() == nil:
		a.logger.Warn("the node does not answer", "node", a.node().Name(), "error", err)
	case err == nil && wasFailing:
		a.logger.Info("the node answers again", "node", a.node().Name())
	}
	a.head.failure.Store(err)
	if err == nil && header.Hash != a.head.header.Load().Hash {
		a.head.header.Store(header)
	}
	return err == nil
}

// each calls visit with every new head until ctx ends. It skips those that come and go during a call.
func (h *head) each(ctx context.Context, visit func(ethrpc.Header)) {
	for last := (ethrpc.Header{}); ctx.Err() == nil; {
		next, err := h.header.Await(ctx, func(header ethrpc.Header) bool { return header.Hash != last.Hash })
		if err == nil {
			visit(next)
		}
		last = next
	}
}

// push tells a validator of each new head, until it goes.
func (h *head) push(w http.ResponseWriter, r *http.Request) {
	h.each(r.Context(), func(ethrpc.Header) {
		// A failure of either ends the request's context.
		_, _ = w.Write([]byte{'\n'})
		_ = http.NewResponseController(w).Flush()
	})
}

func (h *head) report(status *agentlink.Status) {
	if header := h.header.Load(); header != (ethrpc.Header{}) {
		status.Head = new(header.Block())
	}
	if err := h.failure.Load(); err != nil {
		status.Troubles = append(status.Troubles, fmt.Sprintf("its node does not answer: %.300v", err))
	}
}
