package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

func keysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys",
		Short: "Issue, list and revoke the keys of sequencers and entry points",
		Long: `Issue, list and revoke the keys of sequencers and entry points.

A client sends its key as a bearer token. Every validator then keeps capacity for it,
whatever the public does. A sequencer's key also lets it announce its own chain's rewinds.`,
	}
	cmd.AddCommand(issueKeyCommand(), listKeysCommand(), revokeKeyCommand())
	return cmd
}

func issueKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue NAME",
		Short: "Make a key, and print it",
		Long: `Make a key, and print it. Belay keeps only its hash, so it cannot be shown again.

To change a key with no gap, issue one under a new name, deploy it, and revoke the old one.`,
		Example: "  belay keys issue base-sequencer --chain 8453 --config belay.yaml > sequencer.key\n  belay keys issue gateway-1 --config belay.yaml",
		Args:    cobra.ExactArgs(1),
	}
	var chain chainFlag
	cmd.Flags().Var(&chain, "chain", "the chain whose sequencer gets the key; leave it out for an entry point")
	reason, by := cmd.Flags().String("reason", "", "why, for the record"), byFlag(cmd)
	return commanding(cmd, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		issued, err := admin.IssueKey(ctx, api.KeyRequest{Name: args[0], ChainID: chain.id, By: *by, Reason: *reason})
		if err != nil {
			return err
		}
		return r.show(issued, func() {
			r.progress("This is the key of %s. It will not be shown again.", keyHolder(issued.ChainID))
			r.line("%s", issued.Key)
		})
	})
}

func listKeysCommand() *cobra.Command {
	return commanding(&cobra.Command{
		Use:     "list",
		Short:   "Show every key that was issued, without its secret",
		Example: "  belay keys list --config belay.yaml",
	}, func(ctx context.Context, admin *client.Admin, r *remote, _ []string) error {
		keys, err := admin.Keys(ctx)
		if err != nil {
			return err
		}
		return r.show(keys, func() {
			r.row("NAME", "OF", "ISSUED", "REVOKED")
			for _, key := range keys {
				revoked := "in force"
				if key.Revoked != nil {
					revoked = actText(*key.Revoked)
				}
				r.row(key.Name, keyHolder(key.ChainID), actText(key.Issued), revoked)
			}
		})
	})
}

func revokeKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "revoke NAME",
		Short:   "End a key; its holder is then served as the public is",
		Example: "  belay keys revoke base-sequencer --config belay.yaml",
		Args:    cobra.ExactArgs(1),
	}
	reason, by := cmd.Flags().String("reason", "", "why, for the record"), byFlag(cmd)
	return commanding(cmd, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		if err := admin.RevokeKey(ctx, api.KeyRequest{Name: args[0], By: *by, Reason: *reason}); err != nil {
			return err
		}
		return r.show(map[string]string{"revoked": args[0]}, func() { r.line("The key %s is revoked on every validator.", args[0]) })
	})
}

func keyHolder(chain message.ChainID) string {
	if chain == (message.ChainID{}) {
		return "an entry point"
	}
	return "chain " + chain.String() + "'s sequencer"
}
