package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
)

func abandonCommand() *cobra.Command {
	return abandoning(false, "abandoned", &cobra.Command{
		Use:   "abandon CHAIN --reason TEXT",
		Short: "Stop waiting for a chain, so that the others go on",
		Long: `Stop waiting for a chain, so that the others go on.

Its unposted blocks count as rolled back, and every block that consumed from them or
waits for it is undone. This shows what would be undone, and asks.

It is refused while any voter hears the chain, and while settlement is silent.
If the chain returns, Belay follows it again. Its blocks stand again if it posts them,
but not those that had consumed from them.

With --force it works on a chain that is heard, and lasts until "belay chains readmit".

A derived chain cannot be abandoned. Void its first block that is not final, and retire it.`,
		Example: `  belay chains abandon 912 --reason "its data centre is down" --config belay.yaml
  belay chains abandon 912 --force --reason "its nodes serve no receipts" --config belay.yaml`,
	})
}

func retireCommand() *cobra.Command {
	return abandoning(true, "retired", &cobra.Command{
		Use:   "retire CHAIN --reason TEXT",
		Short: "Abandon a chain for good",
		Long: `Abandon a chain for good: Belay stops following it, even if it returns, and it raises no more alerts.

Its posted blocks stand. This shows what would be undone, and asks. It cannot be taken back.`,
		Example: `  belay chains retire 912 --reason "shut down in March" --config belay.yaml`,
	})
}

func abandoning(retire bool, done string, cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	// --force ends a wait for a chain that is heard but cannot be read, as when its nodes serve no receipts. It is off
	// by default, as it undoes a live chain's unposted blocks and their consumers. Give it when `belay status` advises
	// it. See journal/diagnosis.md and journal/bugs/d5-blind-advice.md.
	force := cmd.Flags().Bool("force", false, "even though the chain is heard")
	return needsReason(decreeing(cmd, func(ctx context.Context, d decree, args []string) error {
		chain, err := d.chain(args[0])
		if err != nil {
			return err
		}
		label := d.status.Label(chain.ChainID)
		switch {
		case chain.Retired:
			return fmt.Errorf("chain %s is already retired, so this would do nothing", label)
		case chain.Abandoned && !retire && (chain.Forced || !*force):
			return fmt.Errorf("chain %s is already abandoned, so this would do nothing", label)
		case !chain.Silent && !chain.Abandoned && !*force:
			return fmt.Errorf("chain %s is not silent: this validator hears it. --force goes ahead all the same, and `belay halt --chain %v` only stops its messages", label, chain.ChainID)
		}
		request := api.AbandonRequest{ChainID: chain.ChainID, Reason: d.reason, By: d.by, Retire: retire, Force: *force}
		exposure, err := d.admin.PreviewAbandon(ctx, request)
		if err != nil {
			return err
		}
		return d.ifAgreed(cmd.Name()+" it", func(o *output) {
			o.loss("Abandoning chain "+label, exposure)
			o.line("While it stays abandoned, any block that comes to wait for one that it has not posted is undone too.")
			o.line("Belay knows of its batches up to block %s. It cannot see one that is on its way to settlement, and those blocks are undone too.", blockText(chain.Posted))
			o.unseen(d.status)
		}, func(ctx context.Context) error {
			notice, err := d.admin.AbandonChain(ctx, request)
			if err != nil {
				return err
			}
			return d.decreed(fmt.Sprintf("Chain %v is %s", chain.ChainID, done), notice)
		})
	}))
}

func readmitCommand() *cobra.Command {
	return decreeing(&cobra.Command{
		Use:     "readmit CHAIN",
		Short:   "Follow a chain again, after an abandon with --force, or one that a restore brought back",
		Example: `  belay chains readmit 912 --reason "its nodes are repaired" --config belay.yaml`,
		Args:    cobra.ExactArgs(1),
	}, func(_ context.Context, d decree, args []string) error {
		chain, err := d.chain(args[0])
		if err != nil {
			return err
		}
		label := d.status.Label(chain.ChainID)
		switch {
		case chain.Retired:
			return fmt.Errorf("chain %s is retired, which cannot be taken back", label)
		case !chain.Forced && (!chain.Abandoned || !d.status.AwaitsConfirmation):
			return fmt.Errorf("chain %s is not abandoned by force, so this would do nothing", label)
		}
		return d.ifAgreed("readmit it", func(o *output) {
			o.line("Readmitting chain %s undoes nothing, and the other chains' blocks that were undone stay invalid.", label)
			o.line("Belay follows it again once it is heard, and tells it of any of its blocks that consumed from undone ones.")
		}, func(ctx context.Context) error {
			if err := d.admin.ReadmitChain(ctx, api.ReadmitRequest{ChainID: chain.ChainID, Reason: d.reason, By: d.by}); err != nil {
				return err
			}
			return d.show(map[string]any{"readmitted": chain.ChainID}, func() { d.line("Chain %v is readmitted.", chain.ChainID) })
		})
	})
}

// chain returns the status of the chain that an argument names.
func (d decree) chain(text string) (api.ChainStatus, error) {
	id, err := parseChain(d.cmd.Context(), text)
	if err != nil {
		return api.ChainStatus{}, err
	}
	k := slices.IndexFunc(d.status.Chains, func(c api.ChainStatus) bool { return c.ChainID == id })
	if k < 0 {
		return api.ChainStatus{}, fmt.Errorf("the cluster follows no chain %v", id)
	}
	return d.status.Chains[k], nil
}
