package validator

import (
	"context"
	"log/slog"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// clients take the place of the listeners, and call the validator's methods. diverge spoils its state, as a flipped bit would.
type clients interface {
	Serve(v *Validator, diverge func())
}

// Serve starts all that the real one does, but for the listeners, the console and the history of troubles.
func Serve(ctx context.Context, cfg *config.Config, logger *slog.Logger) error {
	v, err := open(cfg, logger)
	if err != nil {
		return err
	}
	failed := make(chan error, 1)
	for _, run := range []func(context.Context) error{v.replica.Follow, v.follow, v.haltWhenTripped} {
		sched.Go(func() { sched.Send(failed, run(ctx)) })
	}
	sched.Go(func() { v.health.Run(ctx) })
	sched.Go(func() { v.confirmer.Run(ctx) })
	sched.Host[clients]().Serve(v, func() {
		extra := safety.Encode(&safety.IssueKey{Name: "spoiled", Hash: common.Hash{1}})
		v.replica.Apply([]raftlog.Entry{{Index: v.replica.Load().Index, Data: extra}})
	})
	return sched.Receive(failed)
}
