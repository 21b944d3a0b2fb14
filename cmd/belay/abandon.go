package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

func abandonCommand() *cobra.Command {
	return abandoning(false, &cobra.Command{
		Use:   "abandon CHAIN --reason TEXT",
		Short: "Stop waiting for a silent chain, so that the others go on",
		Long: `Stop waiting for a silent chain, so that the others go on.

Its unposted blocks count as rolled back, and every block that consumed from them or
waits for it is undone, for good. This shows what would be undone, and asks.

It is refused while any voter hears the chain, and while settlement is silent.
If the chain returns, Belay follows it again.`,
		Example: `  belay chains abandon 912 --reason "its data centre is down" --config belay.yaml`,
	})
}

func retireCommand() *cobra.Command {
	return abandoning(true, &cobra.Command{
		Use:   "retire CHAIN --reason TEXT",
		Short: "Abandon a silent chain for good",
		Long: `Abandon a silent chain for good: Belay stops following it, even if it returns, and it raises no more alerts.

Its posted blocks stand. This shows what would be undone, and asks. It cannot be taken back.`,
		Example: `  belay chains retire 912 --reason "shut down in March" --config belay.yaml`,
	})
}

func abandoning(retire bool, cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	reason, by := cmd.Flags().String("reason", "", "why, for the record"), byFlag(cmd)
	yes := cmd.Flags().BoolP("yes", "y", false, "go ahead without being asked")
	_ = cmd.MarkFlagRequired("reason")
	addListenerFlag(cmd, "rpc")
	return commanding(cmd, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		id, err := parseChain(args[0])
		if err != nil {
			return err
		}
		request := api.AbandonRequest{ChainID: id, Reason: *reason, By: *by, Retire: retire}
		if !*yes {
			if err := r.askToAbandon(ctx, request); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), r.timeout) // A person may have taken longer than that to answer.
		defer cancel()
		notice, err := admin.AbandonChain(ctx, request)
		if err != nil {
			return err
		}
		return r.show(map[string]hexutil.Uint64{"notice": hexutil.Uint64(notice)}, func() {
			done := map[bool]string{false: "abandoned", true: "retired"}[retire]
			r.line("Chain %v is %s, by notice %d. To see what fell: belay notices --after %d", id, done, notice, max(notice, 1)-1)
		})
	})
}

// askToAbandon shows what would be undone, and returns nil only if the operator agrees.
func (r *remote) askToAbandon(ctx context.Context, request api.AbandonRequest) error {
	c, err := r.publicClient()
	if err != nil {
		return err
	}
	defer c.Close()
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	falls, err := lossByAbandoning(ctx, c, status, request.ChainID)
	if err != nil {
		return err
	}
	question := &output{cmd: r.cmd, aside: true}
	_ = question.show(nil, func() {
		if len(falls) == 0 {
			question.line("Every block of chain %s is posted, so none of them is undone.", status.Label(request.ChainID))
		} else {
			question.line("Abandoning chain %s undoes these blocks for good, and any that come to rest on them meanwhile:", status.Label(request.ChainID))
			question.falls(falls)
		}
		question.line("Any block that waits for one that this chain has not published is undone too.")
	})
	r.cmd.PrintErrf("To %s it, type yes: ", r.cmd.Name())
	if !strings.EqualFold(readLine(r.cmd), "yes") {
		return errors.New("nothing was changed")
	}
	return nil
}

// lossByAbandoning returns what a rollback of a silent chain's unposted blocks would undo.
func lossByAbandoning(ctx context.Context, c *client.Client, status api.Status, id message.ChainID) ([]api.Fall, error) {
	k := slices.IndexFunc(status.Chains, func(c api.ChainStatus) bool { return c.ChainID == id })
	switch {
	case k < 0:
		return nil, fmt.Errorf("the cluster follows no chain %v", id)
	case !status.Chains[k].Silent && !status.Chains[k].Abandoned:
		return nil, fmt.Errorf("chain %v is not silent, so it cannot be abandoned. `belay halt --chain %[1]v` stops its messages", id)
	case status.Chains[k].Posted == nil:
		return nil, errors.New("settlement is not heard either, so nobody can tell which blocks are posted")
	}
	exposure, err := c.Exposure(ctx, id, status.Chains[k].Posted.Number+1)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeRefused {
		return nil, nil // It has no unposted block.
	}
	return exposure.Chains, err
}
