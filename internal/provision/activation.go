package provision

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
)

// TakeActivation gives a derived chain its rollup nodes' activation. If one was given, it must be the same.
func TakeActivation(ctx context.Context, chain *config.Chain, given bool) error {
	if !chain.Derived {
		return nil
	}
	activation, err := readActivation(ctx, *chain)
	if err == nil && given && activation != chain.Activation {
		return fmt.Errorf("its activation is given as %s, but its rollup nodes have %s. Leave it out of --activation and "+
			"the dependency set, or mend their rollup configuration",
			describeActivation(chain.Activation), describeActivation(activation))
	}
	chain.Activation = activation
	return err
}

// readActivation returns the activation in a derived chain's rollup configuration, or [config.Undated].
// All of its rollup nodes must give the same.
func readActivation(ctx context.Context, chain config.Chain) (activation uint64, err error) {
	nodes := ethrpc.New(chain, slog.Default())
	defer nodes.Close()
	all := nodes.Nodes().Safe
	for k, node := range all {
		rollup, err := node.RollupConfig(ctx)
		if err != nil {
			return 0, fmt.Errorf("%s gives no activation by optimism_rollupConfig: %w", node.Name(), err)
		}
		if k > 0 && rollup.Activation() != activation {
			return 0, fmt.Errorf("the activation is %s at %s, but %s at %s; give them the same rollup configuration",
				describeActivation(activation), all[0].Name(), describeActivation(rollup.Activation()), node.Name())
		}
		activation = rollup.Activation()
	}
	return activation, nil
}

// ProbeActivation compares a derived chain's configured activation with its rollup nodes'.
func ProbeActivation(ctx context.Context, chain config.Chain) (string, error) {
	activation, err := readActivation(ctx, chain)
	switch {
	case err != nil:
		return "", err
	case activation == config.Undated:
		return "", Warnf("its rollup configuration has no lagoon_time or interop_time. " +
			"Messages from it and to it get retry until that fork has a date")
	case activation > chain.Activation:
		return "", Warnf("its rollup nodes give %s, and it was added with %s. The cluster follows the nodes, and logs "+
			"before their time are no messages. Void any block that is not final, and has consumed one",
			describeActivation(activation), describeActivation(chain.Activation))
	}
	return "it is " + describeActivation(activation), nil
}

func describeActivation(activation uint64) string {
	switch activation {
	case 0:
		return "0 (from its first block)"
	case config.Undated:
		return "undated"
	}
	return fmt.Sprintf("%d (%s)", activation, time.Unix(int64(activation), 0).UTC().Format(time.RFC3339))
}
