package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/eventually"
)

func (v *validator) Status(ctx context.Context) (api.Status, error) {
	if v.headless.Load() {
		return api.Status{}, &api.Error{Code: api.CodeRetry, Message: "no quorum"}
	}
	status, err := v.Backend.Status(ctx)
	if v.lacksSettlement.Load() {
		status.Chains[0].Heads.CrossSafe = nil
	}
	return status, err
}

func (v *validator) Heads(ctx context.Context) (update api.HeadsUpdate, _ <-chan struct{}, err error) {
	status, err := v.Status(ctx)
	if err == nil {
		update, _, err = v.Backend.Heads(ctx)
		update.Chains[0].Heads = status.Chains[0].Heads
	}
	return update, nil, err
}

// followHeads returns a function that waits for an update with some quality.
func (c *cluster) followHeads(t *testing.T) func(what string, is func(api.HeadsUpdate) bool) api.HeadsUpdate {
	var last atomic.Pointer[api.HeadsUpdate]
	go c.connect(t, client.Options{}).FollowHeads(t.Context(), func(update api.HeadsUpdate) { last.Store(&update) })
	return func(what string, is func(api.HeadsUpdate) bool) api.HeadsUpdate {
		var update *api.HeadsUpdate
		eventually.Holds(t, what, func() bool { update = last.Load(); return update != nil && is(*update) })
		return *update
	}
}

func TestFollowHeadsLeavesAValidatorThatCannotVouch(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.validators[0].lacksSettlement.Store(true)
	cluster.validators[1].lacksSettlement.Store(true)
	cluster.followHeads(t)("a cross-safe head", func(u api.HeadsUpdate) bool { return u.Chains[0].Heads.CrossSafe != nil })
}

func TestAStaleUpdateKeepsTheChainsTheHaltsAndTheNotice(t *testing.T) {
	cluster := startCluster(t, 2)
	cluster.Publish()
	_, err := cluster.Halt(t.Context(), api.HaltRequest{Reason: "a drill"})
	must(t, err)
	cluster.validators[1].headless.Store(true)
	await := cluster.followHeads(t)
	await("a fresh update", func(u api.HeadsUpdate) bool { return !u.Stale })
	cluster.validators[0].Stop()
	if u := await("a stale update", func(u api.HeadsUpdate) bool { return u.Stale }); len(u.Chains) != 1 || len(u.Halts) != 1 || u.Notice != 1 {
		t.Errorf("the update is %+v", u)
	}
}
