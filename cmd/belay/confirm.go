package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
)

func confirmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm",
		Short: "Tell a restored cluster that it has all its chains",
		Long: `Tell a cluster that was restored or recovered that it has all its chains, and may decide again.

First add again any chain that it has lost, with "belay chains add": a block that consumed
from an unknown chain cannot be judged. One that waits for an abandoned chain is invalid for
ever, and the backup's abandons may have ended since. End each with "belay chains readmit", or name
its chain in --still-abandoned. This lists the chains, and asks.

If the archive or a former voter holds acts or notices that the cluster lacks, this
lists them and refuses. It says how to keep them, and how to give them up.
It likewise lists the keys in force, as any may have been revoked since the saved log.

The voters that were given up must have stopped. Post the takeover that "belay restore" or
"belay recover" printed. It counts once it is final, or at once with --voters-stopped, if
you know that none of them still runs. After a restore on one of their machines, that flag
may need no takeover. The cluster stays halted until "belay resume".`,
		Example: "  belay chains confirm --config belay.yaml",
	}
	abandoned := cmd.Flags().StringSlice("still-abandoned", nil, "a `CHAIN` that is abandoned in the backup, and has not come back since")
	// --voters-stopped saves the wait for the takeover to be final. It is off by default, as voters that still
	// run would say valid after a halt. Give it if you have seen them stop. See journal/takeover.md.
	stopped := cmd.Flags().Bool("voters-stopped", false, "vouch that every voter that was given up has stopped, and do not wait for the takeover to be final")
	giveUp := cmd.Flags().StringSlice("give-up", nil, "accept the loss that a refusal has listed with this `CODE`")
	return decreeing(cmd, func(_ context.Context, d decree, _ []string) error {
		if !d.status.AwaitsConfirmation && !d.status.AwaitsTakeover && !*stopped {
			return errors.New("the cluster is not waiting for its chains to be confirmed, so this would do nothing")
		}
		request := api.ConfirmRequest{VotersStopped: *stopped, GiveUp: *giveUp, Reason: d.reason, By: d.by}
		for _, text := range *abandoned {
			chain, err := d.chain(text)
			if err != nil {
				return err
			}
			if !chain.Abandoned {
				return fmt.Errorf("chain %s is not abandoned in the backup; `belay chains abandon` can do that after the confirmation", d.status.Label(chain.ChainID))
			}
			request.StillAbandoned = append(request.StillAbandoned, chain.ChainID)
		}
		return d.ifAgreed("confirm that these are all", func(o *output) {
			o.line("The cluster follows these %d chains. A block that has consumed from any other would wait, and a later one would be invalid.", len(d.status.Chains))
			for _, c := range d.status.Chains {
				o.line("  %s", d.status.Label(c.ChainID))
			}
		}, func(ctx context.Context) error {
			if err := d.admin.ConfirmChains(ctx, request); err != nil {
				return err
			}
			return d.show(map[string]int{"confirmed": len(d.status.Chains)}, func() {
				d.line("The chains are confirmed. Once `belay status` shows their heads, lift the halt with `belay resume`.")
			})
		})
	})
}
