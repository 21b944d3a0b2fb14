package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/message"
)

// rationPause lets the nodes' ration of lookups grow again.
const rationPause = 500 * time.Millisecond

// lastLookTimeout bounds the reading of a report, once a wait has taken all of --timeout.
const lastLookTimeout = 3 * time.Second

func txCommand() *cobra.Command {
	var level api.Level
	cmd := asking(&cobra.Command{
		Use:   "tx [CHAIN] HASH",
		Short: "Follow a transaction: its messages, their deliveries, and whether it was undone",
		Long: `Show each message that a transaction sent or consumed, with its level and what it
waits for, or the notice that undid it. A sent message comes with the transactions
that delivered it, and with the access list that a relayer needs. With no
chain, every chain is searched.

It exits 3 for a transaction that was undone, which may yet return. It exits 4 for one
that was not found or has not reached the level in time, and if the answer is incomplete.`,
		Example: `  belay tx 0x5c50…
  belay tx 901 0x5c50… --json
  belay tx 901 0x5c50… --wait-for cross-safe --timeout 10m`,
		Args: cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, c *client.Client, r *remote, args []string) error {
		hash, err := parseTransaction(args[len(args)-1])
		if err != nil {
			return err
		}
		chains, err := chainsToSearch(ctx, c, args[:len(args)-1])
		if err != nil {
			return err
		}
		report, err := searchChains(ctx, c, chains, hash, level != 0)
		if level != 0 && err == nil {
			report, err = awaitLevel(ctx, c, report, level)
		}
		if level != 0 && ctx.Err() != nil { // The last report may be from before an outage.
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(r.cmd.Context(), lastLookTimeout)
			defer cancel()
			report, err = searchChains(ctx, c, chains, hash, false)
		}
		for err == nil && report.Next != 0 {
			report, err = withNextPage(ctx, c, report)
		}
		if err != nil {
			return err
		}
		outcome, short := outcomes[report.Standing], level != 0 && !report.Settles(level)
		if report.Incomplete || short {
			outcome = cmp.Or(outcome, exitRetry)
		}
		return r.showThen(outcome, report, func() {
			if r.transaction(report); short {
				r.line("\nIt did not become %v in time. --timeout gives it longer.", level)
			}
		})
	})
	cmd.Flags().Func("wait-for", "first wait, within --timeout, until it reaches a `LEVEL` or is undone",
		func(name string) error { return level.UnmarshalText([]byte(name)) })
	return cmd
}

// awaitLevel follows a transaction from its first report. When the time is up, it returns the latest.
func awaitLevel(ctx context.Context, c *client.Client, report api.TransactionReport, level api.Level) (api.TransactionReport, error) {
	if report.Settles(level) || ctx.Err() != nil {
		return report, nil
	}
	latest, err := c.AwaitTransaction(ctx, report.ChainID, report.Hash, level)
	if latest.Standing != "" {
		report = latest
	}
	if ctx.Err() != nil {
		err = nil
	}
	return report, err
}

func parseTransaction(text string) (common.Hash, error) {
	if !common.IsHexHash(text) {
		return common.Hash{}, misuse("%q is not a transaction's hash", text)
	}
	return common.HexToHash(text), nil
}

// chainsToSearch returns the chain that is named, or else all.
func chainsToSearch(ctx context.Context, c *client.Client, named []string) (chains []message.ChainID, err error) {
	if len(named) > 0 {
		chain, err := parseChain(ctx, named[0])
		return []message.ChainID{chain}, err
	}
	status, err := c.Status(ctx)
	for _, chain := range status.Chains {
		chains = append(chains, chain.ChainID)
	}
	return chains, err
}

// searchChains asks about each chain in turn. It comes back to those that said retry only after the rest, so that one
// dead chain hides no other's transaction. For one that is awaited, it goes on asking all of them.
func searchChains(
	ctx context.Context, c *client.Client, chains []message.ChainID, hash common.Hash, awaited bool,
) (report api.TransactionReport, err error) {
	missing := api.TransactionReport{Hash: hash, Standing: api.Unknown, Messages: []api.MessageReport{}}
	if len(chains) == 1 {
		missing.ChainID, awaited = chains[0], false // The validator can do the waiting.
	}
	report, failed, err := searchEach(ctx, c, chains, missing)
	for report.Block == nil && (isRetry(err) || (awaited && !client.IsRefusal(err))) && sleep.For(ctx, rationPause) {
		if !awaited {
			chains, missing = failed, report
		}
		next, stillFailed, why := searchEach(ctx, c, chains, missing)
		if ctx.Err() == nil { // A round that was cut short says nothing.
			report, failed, err = next, stillFailed, why
		}
	}
	return report, err
}

