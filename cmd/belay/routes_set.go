package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
)

// routeSetter is an operator's client, or that of a chain with its key.
type routeSetter interface {
	SetRoute(context.Context, api.RouteRequest) error
	Route(context.Context, api.Route) (api.RouteStatus, error)
}

func setRouteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set [LEVEL]",
		Short: "Demand a level or an age of the messages on a route",
		Long: `Demand a level, a least age, or both, of the messages on a route. The one that you leave out stays as it was.

With LEVEL, each check is answered as if it had asked for at least that. local-unsafe lifts it.
With --min-age, a message is valid only once its block, and each block that it depends on, is posted or that much
older than its own chain's head. So no shallower rollback reaches the message. 0 lifts it.

An end that is left out means every chain. The highest level and the longest age that match a message apply.
When it returns, the setting is durable and in force on every validator.

A chain's owner can set the routes to that chain: put its key in $BELAY_KEY, and give --rpc and --to.`,
		Example: "  belay routes set --to 908 --min-age 12s --config belay.yaml\n" +
			"  belay routes set cross-safe --from 904 --reason \"a new chain\" --config belay.yaml\n" +
			"  belay routes set local-unsafe --from 904 --config belay.yaml\n" +
			"  BELAY_KEY=$(cat chain.key) belay routes set --to 908 --min-age 12s --rpc https://belay.example:9650",
		Args: cobra.MaximumNArgs(1),
	}
	from, to := routeFlags(cmd)
	var request api.RouteRequest
	cmd.Flags().Var(ageFlag{&request.MinAge}, "min-age", "the least age, such as 12s; 0 lifts it")
	cmd.Flags().StringVar(&request.Reason, "reason", "", "why; anyone who can reach a validator can read it")
	by, r := byFlag(cmd), newAdminRemote(cmd)
	addListenerFlag(cmd, "rpc")
	set := func(ctx context.Context, setter routeSetter) error {
		request.From, request.To, request.By = from.id, to.id, *by
		return r.setRoute(ctx, setter, request)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := readLevel(&request, args); err != nil {
			return err
		}
		if !r.actsAsChain() {
			return r.commands(func(ctx context.Context, a *client.Admin, _ *remote, _ []string) error { return set(ctx, a) })(cmd, args)
		}
		if os.Getenv("BELAY_KEY") == "" || !cmd.Flags().Changed("to") {
			return misuse("to set a route as a chain, put its key in $BELAY_KEY and give it as --to; an operator gives --config or --admin")
		}
		return r.asks(func(ctx context.Context, c *client.Client, _ *remote, _ []string) error { return set(ctx, c) })(cmd, args)
	}
	return cmd
}

// actsAsChain reports whether a command has been pointed at the public listener, and not at the admin one.
func (r *remote) actsAsChain() bool {
	isOperator := *r.configPath != "" || r.setting("admin") != "" || r.setting("jwt-secret") != ""
	return r.cmd.Flags().Changed("rpc") || (!isOperator && r.setting("rpc") != "" && os.Getenv("BELAY_KEY") != "")
}

func readLevel(request *api.RouteRequest, args []string) error {
	switch {
	case len(args) == 0 && request.MinAge == nil:
		return misuse("give a level, --min-age, or both")
	case len(args) == 0:
		return nil
	}
	if _, err := parseAge(args[0]); err == nil {
		return misuse("%s is no level; for an age, give --min-age %[1]s", args[0])
	}
	if err := request.MinLevel.UnmarshalText([]byte(args[0])); err != nil {
		return usageError{err}
	}
	return nil
}

func (r *remote) setRoute(ctx context.Context, setter routeSetter, request api.RouteRequest) error {
	if err := setter.SetRoute(ctx, request); client.IsRefusal(err) {
		return fmt.Errorf("the route was refused, and has NOT been set: %w", err)
	} else if err != nil {
		return fmt.Errorf("the route was not acknowledged, and may or may not be set: %w", err)
	}
	result := api.RouteRequest{From: request.From, To: request.To, MinLevel: request.MinLevel, MinAge: request.MinAge}
	return r.show(result, func() {
		messages := "messages " + api.HaltScope{Route: request.Route()}.Describe(r.chainText)
		switch {
		case request.MinLevel == api.LocalUnsafe:
			r.line("By this route's setting, %s now have no least level.", messages)
		case request.MinLevel != 0:
			r.line("All %s now need at least %v.", messages, request.MinLevel)
		}
		switch age := request.MinAge; {
		case age != nil && *age == 0:
			r.line("By this route's setting, %s now have no least age.", messages)
		case age != nil:
			r.line("All %s now need an age of %s.", messages, ageText(*age))
		}
		if now, err := setter.Route(ctx, request.Route()); err == nil && stillNeeded(request, now) != "" {
			r.line("They still need %s, by a setting that `belay routes` shows.", stillNeeded(request, now))
		}
	})
}

// stillNeeded says what a route demands beyond what has just been set.
func stillNeeded(set api.RouteRequest, now api.RouteStatus) string {
	impliedByAge := now.MinLevel == api.CrossUnsafe && now.MinAge > 0
	if now.MinLevel <= set.MinLevel || impliedByAge {
		now.MinLevel = 0
	}
	if set.MinAge != nil && now.MinAge <= *set.MinAge {
		now.MinAge = 0
	}
	return demandText(now.MinLevel, now.MinAge)
}

// ageFlag leaves its age nil unless it is given.
type ageFlag struct{ seconds **hexutil.Uint64 }

func (f ageFlag) Type() string   { return "age" }
func (f ageFlag) String() string { return "" }

func (f ageFlag) Set(text string) error {
	if *f.seconds != nil {
		return errors.New("it takes one age")
	}
	seconds, err := parseAge(text)
	*f.seconds = &seconds
	return err
}

func parseAge(text string) (hexutil.Uint64, error) {
	const longest = api.MaxAgeSeconds * time.Second
	switch age, err := config.ParseDuration(text); {
	case err != nil:
		return 0, errors.New("want a time with its unit, such as 12s or 2m")
	case age < 0 || age%time.Second != 0:
		return 0, errors.New("want whole seconds, from 0s, as blocks' timestamps are")
	case age > longest:
		return 0, fmt.Errorf("want at most %v; to wait for every batch, demand cross-safe", longest)
	default:
		return hexutil.Uint64(age / time.Second), nil
	}
}
