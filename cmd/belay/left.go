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
	"github.com/meridian-network/belay/internal/provision"
)

// namedVoids is the flag --void: posted blocks that their chains have left, and that the operator has agreed to void.
type namedVoids []common.Hash

func (n *namedVoids) addFlag(cmd *cobra.Command) {
	cmd.Flags().Var(n, "void", "void the posted block with this `HASH`, which its chain has left, without being asked")
}

func (n *namedVoids) Type() string { return "hash" }

func (n *namedVoids) String() string { return "" }

func (n *namedVoids) Set(text string) error {
	if !common.IsHexHash(text) {
		return fmt.Errorf("give one block's whole hash, of %d hex digits", 2*common.HashLength)
	}
	*n = append(*n, common.HexToHash(text))
	return nil
}

// ask lists the posted blocks that chains have left, and asks whether to void them, unless all are named.
//
// After a restore, --yes is no answer. The lost log may have finalized any of them: settlement's nodes may have
// restarted too, and call less final than they did.
func (n namedVoids) ask(cmd *cobra.Command, left []provision.Left, restored bool) error {
	for _, hash := range n {
		if !slices.ContainsFunc(left, func(l provision.Left) bool { return l.First.Hash == hash }) {
			return fmt.Errorf("nothing was changed, as --void %v is not the first of any posted blocks that a chain "+
				"has left; run this without it to list them", hash)
		}
	}
	if len(left) == 0 {
		return nil
	}
	yes, _ := cmd.Flags().GetBool("yes")
	allNamed := !slices.ContainsFunc(left, func(l provision.Left) bool { return !slices.Contains(n, l.First.Hash) })
	agreed := allNamed || (yes && !restored)
	return askUnless(agreed, cmd, "void them", func(o *output) {
		o.line("These blocks are posted, but their chains' nodes show others in their place:")
		o.row("CHAIN", "BLOCKS", "THE FIRST", "IN SETTLEMENT BLOCK")
		for _, l := range left {
			o.row(l.ChainID, fmt.Sprintf("%d..%d", l.First.Number, l.Last), l.First.Hash, l.PostedIn)
		}
		o.line("A chain leaves posted blocks when it is told that they are invalid. Unless they are voided, Belay takes them")
		o.line("for settled, and undoes what replaced them. If a chain had no right to leave them, have it go back first.")
		if restored {
			o.line("Any of them MAY HAVE BEEN FINALIZED before the restore. Make sure that its chain was told to leave it.")
		}
		if yes && !agreed {
			o.line("Voiding a finalized block makes all its consumers invalid for ever, so --yes does not answer this.")
			o.line("A script must give --void HASH for each row.")
		}
	})
}

// voidWhatWasLeft notes in a new chain's configuration the posted blocks that it has left, if the operator agrees.
// Those below its anchor need the same word, but no note, as no validator will read their batches.
func (s *chainSettings) voidWhatWasLeft(cmd *cobra.Command, network *config.Network, restored bool, logger *slog.Logger) error {
	left, err := provision.FindLeft(cmd.Context(), *network, logger)
	if err != nil {
		return err
	}
	left = slices.DeleteFunc(left, func(l provision.Left) bool { return slices.Contains(network.Find(l.ChainID).Voided, l.First.Hash) })
	for _, l := range left {
		chain := network.Find(l.ChainID)
		chain.Voided = append(chain.Voided, l.First.Hash)
	}
	return s.voids.ask(cmd, slices.Concat(s.leftBelow, left), restored)
}

// mayBeRestored is false only if the cluster says that it waits for no confirmation. Otherwise a chain that is added may be one that it has lost.
func mayBeRestored(ctx context.Context, admin *client.Admin) bool {
	var status api.Status
	return admin.Call(ctx, &status, "belay_status") != nil || status.AwaitsConfirmation
}
