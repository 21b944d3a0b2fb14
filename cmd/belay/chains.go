package main

import (
	"context"
	"log/slog"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config/provision"
)

func chainsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "chains", Short: "Add a chain to a running cluster"}
	cmd.AddCommand(patient(commanding(&cobra.Command{
		Use:   "add URL [SPARE-URL...] --config FILE",
		Short: "Make a running cluster follow one more chain",
		Long: `Make a running cluster follow one more chain, from its last finalized batch. It cannot be undone.

Every validator uses these URLs until its own configuration names the chain. They
are kept in the agreed log, and so in backups. Add a chain before any other
consumes from it: until then its messages are invalid, and so are their consumers.`,
		Example: "  belay chains add ws://three:8546 --config belay.yaml",
		Args:    cobra.MinimumNArgs(1),
	}, addChain)))
	return cmd
}

func addChain(ctx context.Context, admin *client.Admin, r *remote, urls []string) error {
	if *r.configPath == "" {
		return misuse("give --config, which says where settlement is")
	}
	cfg, err := r.config()
	if err != nil {
		return err
	}
	settlement, progress := cfg.Network.Settlement, slog.New(slog.NewTextHandler(r.cmd.ErrOrStderr(), nil))
	found, err := provision.Discover(ctx, settlement.RPC, settlement.Inbox, urls[:1], progress)
	if err != nil {
		return err
	}
	chain := found.Chains[0]
	request := api.ChainRequest{
		ChainID: chain.ID, Endpoints: urls,
		Anchor: api.Block{Number: chain.Anchor.Number, Hash: chain.Anchor.Hash}, AnchorTimestamp: hexutil.Uint64(chain.Anchor.Timestamp),
		SettledBy: hexutil.Uint64(found.Settlement.Anchor.Number),
	}
	if err := admin.Call(ctx, nil, "admin_addChain", request); err != nil {
		return err
	}
	return r.show(request, func() {
		r.line("The cluster follows chain %v. To give a validator URLs of its own, add this to its network.chains:", chain.ID)
		r.line("  - {id: %v, rpc: %q, anchor: {number: %d, hash: %v, timestamp: %d}}",
			chain.ID, chain.RPC, chain.Anchor.Number, chain.Anchor.Hash, chain.Anchor.Timestamp)
	})
}
