package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

func statusCommand() *cobra.Command {
	return asking(&cobra.Command{
		Use:   "status",
		Short: "Show each chain's head at each level",
		Long: `Show each chain's head at each level. A dash is a head that cannot be vouched for.

It exits 5 if there is a halt, a silent chain, or a rebuild owed.`,
		Example: "  belay status\n  belay status --rpc http://10.0.0.1:9650,http://10.0.0.2:9650 --json",
	}, func(ctx context.Context, c *client.Client, r *remote, _ []string) error {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		return r.showThen(statusOutcome(status), status, func() {
			r.status(status)
			if node, err := c.Node(ctx); err == nil {
				r.history(node)
			}
		})
	})
}

func statusOutcome(status api.Status) exit {
	troubled := len(status.Halts) > 0 || status.Settlement.Silent
	for _, chain := range status.Chains {
		troubled = troubled || trouble(chain.Silent, chain.Rebuild) != ""
	}
	if troubled {
		return exitAttention
	}
	return 0
}

func (o *output) status(status api.Status) {
	for _, halt := range status.Halts {
		o.line("HALTED: halt %d of %s, since %s\n", halt.Number, scope(halt), actText(halt.Act))
	}
	o.row("CHAIN", "LOCAL-UNSAFE", "CROSS-UNSAFE", "POSTED", "CROSS-SAFE", "FINALIZED", "STATE")
	for _, chain := range status.Chains {
		h := chain.Heads
		o.row(chain.ChainID, blockText(h.LocalUnsafe), blockText(h.CrossUnsafe), blockText(chain.Posted),
			blockText(h.CrossSafe), blockText(h.Finalized), cmp.Or(trouble(chain.Silent, chain.Rebuild), "ok"))
	}
	s := status.Settlement
	o.line("\nSettlement (chain %v): head %s, finalized %s, %s",
		s.ChainID, blockText(s.Head), blockText(s.Finalized), cmp.Or(trouble(s.Silent, nil), "ok"))
	o.line("Latest notice: %d", status.Notice)
}

func trouble(silent bool, rebuild *api.Rebuild) string {
	var troubles []string
	if silent {
		troubles = append(troubles, "SILENT")
	}
	if rebuild != nil {
		troubles = append(troubles, fmt.Sprintf("OWES A REBUILD on %v (notice %d)", rebuild.RebuildOn, rebuild.Notice))
	}
	return strings.Join(troubles, ", ")
}
