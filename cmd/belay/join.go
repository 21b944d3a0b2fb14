package main

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/join"
)

func inviteCommand() *cobra.Command {
	var request api.InviteRequest
	var life time.Duration
	cmd := commanding(&cobra.Command{
		Use:   "invite NAME HOST",
		Short: "Print the command with which a new machine joins",
		Long: `Print the command with which a new machine joins. HOST is where the others will reach it.

It joins as a reader. With --voter or --replace, this voter then makes it a voter.
The command holds a token, which works once, and only while this voter keeps running.
Whoever spends a voter's token gets the cluster's secrets, so pass it on as you would a password.
A later token for the same name ends this one.`,
		Example: `  belay members invite reader-3 10.0.0.7 --config belay.yaml
  belay members invite validator-3 10.0.0.4 --replace validator-1 --config belay.yaml`,
		Args: cobra.ExactArgs(2),
	}, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		if life < time.Second {
			return misuse("--expires must be a second or more")
		}
		request.Name, request.Host, request.Seconds = args[0], args[1], hexutil.Uint64(life/time.Second)
		var invitation api.Invitation
		if err := admin.Call(ctx, &invitation, "admin_invite", request, attribution(r.cmd)); err != nil {
			return err
		}
		r.progress("Run this on %s before %s. It works once.", request.Host, invitation.Expires.Format(time.RFC3339))
		return r.show(invitation, func() { r.line("belay join %s %s", request.Name, invitation.Token) })
	})
	cmd.Flags().BoolVar(&request.Voter, "voter", false, "make it a voter once it runs")
	cmd.Flags().StringVar(&request.Replaces, "replace", "", "make it a voter in place of the one with this `NAME`, which may be dead")
	cmd.Flags().DurationVar(&life, "expires", time.Hour, "how long the token lasts, up to 24h")
	return withDiskLost(cmd, &request.DiskLost)
}

func joinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join DIR TOKEN",
		Short: "Set up a new validator in a folder, with a voter's token, and run it",
		Long: `Set up a new validator in the folder DIR, and run it until interrupted.
"belay members invite" prints this command on a voter.

It makes its own key, and gets the rest from that voter's peer port. If it is interrupted, run the same
command again. From then on, "belay serve --config DIR/belay.yaml" starts the validator.`,
		Example: "  belay join /var/lib/belay belayjoin…\n  belay join /var/lib/belay belayjoin… --no-serve && systemctl enable --now belay",
		Args:    cobra.ExactArgs(2),
	}
	noServe := cmd.Flags().Bool("no-serve", false, "only write the folder, for a service manager to start")
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to keep asking the voter")
	newLogger := logFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		token, err := join.ParseToken(args[1])
		if _, notSwapped := join.ParseToken(args[0]); notSwapped == nil {
			return misuse("give the folder first, and then the token")
		} else if err != nil {
			return usageError{err}
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		path, err := join.SetUp(ctx, args[0], token)
		if err != nil {
			return err
		}
		cmd.PrintErrf("The folder is ready. To start this validator again, run: belay serve --config %s\n", path)
		if *noServe {
			return nil
		}
		cfg, err := config.Load(path)
		if err != nil {
			return fmt.Errorf("%w\nMend that, and run the same command again", err)
		}
		return runValidator(cmd, cfg, newLogger())
	}
	return cmd
}
