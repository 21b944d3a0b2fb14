package main

import (
	"context"
	"fmt"
	"os"
	"os/user"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

func haltCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "halt --reason TEXT",
		Short: "Stop every valid answer, until this halt is resumed",
		Long: `Stop every valid answer, until this halt is resumed. Following chains and notices go on.

When it returns, the halt is durable and in force on every validator.`,
		Example: "  belay halt --config belay.yaml --reason \"bridge exploit\"\n  belay halt --config belay.yaml --chain 901 --reason \"bad release\"\n" +
			"  belay halt --config belay.yaml --from 901 --to 902 --reason \"one bridge\"",
	}
	var chain chainFlag
	cmd.Flags().Var(&chain, "chain", "cover only messages from or to this chain")
	from, to := routeFlags(cmd)
	reason, by := cmd.Flags().String("reason", "", "why; every client can read it"), byFlag(cmd)
	_ = cmd.MarkFlagRequired("reason")
	return commanding(cmd, func(ctx context.Context, admin *client.Admin, r *remote, _ []string) error {
		request := api.HaltRequest{Reason: *reason, ChainID: chain.id, From: from.id, To: to.id, By: *by}
		number, err := admin.Halt(ctx, request)
		if client.IsRefusal(err) {
			return fmt.Errorf("the halt was refused, and has NOT begun: %w", err)
		} else if err != nil {
			return fmt.Errorf("the halt was not acknowledged; `belay halts` shows whether it began: %w", err)
		}
		return r.show(map[string]hexutil.Uint64{"halt": hexutil.Uint64(number)}, func() {
			r.line("Halt %d of %s is in force. To lift it: belay resume %[1]d", number, r.scopeText(request.Scope()))
		})
	})
}

func resumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "resume HALT",
		Short:   "Lift one halt; any others stay in force",
		Example: "  belay resume 3 --config belay.yaml --reason \"fixed in v1.4\"",
		Args:    cobra.ExactArgs(1),
	}
	reason, by := cmd.Flags().String("reason", "", "why; every client can read it"), byFlag(cmd)
	return commanding(cmd, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		number, err := parseNumber("halt's number", args[0])
		if err != nil {
			return err
		}
		if err := checkInForce(ctx, admin, number); err != nil {
			return err
		}
		err = admin.Resume(ctx, api.ResumeRequest{Halt: hexutil.Uint64(number), Reason: *reason, By: *by})
		if client.IsRefusal(err) {
			return fmt.Errorf("the resume was refused, and has NOT lifted the halt: %w", err)
		} else if err != nil {
			return fmt.Errorf("the resume was not acknowledged; `belay halts` shows whether the halt is lifted: %w", err)
		}
		return r.show(map[string]hexutil.Uint64{"resumed": hexutil.Uint64(number)}, func() {
			r.line("Halt %d is lifted. `belay status` shows any other in force.", number)
		})
	})
}

// checkInForce fails for a halt that is unknown or over. To the cluster the latter is a repeat,
// but an operator has more likely given the wrong number.
func checkInForce(ctx context.Context, admin *client.Admin, number uint64) error {
	halts, err := admin.Halts(ctx)
	k := slices.IndexFunc(halts, func(halt api.Halt) bool { return uint64(halt.Number) == number })
	switch {
	case err != nil:
		return fmt.Errorf("the resume was not sent, as the halts cannot be read: %w", err)
	case k < 0:
		return fmt.Errorf("there is no halt %d; `belay halts` shows those in force", number)
	case halts[k].Resumed != nil:
		return fmt.Errorf("halt %d was lifted at %s, so this would do nothing; `belay halts` shows those in force",
			number, actText(*halts[k].Resumed))
	}
	return nil
}

func byFlag(cmd *cobra.Command) *string {
	who := "unknown"
	if current, err := user.Current(); err == nil {
		who = current.Username
	}
	if host, err := os.Hostname(); err == nil {
		who += "@" + host
	}
	return cmd.Flags().String("by", who, "who, for the record, beside the credential's name")
}

func haltsCommand() *cobra.Command {
	return asking(&cobra.Command{
		Use:     "halts",
		Short:   "Show the record of halts and resumes",
		Example: "  belay halts --json",
	}, func(ctx context.Context, c *client.Client, r *remote, _ []string) error {
		halts, err := c.Halts(ctx)
		if err != nil {
			return r.showStale(ctx, c, err, func(known api.LastKnown) { r.halts(known.Halts) })
		}
		return r.show(halts, func() { r.halts(halts) })
	})
}

func (o *output) halts(halts []api.Halt) {
	o.row("HALT", "OF", "BEGUN", "RESUMED")
	for _, halt := range halts {
		resumed := "IN FORCE"
		if halt.Resumed != nil {
			resumed = actText(*halt.Resumed)
		}
		o.row(uint64(halt.Number), o.scopeText(halt.Scope()), actText(halt.Act), resumed)
	}
}

func (o *output) scopeText(scope api.HaltScope) string {
	switch {
	case scope == api.HaltScope{}:
		return "all chains"
	case scope.ChainID != message.ChainID{}:
		return o.chainText(scope.ChainID)
	}
	return "messages " + scope.Describe(o.chainText)
}
