package settings

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/safety"
)

// keyTimeout is how long a command gives each voter to send the key.
const keyTimeout = 2 * time.Second

// OrAVoters returns keys to the nodes that a validator remembers, for a command that runs beside it.
// A reader keeps none, so the command asks the voters, as the reader does.
func (k Keys) OrAVoters(ctx context.Context, cfg *config.Config) (Keys, error) {
	remembered := recall(cfg).Settings
	isChosen := func(n safety.ChainNodes) bool { return n.Chosen }
	if remembered.Key == k.nodes.name() || !slices.ContainsFunc(remembered.Chains, isChosen) {
		return k, nil
	}
	transport, err := peer.New(cfg.Cluster, cfg.TLS)
	if err != nil {
		return k, err
	}
	defer transport.Client.CloseIdleConnections()
	failures := []error{errors.New("the agreed nodes are encrypted, and no voter has given their key")}
	for _, voter := range cfg.Voters {
		var said common.Hash
		asking, cancel := context.WithTimeout(ctx, keyTimeout)
		err := cluster.ReadJSON(asking, transport, voter.Peer, keyPath, &said)
		if cancel(); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", voter.Name, err))
		} else if key(said).name() == remembered.Key {
			return Keys{nodes: key(said)}, nil
		}
	}
	return k, errors.Join(failures...)
}
