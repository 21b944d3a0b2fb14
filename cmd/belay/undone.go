package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

var errIncomplete = errors.New("the answer is incomplete: some of the replaced blocks are not recorded, and their nodes have dropped them")

func undoneCommand() *cobra.Command {
	return patient(asking(&cobra.Command{
		Use:   "undone NOTICE",
		Short: "List the transactions that a notice undid",
		Long: `List the transactions that a notice undid, and name the one that held a forgery.
They come from the record of transfers, or else from the chains' nodes. If neither
has a block, it lists what it can, says that the answer is incomplete, and fails.

A chain may since have included a transaction again: "belay tx" says.`,
		Example: "  belay undone 42",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *client.Client, r *remote, args []string) error {
		notice, err := parseNumber("notice", args[0])
		var page api.UndonePage
		incomplete := false
		for more := err == nil; more; more = err == nil && page.Next != nil {
			cursor := page.Next
			if page, err = insist(ctx, func() (api.UndonePage, error) { return c.Undone(ctx, notice, cursor) }); err == nil {
				err = r.show(page, func() { r.undone(page) })
				incomplete = incomplete || page.Incomplete
			}
		}
		if err == nil && incomplete {
			return errIncomplete
		}
		return err
	}))
}

func (o *output) undone(page api.UndonePage) {
	if f := page.Forgery; f != nil {
		o.line("The forgery: transaction %v, at log %d of %s.", f.Transaction, f.LogIndex, o.chainBlockText(f.ChainBlock))
	}
	if len(page.Blocks) == 0 {
		o.line("The notice replaced no block.")
	}
	for _, b := range page.Blocks {
		if b.Unavailable > 0 {
			o.line("chain %v blocks %d..%d: not recorded, and its nodes no longer serve block %v", b.ChainID, b.Block.Number+1-uint64(b.Unavailable), b.Block.Number, b.Block)
		} else if len(b.Transactions) == 0 {
			o.line("%s  no transactions", o.chainBlockText(b.ChainBlock))
		}
		for _, hash := range b.Transactions {
			o.line("%s  %v", o.chainBlockText(b.ChainBlock), hash)
		}
	}
}
