// Package quorum reads and changes the agreed state on a caller's behalf. Each state that it returns has been
// confirmed with a quorum since the call began, and each error is worded for that caller.
package quorum

import (
	"context"
	"fmt"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// Access is one validator's way to the agreed state.
type Access struct {
	Replica   *cluster.Replica
	Confirmer *cluster.Confirmer
	Health    *cluster.Health
	// AwaitCopy waits until the archive has a snapshot's acts, unless there is none or it is down.
	AwaitCopy func(context.Context, *cluster.Snapshot) error
	// Ready reports whether the validator follows the chains. Until then every read fails.
	Ready func() bool
}

// ErrNoQuorum is the answer of a validator that has no confirmed state.
var ErrNoQuorum = &api.Error{Code: api.CodeRetry, Message: "this validator cannot confirm its state with a quorum"}

// ErrCatchingUp is the answer about a chain of which a backup knows too little.
var ErrCatchingUp = &api.Error{Code: api.CodeRetry, Message: "the cluster has been restored, and has yet to catch up with that chain"}

// Read returns a snapshot confirmed as of now.
func (a *Access) Read(ctx context.Context) (*cluster.Snapshot, error) {
	return a.ReadAsOf(ctx, time.Now())
}

// ReadAsOf returns a snapshot confirmed for a question that arrived at a time.
func (a *Access) ReadAsOf(ctx context.Context, arrived time.Time) (*cluster.Snapshot, error) {
	if a.Ready() {
		a.Confirmer.DemandSince(arrived)
		if snapshot, ok := a.Confirmed(ctx, arrived); ok {
			return snapshot, nil
		}
	}
	return nil, a.ErrUnconfirmed()
}

// ReadNotice returns a snapshot from which a notice that has just been published may be pushed. It may not be the
// latest, so no question may be answered from it.
func (a *Access) ReadNotice(ctx context.Context, notice cluster.Published) (*cluster.Snapshot, error) {
	defer admit.Pause(ctx).Resume()
	ctx, cancel := context.WithDeadline(ctx, notice.At.Add(check.QuorumTimeout))
	defer cancel()
	if a.Ready() {
		a.Confirmer.DemandSince(notice.At)
		if snapshot, err := a.Confirmer.AwaitSpread(ctx, notice); err == nil && a.Usable(snapshot) {
			return snapshot, nil
		}
	}
	return nil, a.ErrUnconfirmed()
}

// ReadChain is Read, for a question about one chain.
func (a *Access) ReadChain(ctx context.Context, id message.ChainID) (*cluster.Snapshot, int, error) {
	snapshot, err := a.Read(ctx)
	if err != nil {
		return nil, 0, err
	}
	i, err := IndexOf(snapshot.State, id)
	if err != nil {
		return nil, 0, err
	}
	return snapshot, i, nil
}

// IndexOf returns the index of a chain that a caller has named.
func IndexOf(state *safety.State, id message.ChainID) (int, error) {
	i, known := state.IndexOf(id)
	if !known && state.Confirmation() != nil {
		return 0, ErrCatchingUp
	} else if !known {
		return 0, &api.Error{Code: api.CodeUnknownChain, Message: fmt.Sprintf("unknown chain %s", id)}
	}
	return i, nil
}

// Confirmed returns a snapshot to answer a question from, given that the confirmer's
// Demand has been called since it arrived. ok is false if there is none to be had.
func (a *Access) Confirmed(ctx context.Context, arrived time.Time) (snapshot *cluster.Snapshot, ok bool) {
	// If the quorum has answered already, the caller keeps its turn.
	snapshot, err := a.Confirmer.Await(noWait, arrived)
	if err != nil {
		defer admit.Pause(ctx).Resume()
		ctx, cancel := context.WithDeadline(ctx, arrived.Add(check.QuorumTimeout))
		defer cancel()
		snapshot, err = a.Confirmer.Await(ctx, arrived)
	}
	return snapshot, err == nil && a.Usable(snapshot)
}

// Usable reports whether the validator may answer from a snapshot that is confirmed.
func (a *Access) Usable(snapshot *cluster.Snapshot) bool {
	return snapshot.Network() != nil && !a.Health.Diverged() && !snapshot.TakenOver()
}

// noWait has ended, so that a wait with it only looks.
var noWait = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// ErrUnconfirmed says why there is no snapshot to answer from.
func (a *Access) ErrUnconfirmed() error {
	if state := a.Replica.Load().State; state.TakenOver() {
		return &api.Error{Code: api.CodeRetry, Message: TakenOverText(state)}
	}
	return ErrNoQuorum
}

// TakenOverText tells the operator why a cluster that has read its successor's takeover answers nothing.
func TakenOverText(state *safety.State) string {
	return fmt.Sprintf("a restored cluster has taken over from this one, in settlement's block %d, so it answers nothing more. "+
		"Stop this validator, or have it join that cluster. If there is none, stop them all and run `belay recover`",
		state.TakenOverIn().Number)
}
