package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
)

func confirmCommand() *cobra.Command {
	return decreeing(&cobra.Command{
		Use:   "confirm",
		Short: "Tell a restored cluster that it has all its chains",
		Long: `Tell a cluster that was restored or recovered that it has all its chains, and may decide again.

First add again any chain that it has lost, with "belay chains add": a block that consumed
from an unknown chain is invalid for ever. This lists the chains, and asks.
The cluster stays halted until "belay resume".`,
		Example: "  belay chains confirm --config belay.yaml",
	}, func(_ context.Context, d decree, _ []string) error {
		if !d.status.AwaitsConfirmation {
			return errors.New("the cluster is not waiting for its chains to be confirmed, so this would do nothing")
		}
		return d.ifAgreed("confirm that these are all", func(o *output) {
			o.line("The cluster follows these %d chains. Every block that consumed from any other would be undone for good.", len(d.status.Chains))
			for _, c := range d.status.Chains {
				o.line("  %s", d.status.Label(c.ChainID))
			}
		}, func(ctx context.Context) error {
			if err := d.admin.ConfirmChains(ctx, api.ConfirmRequest{Reason: d.reason, By: d.by}); err != nil {
				return err
			}
			return d.show(map[string]int{"confirmed": len(d.status.Chains)}, func() {
				d.line("The chains are confirmed. Once `belay status` shows their heads, lift the halt with `belay resume`.")
			})
		})
	})
}
