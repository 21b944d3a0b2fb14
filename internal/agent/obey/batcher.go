package obey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/agent/upstream"
)

// batcher is a chain's batcher. The agent must be able to tell whether it has run since it was stopped, as one whose
// process restarts runs again. Batchers show that in three ways, and the agent takes the first that works:
//
//   - Base's serves admin_getBatcherStatus.
//   - op-batcher refuses a stop while it is stopped.
//   - Another may refuse only a flush. That comes last, as a batcher that does run then posts at once.
type batcher struct {
	*upstream.Client
	// stopsTwice is set once it has accepted two stops in a row.
	stopsTwice bool
}

func newBatcher(url string) *batcher {
	if url == "" {
		return nil
	}
	return &batcher{Client: upstream.New(url)}
}

var errMuteBatcher = fmt.Errorf("%w, as the batcher does not show whether it runs", engine.ErrIrreplaceable)

// BatcherIsStopped changes nothing. It returns nil if the batcher serves no such status.
func BatcherIsStopped(ctx context.Context, batcher *upstream.Client) (*bool, error) {
	var status struct{ Stopped, Paused *bool } // The second is the older name.
	err := batcher.Ask(ctx, &status, "admin_getBatcherStatus")
	if refusal, refused := errors.AsType[rpc.Error](err); refused && refusal.ErrorCode() == api.CodeNoSuchMethod {
		err = nil
	}
	return cmp.Or(status.Stopped, status.Paused), err
}

// stop returns no error once the batcher shows that it is stopped. ran says that this call may have stopped it.
func (b *batcher) stop(ctx context.Context) (ran bool, err error) {
	stopped, err := BatcherIsStopped(ctx, b.Client)
	if err != nil || (stopped != nil && *stopped) {
		return false, err
	}
	if stopped == nil && b.stopsTwice {
		if ran, err := b.accepts(ctx, "admin_flushBatcher"); !ran || err != nil {
			return false, err
		}
	}
	ran, err = b.accepts(ctx, "admin_stopBatcher")
	if err != nil {
		failed, is := errors.AsType[*net.OpError](err)
		return !is || failed.Op != "dial", err
	}
	if !ran || stopped != nil {
		return ran, nil
	}
	return true, b.showsItsStop(ctx)
}

// showsItsStop finds out how a batcher with no status answers, just after it has been stopped.
func (b *batcher) showsItsStop(ctx context.Context) error {
	if again, err := b.accepts(ctx, "admin_stopBatcher"); !again || err != nil {
		return err
	}
	b.stopsTwice = true
	if flushed, err := b.accepts(ctx, "admin_flushBatcher"); !flushed || err != nil {
		return err
	}
	return errMuteBatcher
}

// accepts reports false if the batcher refuses a call as it is stopped.
func (b *batcher) accepts(ctx context.Context, method string) (bool, error) {
	err := b.Ask(ctx, nil, method)
	if upstream.Says(err, "not running") {
		return false, nil
	}
	return err == nil, err
}
