package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

func whyCommand() *cobra.Command {
	return asking(&cobra.Command{
		Use:   "why CHAIN BLOCK",
		Short: "Say where a block stands, and why it is invalid or waiting",
		Long: `Say where a block stands, and why it is invalid or waiting.

Give its number, its hash, the short form that the other commands print, or a level for the chain's head there.
It exits 3 for a block that is invalid or rolled back, and 4 for one not known.`,
		Example: "  belay why 901 1520\n  belay why 901 1520:6f1c09ab\n  belay why 901 cross-safe",
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, c *client.Client, r *remote, args []string) error {
		chain, err := parseChain(ctx, args[0])
		if err != nil {
			return err
		}
		report, err := askBlock(ctx, c, chain, args[1])
		if err != nil {
			return err
		}
		return r.showThen(outcomes[report.Standing], report, func() {
			r.blockReport(report, args[1])
			if report.Notice != 0 {
				r.undoneBy(ctx, c, uint64(report.Notice))
			}
		})
	})
}

var outcomes = map[api.Standing]exit{api.InvalidBlock: exitInvalid, api.RolledBack: exitInvalid, api.Unknown: exitRetry}

var needs = map[api.Need]string{
	api.NeedReceipts: "whose receipts have not been checked yet",
	api.NeedSource:   "whose messages, or the blocks that they name, have not been seen yet",
	api.NeedPosting:  "which has not been posted on settlement",
	api.NeedFinality: "whose batch is not final on settlement",
	api.NeedHashing:  "whose logs have not been hashed a second time yet",
}

func waitText(wait api.Wait) string {
	return fmt.Sprintf("It waits for chain %v block %d, %s.", wait.ChainID, wait.Number, needs[wait.For])
}

func (o *output) blockReport(report api.BlockReport, asked string) {
	block := o.chainBlockText(api.ChainBlock{ChainID: report.ChainID, Block: report.Block})
	switch report.Standing {
	case api.Live:
		if report.Level == 0 {
			o.line("%s is on its chain's branch, but its level cannot be confirmed just now. `belay status` says why.", block)
			report.Detail = ""
		} else {
			o.line("%s is %v.", block, report.Level)
		}
	case api.RolledBack:
		o.line("%s was rolled back.", block)
	case api.InvalidBlock:
		o.line("%s is invalid. The first cause: %s.", block, report.Cause)
	default:
		o.line("chain %v block %s is not known.", report.ChainID, asked)
	}
	if report.Settlement != nil {
		o.line("That rests on settlement block %v.", report.Settlement)
	}
	if wait := report.Waiting; wait != nil {
		o.line("%s", waitText(*wait))
	}
	for _, source := range report.UnpostedSources {
		o.line("  it depends on %s, which is not posted", o.chainBlockText(source))
	}
	for i := 1; i < len(report.Path); i++ {
		o.line("  it depends on %s", o.chainBlockText(report.Path[i]))
	}
	if report.Detail != "" {
		o.line("%s", report.Detail)
	}
	for _, other := range report.Replaced {
		o.line("Another block of this number was undone: belay why %v %v", report.ChainID, other)
	}
}

func exposureCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "exposure [CHAIN NUMBER]",
		Short:   "Show whose rollback or silence would cost most, what threatens one chain, or what one block's rollback would undo",
		Example: "  belay exposure\n  belay exposure --to 908\n  belay exposure 901 1520",
		Args:    cobra.MaximumNArgs(2),
	}
	to := new(chainFlag)
	cmd.Flags().Var(to, "to", "show whose rollback would reach this chain")
	return asking(cmd, func(ctx context.Context, c *client.Client, r *remote, args []string) error {
		switch toOne := cmd.Flags().Changed("to"); {
		case toOne && len(args) > 0:
			return misuse("give --to, or a chain and a block's number, but not both")
		case toOne:
			return showThreats(ctx, c, r, to.id)
		case len(args) == 0:
			return showExposures(ctx, c, r)
		case len(args) == 1:
			return misuse("give a chain and a block's number, or neither; for what threatens one chain, give --to")
		}
		chain, chainErr := parseChain(ctx, args[0])
		number, numberErr := parseNumber("block number", args[1])
		if err := errors.Join(chainErr, numberErr); err != nil {
			return err
		}
		exposure, err := c.Exposure(ctx, chain, number)
		if err != nil {
			return err
		}
		return r.show(exposure, func() { r.falls(exposure.Chains) })
	})
}

// undoneBy names the notice that undid a block.
func (o *output) undoneBy(ctx context.Context, c *client.Client, number uint64) {
	when := ""
	former, _ := c.FormerNotices(ctx, number-1) // The report stands without this.
	if len(former) > 0 && former[0].BeforeRestore {
		when = ", before the restore"
	}
	o.line("Notice %d undid it%s. To see all that it undid: belay notices --after %d", number, when, number-1)
}
