package validator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	joinTimeout = 5 * time.Second
	joinPause   = 50 * time.Millisecond
)

// warnOfWrongChains logs each chain whose nodes serve another than the configuration says. That
// must not stop the validator: any chain could then keep all the others from being served.
func warnOfWrongChains(ctx context.Context, network config.Network, logger *slog.Logger) {
	var asking sync.WaitGroup
	for _, chain := range network.All() {
		asking.Go(func() {
			nodes := ethrpc.New(*chain, logger)
			defer nodes.Close()
			if err := nodes.Verify(ctx); errors.Is(err, ethrpc.ErrWrongChain) {
				logger.Error("a chain's nodes contradict the configuration; run belay doctor", "chain", chain.ID.String(), "error", err)
			}
		})
	}
	asking.Wait()
}

// join catches up with the log, and founds the network if nobody has: founded is then when. It fails if the
// cluster follows another network than this validator's configuration describes.
func (v *Validator) join(ctx context.Context) (snapshot *cluster.Snapshot, founded time.Time, err error) {
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, joinTimeout)
		asked := time.Now()
		if snapshot, err = v.replica.CatchUp(attempt); err == nil && snapshot.Network() == nil {
			founded = asked
			snapshot, err = v.replica.Propose(attempt, newNetwork(v.config.Network))
		}
		if err == nil && snapshot.Network() != nil {
			err = v.offerTakeoverKey(attempt)
		}
		cancel()
		if err == nil && snapshot.Network() != nil {
			return snapshot, founded, sameNetwork(withoutLostChains(v.config.Network, snapshot.State), snapshot.Network())
		}
		time.Sleep(joinPause)
	}
	return nil, founded, ctx.Err()
}

func newNetwork(configured config.Network) *safety.Network {
	network := &safety.Network{
		ExpiryWindowSeconds: uint64(configured.ExpiryWindow / time.Second),
		Settlement:          specOf(configured.Settlement.Chain),
		Inbox:               configured.Settlement.Inbox,
	}
	for _, chain := range configured.Chains {
		network.Chains = append(network.Chains, specOf(chain))
	}
	rand.Read(network.Key[:])
	return network
}

func specOf(chain config.Chain) safety.ChainSpec {
	anchor := api.Block{Number: chain.Anchor.Number, Hash: chain.Anchor.Hash}
	return safety.ChainSpec{
		ID: chain.ID, Anchor: anchor, AnchorTime: chain.Anchor.Timestamp, Voided: chain.Voided,
		Derived: chain.Derived, Activation: chain.Activation,
	}
}

// sameNetwork says how a configuration differs from what the cluster has agreed. It
// may lack a chain that was added later, whose endpoints the cluster then supplies.
func sameNetwork(configured config.Network, agreed *safety.Network) error {
	ours := newNetwork(configured)
	undated := func(c safety.ChainSpec) bool { return c.AnchorTime == 0 && c.Anchor.Number > 0 } // An earlier version founded such clusters.
	same := func(a, b safety.ChainSpec) bool {
		return a.ID == b.ID && a.Anchor == b.Anchor && (a.AnchorTime == b.AnchorTime || undated(a) || undated(b))
	}
	var differences []error
	differ := func(format string, args ...any) { differences = append(differences, fmt.Errorf(format, args...)) }
	if ours.ExpiryWindowSeconds != agreed.ExpiryWindowSeconds {
		differ("expiry_window is %s here, and %s in the cluster", configured.ExpiryWindow, expiryWindow(agreed))
	}
	if !same(ours.Settlement, agreed.Settlement) || ours.Inbox != agreed.Inbox {
		differ("the cluster's settlement is chain %s, anchor %s, inbox %s", agreed.Settlement.ID, agreed.Settlement.Anchor, agreed.Inbox)
	}
	for _, spec := range ours.Chains {
		if !slices.ContainsFunc(agreed.Chains, func(a safety.ChainSpec) bool { return same(a, spec) }) {
			differ("the cluster does not follow chain %s from anchor %s (see belay chains add)", spec.ID, spec.Anchor)
		}
	}
	for _, spec := range agreed.Chains {
		if _, found := endpointsOf(configured, spec); !found {
			differ("chain %s is missing here", spec.ID)
		}
		if c := configured.Find(spec.ID); c != nil && (c.Derived != spec.Derived || c.Activation != spec.Activation) {
			differ("in the cluster, chain %s has derived: %t and activation: %d", spec.ID, spec.Derived, spec.Activation)
		}
	}
	if len(differences) > 0 {
		return fmt.Errorf("this configuration's network differs from the cluster's:\n%w", errors.Join(differences...))
	}
	return nil
}

// endpointsOf says where this validator reads an agreed chain.
func endpointsOf(configured config.Network, spec safety.ChainSpec) (chain config.Chain, found bool) {
	if k := slices.IndexFunc(configured.Chains, func(c config.Chain) bool { return c.ID == spec.ID }); k >= 0 {
		return configured.Chains[k], true
	}
	return chainOf(spec), len(spec.Endpoints) > 0
}

func expiryWindow(network *safety.Network) time.Duration {
	return time.Duration(network.ExpiryWindowSeconds) * time.Second
}
