package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

// plainRoutesShown keeps the routes that have no setting on one screen.
const plainRoutesShown = 30

func routesCommand() *cobra.Command {
	cmd := asking(&cobra.Command{
		Use:   "routes",
		Short: "Show each route's least level, least age and exposure, or set a level or an age",
		Long: `Show each route's least level, least age and exposure, the most exposed first.

A route is the messages from one chain to another. They are exposed until the blocks that consume them are cross-safe.`,
		Example: "  belay routes\n  belay routes what-if\n  belay routes set --to 908 --min-age 12s --config belay.yaml",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, c *client.Client, r *remote, _ []string) error {
		routes, err := c.Routes(ctx)
		if err != nil {
			return err
		}
		return r.show(routes, func() { r.routes(routes) })
	})
	cmd.AddCommand(setRouteCommand(), whatIfCommand())
	return cmd
}

func (o *output) endLabel(end message.ChainID) string {
	if end == (message.ChainID{}) {
		return "any"
	}
	return o.label(end)
}

func (o *output) routes(routes []api.RouteStatus) {
	if len(routes) == 0 {
		o.line("No route has a level or an age, and no message is exposed.")
		return
	}
	o.row("FROM", "TO", "LEAST LEVEL", "EXPOSED", "LEAST AGE", "SET")
	plain := 0
	for _, route := range routes {
		if !route.IsSet() {
			plain++
		}
		if route.IsSet() || plain <= plainRoutesShown {
			o.row(o.endLabel(route.From), o.endLabel(route.To), route.MinLevel, uint64(route.Exposed), ageText(route.MinAge),
				settingsText(route))
		}
	}
	if plain > plainRoutesShown {
		o.line("And %d less exposed, which --json lists.", plain-plainRoutesShown)
	}
}

func ageText(seconds hexutil.Uint64) string {
	if seconds == 0 {
		return ""
	}
	return (time.Duration(seconds) * time.Second).String()
}

// demandText says what a message needs, or is empty if it needs nothing.
func demandText(level api.Level, age hexutil.Uint64) string {
	var parts []string
	if level > api.LocalUnsafe {
		parts = append(parts, level.String())
	}
	if age > 0 {
		parts = append(parts, "an age of "+ageText(age))
	}
	return strings.Join(parts, " and ")
}

func settingsText(route api.RouteStatus) string {
	var texts []string
	for _, set := range []*api.RouteSetting{route.Setting, route.OwnSetting} {
		if set != nil {
			texts = append(texts, fmt.Sprintf("to %s at %s", demandText(set.MinLevel, set.MinAge), actText(set.Act)))
		}
	}
	return strings.Join(texts, "; ")
}

func routeFlags(cmd *cobra.Command) (from, to *chainFlag) {
	from, to = new(chainFlag), new(chainFlag)
	cmd.Flags().Var(from, "from", "cover only messages from this chain")
	cmd.Flags().Var(to, "to", "cover only messages to this chain")
	return from, to
}

func (o *output) chainText(id message.ChainID) string { return "chain " + o.label(id) }

// showExposures is `belay exposure` with no arguments.
func showExposures(ctx context.Context, c *client.Client, r *remote) error {
	all, err := c.Exposures(ctx)
	if err != nil {
		return err
	}
	return r.show(all, func() {
		if len(all) == 0 || all[0].Blocks == 0 {
			r.line("No chain depends on another's unposted blocks.\n")
		} else {
			r.line("A rollback or silence of chain %s would cost the others most.", r.label(all[0].ChainID))
			r.line("To contain that from now on: belay routes set cross-safe --from %v", all[0].ChainID)
			r.line("A least age contains shallow rollbacks with a shorter wait: belay routes what-if\n")
		}
		r.row("CHAIN", "UNPOSTED BLOCKS", "DEPENDENT CHAINS", "THEIR BLOCKS", "MESSAGES IN THOSE")
		for _, e := range all {
			r.row(r.label(e.ChainID), uint64(e.Unposted), uint64(e.Chains), uint64(e.Blocks), uint64(e.Messages))
		}
	})
}

// showThreats is `belay exposure --to CHAIN`.
func showThreats(ctx context.Context, c *client.Client, r *remote, chain message.ChainID) error {
	all, err := c.Threats(ctx, chain)
	if err != nil {
		return err
	}
	return r.show(all, func() {
		if len(all) == 0 {
			r.line("Chain %s depends on no other chain's unposted blocks.", r.label(chain))
			return
		}
		r.line("Chain %s would lose blocks if chain %s rolled back %d of its own.",
			r.label(chain), r.label(all[0].ChainID), uint64(all[0].Depth))
		r.line("To see what a least age would contain: belay routes what-if --to %v\n", chain)
		r.row("CHAIN", "SHALLOWEST ROLLBACK", "ITS SPAN", "MOST BLOCKS LOST", "MESSAGES IN THOSE")
		for _, t := range all {
			r.row(r.label(t.ChainID), uint64(t.Depth), time.Duration(t.Age)*time.Second, uint64(t.Blocks), uint64(t.Messages))
		}
	})
}