// searchEach asks about each chain once. If none has the transaction, it adds to what is known, and says which failed.
func searchEach(
	ctx context.Context, c *client.Client, chains []message.ChainID, missing api.TransactionReport,
) (_ api.TransactionReport, failed []message.ChainID, why error) {
	for _, chain := range chains {
		switch report, err := c.Transaction(ctx, chain, missing.Hash, 0); {
		case err != nil:
			failed, why = append(failed, chain), cmp.Or(why, err)
		case report.Block != nil:
			return report, nil, nil
		default:
			missing.Unsearched += report.Unsearched
			missing.Incomplete = missing.Incomplete || report.Incomplete
		}
	}
	return missing, failed, why
}

// insist repeats a lookup for as long as it gets retry, and there is time.
func insist[T any](ctx context.Context, ask func() (T, error)) (T, error) {
	for {
		result, err := ask()
		if !isRetry(err) {
			return result, err
		}
		if sleep.For(ctx, rationPause); ctx.Err() != nil {
			return result, err
		}
	}
}

func withNextPage(ctx context.Context, c *client.Client, report api.TransactionReport) (api.TransactionReport, error) {
	page, err := insist(ctx, func() (api.TransactionReport, error) {
		return c.Transaction(ctx, report.ChainID, report.Hash, uint64(report.Next))
	})
	if err == nil && (page.Block == nil || page.Block.Block != report.Block.Block || page.Standing != report.Standing) {
		err = errors.New("the transaction's block changed while its messages were being read; ask again")
	}
	page.Messages = append(report.Messages, page.Messages...) //nolint:gocritic // The earlier page is done with.
	page.Incomplete = page.Incomplete || report.Incomplete
	for _, chain := range report.UnsearchedChains {
		if !slices.Contains(page.UnsearchedChains, chain) {
			page.UnsearchedChains = append(page.UnsearchedChains, chain)
		}
	}
	return page, err
}

func (o *output) transaction(report api.TransactionReport) {
	switch report.Standing {
	case api.Live:
		o.line("The transaction stands. It is in this block:")
	case api.RolledBack, api.InvalidBlock:
		o.line("The transaction was UNDONE, with this block:")
	default:
		o.unknownTransaction(report)
		return
	}
	o.blockReport(*report.Block, "")
	if report.Standing != api.Live {
		o.line("It can return until another transaction with its nonce is final. Send it anew only with the same nonce.")
	}
	if len(report.Messages) == 0 && !report.Incomplete {
		o.line("It neither sent nor consumed a message.")
	}
	for _, m := range report.Messages {
		o.message(m)
	}
	if len(report.UnsearchedChains) > 0 {
		o.line("\nThe answer is incomplete. These chains are silent, or the record of transfers lacks some of their blocks:")
		for _, chain := range report.UnsearchedChains {
			o.line("  there may be deliveries on chain %s", o.label(chain))
		}
	} else if report.Incomplete {
		o.line("\nThe answer is incomplete: the nodes have dropped that block, and its messages are not recorded.")
	}
}

func (o *output) unknownTransaction(report api.TransactionReport) {
	if report.Block != nil {
		o.line("The nodes of chain %v have the transaction in block %v, which Belay has not seen yet.", report.ChainID, report.Block.Block)
		return
	}
	if !report.Incomplete {
		o.line("The transaction was not found. It may be pending, or older than the nodes' index of transactions.")
		return
	}
	o.line("The transaction was not found, but the answer is incomplete: it may have been UNDONE.")
	if report.Unsearched > 0 {
		o.line("%d of the undone blocks could not be searched.", report.Unsearched)
	} else {
		o.line("Belay no longer knows the blocks that old notices undid.")
	}
}

func (o *output) message(m api.MessageReport) {
	what := "a message"
	if m.Role == api.Consumed && m.Message != nil {
		from := m.Message.Identifier
		what = fmt.Sprintf("log %d of chain %v block %d", from.LogIndex, from.ChainID, from.BlockNumber)
	}
	o.line("\nLog %d %s %s: %s.", m.LogIndex, m.Role, what, messageState(m))
	if m.Waiting != nil {
		o.line("  %s", waitText(*m.Waiting))
	}
	for _, d := range m.Deliveries {
		o.line("  Delivered on chain %v, in block %v, by transaction %v", o.label(d.ChainID), d.Block, d.Transaction)
	}
	if len(m.Deliveries) > 0 {
		o.line("  To consume it again, declare this access list for %v:", message.Inbox)
	} else if len(m.AccessList) > 0 {
		o.line("  To relay it, declare this access list for %v:", message.Inbox)
	}
	for _, entry := range m.AccessList {
		o.line("    %v", entry)
	}
}

func messageState(m api.MessageReport) string {
	switch {
	case m.Notice != 0:
		return fmt.Sprintf("undone by notice %d", m.Notice)
	case m.Level != 0:
		return m.Level.String()
	case m.Reason != "":
		return fmt.Sprintf("%s (%s)", m.Standing, m.Reason)
	case m.Standing == api.Live:
		return "its level cannot be confirmed just now"
	}
	return string(m.Standing)
}
