package main

import (
	"context"
	"fmt"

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
		Short: "Show each route's least level and exposure, or set a level",
		Long: `Show each route's least level and exposure, the most exposed first.

A route is the messages from one chain to another. They are exposed until the blocks that consume them are cross-safe.`,
		Example: "  belay routes\n  belay routes set cross-safe --from 904 --reason \"a new chain\" --config belay.yaml",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, c *client.Client, r *remote, _ []string) error {
		routes, err := c.Routes(ctx)
		if err != nil {
			return err
		}
		return r.show(routes, func() { r.routes(routes) })
	})
	cmd.AddCommand(setRouteCommand())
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
		o.line("No route has a level, and no message is exposed.")
		return
	}
	o.row("FROM", "TO", "LEAST LEVEL", "EXPOSED", "SET")
	plain := 0
	for _, route := range routes {
		set := ""
		if route.Setting != nil {
			set = fmt.Sprintf("to %v at %s", route.Setting.MinLevel, actText(route.Setting.Act))
		} else {
			plain++
		}
		if set != "" || plain <= plainRoutesShown {
			o.row(o.endLabel(route.From), o.endLabel(route.To), route.MinLevel, uint64(route.Exposed), set)
		}
	}
	if plain > plainRoutesShown {
		o.line("And %d less exposed, which --json lists.", plain-plainRoutesShown)
	}
}

func setRouteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set LEVEL",
		Short: "Demand a level of the messages on a route; local-unsafe lifts that",
		Long: `Have each check of a message on a route answered as if it had asked for at least LEVEL.

An end that is left out means every chain. The highest of the levels that match a message applies.
local-unsafe lifts the setting with the same --from and --to.
When it returns, the level is durable and in force on every validator.`,
		Example: "  belay routes set cross-safe --from 904 --reason \"a new chain\" --config belay.yaml\n" +
			"  belay routes set local-unsafe --from 904 --config belay.yaml",
		Args: cobra.ExactArgs(1),
	}
	from, to := routeFlags(cmd)
	reason, by := cmd.Flags().String("reason", "", "why; anyone who can reach a validator can read it"), byFlag(cmd)
	return commanding(cmd, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		request := api.RouteRequest{From: from.id, To: to.id, Reason: *reason, By: *by}
		if err := request.MinLevel.UnmarshalText([]byte(args[0])); err != nil {
			return usageError{err}
		}
		if err := admin.SetRoute(ctx, request); client.IsRefusal(err) {
			return fmt.Errorf("the level was refused, and has NOT been set: %w", err)
		} else if err != nil {
			return fmt.Errorf("the level was not acknowledged, and may or may not be set: %w", err)
		}
		return r.show(api.RouteLevel{Route: request.Route(), MinLevel: request.MinLevel}, func() {
			messages := "messages " + api.HaltScope{Route: request.Route()}.Describe(r.chainText)
			if request.MinLevel == api.LocalUnsafe {
				r.line("The route of %s now has no setting. `belay routes` shows any other that applies to them.", messages)
			} else {
				r.line("All %s now need at least %v.", messages, request.MinLevel)
			}
			if now, err := admin.Route(ctx, request.Route()); err == nil && now.MinLevel > request.MinLevel {
				r.line("They still need %v, by the setting of a wider route.", now.MinLevel)
			}
		})
	})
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
			r.line("To contain that from now on: belay routes set cross-safe --from %v\n", all[0].ChainID)
		}
		r.row("CHAIN", "UNPOSTED BLOCKS", "DEPENDENT CHAINS", "THEIR BLOCKS", "MESSAGES IN THOSE")
		for _, e := range all {
			r.row(r.label(e.ChainID), uint64(e.Unposted), uint64(e.Chains), uint64(e.Blocks), uint64(e.Messages))
		}
	})
}
