package main

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/config/provision"
	"github.com/meridian-network/belay/message"
)

func voidCommand() *cobra.Command {
	return needsReason(decreeing(&cobra.Command{
		Use:   "void CHAIN BLOCK --reason TEXT",
		Short: "Make a block invalid, such as a posted one that no node serves",
		Long: `Make a block invalid, such as a posted one that no node serves. It must not be finalized.

It falls for good, with every block that rests on it, and its batch is skipped.
This shows what would be undone, and asks.

Give the block's hash, its number, or both as the other commands print them.`,
		Example: `  belay void 912 382:a5f5508d --reason "posted, and lost in a rewind" --config belay.yaml`,
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, d decree, args []string) error {
		chain, err := d.chain(args[0])
		if err != nil {
			return err
		}
		request := api.VoidRequest{ChainID: chain.ChainID, Reason: d.reason, By: d.by}
		if request.Hash, err = d.hashOf(ctx, chain.ChainID, args[1]); err != nil {
			return err
		}
		exposure, err := d.admin.PreviewVoid(ctx, request)
		if err != nil {
			return err
		}
		block := fmt.Sprintf("%v of chain %s", request.Hash, d.status.Label(chain.ChainID))
		return d.ifAgreed("void it", func(o *output) {
			o.loss("Voiding block "+block, exposure)
			o.unseen(d.status)
			if chain.Heads.Finalized == nil {
				o.line("Take care: the cluster is catching up after a restore, so any of these blocks may have been finalized before.")
			}
		}, func(ctx context.Context) error {
			notice, err := d.admin.VoidBlock(ctx, request)
			if err != nil {
				return err
			}
			return d.decreed("Block "+block+" is void", notice)
		})
	}))
}

// hashOf takes a whole hash as it is, since a block can be voided before the cluster has met it.
func (d decree) hashOf(ctx context.Context, chain message.ChainID, text string) (common.Hash, error) {
	if common.IsHexHash(text) {
		return common.HexToHash(text), nil
	}
	report, err := askBlock(ctx, d.public, chain, text)
	if err == nil && report.Standing == api.Unknown {
		err = fmt.Errorf("block %s of chain %v is not known; give its whole hash", text, chain)
	}
	return report.Block.Hash, err
}

const voidWithoutAsking = "void any posted blocks that a chain has left, without being asked"

// voidWhatWasLeft notes in a new chain's configuration the posted blocks that it has left, if the operator agrees.
// Those below its anchor need the same word, but no note, as no validator will read their batches.
func (s *chainSettings) voidWhatWasLeft(cmd *cobra.Command, network *config.Network, restoring bool, logger *slog.Logger) error {
	left, err := provision.FindLeft(cmd.Context(), *network, logger)
	if err != nil {
		return err
	}
	left = slices.DeleteFunc(left, func(l provision.Left) bool { return slices.Contains(network.Find(l.ChainID).Voided, l.First.Hash) })
	for _, l := range left {
		chain := network.Find(l.ChainID)
		chain.Voided = append(chain.Voided, l.First.Hash)
	}
	return askToVoid(cmd, slices.Concat(s.leftBelow, left), restoring)
}

// mayBeRestored is false only if the cluster says that it waits for no confirmation. Otherwise a chain that is added may be one that it has lost.
func mayBeRestored(ctx context.Context, admin *client.Admin) bool {
	var status api.Status
	return admin.Call(ctx, &status, "belay_status") != nil || status.AwaitsConfirmation
}

// askToVoid lists the posted blocks that chains have left, and asks. If there are none, it does neither.
// If a cluster has run before, it may have finalized one whose batch is final, so --yes is no answer for that.
func askToVoid(cmd *cobra.Command, left []provision.Left, restoring bool) error {
	if len(left) == 0 {
		return nil
	}
	yes, _ := cmd.Flags().GetBool("yes")
	doubtful := slices.DeleteFunc(slices.Clone(left), func(l provision.Left) bool { return !restoring || !l.Final })
	return askUnless(yes && len(doubtful) == 0, cmd, "void them", func(o *output) {
		o.line("These blocks are posted, but their chains' nodes show others in their place:")
		o.row("CHAIN", "BLOCKS", "THE FIRST", "IN SETTLEMENT BLOCK")
		for _, l := range left {
			o.row(l.ChainID, fmt.Sprintf("%d..%d", l.First.Number, l.Last), l.First.Hash, l.PostedIn)
		}
		o.line("A chain leaves posted blocks when it is told that they are invalid. Unless they are voided, Belay takes them")
		o.line("for settled, and undoes what replaced them. If a chain had no right to leave them, have it go back first.")
		for _, l := range doubtful {
			o.line("Block %d of chain %v MAY HAVE BEEN FINALIZED, as its batch is final. Make sure that its chain was told to leave it.", l.First.Number, l.ChainID)
		}
		if yes && len(doubtful) > 0 {
			o.line("Voiding a finalized block makes all its consumers invalid for ever, so --yes does not answer this.")
		}
	})
}
