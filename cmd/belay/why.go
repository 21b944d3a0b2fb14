package main

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

func whyCommand() *cobra.Command {
	return asking(&cobra.Command{
		Use:   "why CHAIN NUMBER|HASH",
		Short: "Say where a block stands, and why it is invalid or waiting",
		Long: `Say where a block stands, and why it is invalid or waiting.

Only its hash finds a block that has been replaced; "belay notices --json" has those.
It exits 3 for a block that is invalid or rolled back, and 4 for one not known.`,
		Example: "  belay why 901 1520\n  belay why 901 0x6f1c…",
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, c *client.Client, r *remote, args []string) error {
		report, err := askBlock(ctx, c, args[0], args[1])
		if err != nil {
			return err
		}
		outcome := map[api.Standing]exit{api.InvalidBlock: exitInvalid, api.RolledBack: exitInvalid, api.Unknown: exitRetry}
		return r.showThen(outcome[report.Standing], report, func() { r.blockReport(report, args[1]) })
	})
}

func askBlock(ctx context.Context, c *client.Client, chainText, block string) (api.BlockReport, error) {
	chain, err := parseChain(chainText)
	if err != nil {
		return api.BlockReport{}, err
	}
	if common.IsHexHash(block) {
		return c.BlockByHash(ctx, chain, common.HexToHash(block))
	}
	number, err := parseNumber("block number or hash", block)
	if err != nil {
		return api.BlockReport{}, err
	}
	return c.BlockByNumber(ctx, chain, number)
}

var needs = map[api.Need]string{
	api.NeedReceipts: "whose receipts have not been checked yet",
	api.NeedSource:   "whose messages, or the blocks that they name, have not been seen yet",
	api.NeedPosting:  "which has not been posted on settlement",
	api.NeedFinality: "whose batch is not final on settlement",
}

func (o *output) blockReport(report api.BlockReport, asked string) {
	block := chainBlockText(api.ChainBlock{ChainID: report.ChainID, Block: report.Block})
	switch report.Standing {
	case api.Live:
		o.line("%s is %v.", block, report.Level)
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
		o.line("It waits for chain %v block %d, %s.", wait.ChainID, wait.Number, needs[wait.For])
	}
	for i := 1; i < len(report.Path); i++ {
		o.line("  it depends on %s", chainBlockText(report.Path[i]))
	}
	if report.Detail != "" {
		o.line("%s", report.Detail)
	}
}

func exposureCommand() *cobra.Command {
	return asking(&cobra.Command{
		Use:     "exposure CHAIN NUMBER",
		Short:   "Show what a rollback of a block would undo; it changes nothing",
		Example: "  belay exposure 901 1520",
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, c *client.Client, r *remote, args []string) error {
		chain, chainErr := parseChain(args[0])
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
