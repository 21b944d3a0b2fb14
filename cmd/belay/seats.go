package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

func addVoterCommand() *cobra.Command {
	return seating(&cobra.Command{
		Use:   "add NAME",
		Short: "Give a running reader a seat among the voters",
		Long: `Give a running reader a seat among the voters, and wait until it votes.

A reader needs no command: it joins when it starts. Make one change at a time.`,
		Example: `  belay init member cluster validator-3 10.0.0.4 --voter   # then start it there
  belay members add validator-3 --config belay.yaml`,
		Args: cobra.ExactArgs(1),
	})
}

func replaceVoterCommand() *cobra.Command {
	return seating(&cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Take one voter's seat away, and give one to a running reader",
		Long: `Take one voter's seat away, and give one to a running reader. The old voter may be dead.

A voter that has only lost its disk needs no replacing: start it, and it rejoins.`,
		Example: "  belay members replace validator-1 validator-3 --config belay.yaml",
		Args:    cobra.ExactArgs(2),
	})
}

// seating makes a command whose last argument gets a seat, in place of any before it.
func seating(cmd *cobra.Command) *cobra.Command {
	var request api.SeatRequest
	cmd.Flags().StringVar(&request.Raft, "raft", "", "the new voter's raft `HOST:PORT` (default: its peer port + 1)")
	cmd.Flags().StringVar(&request.Etcd, "etcd", "", "the new voter's etcd `HOST:PORT` (default: its peer port + 2)")
	return patient(commanding(cmd, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		if request.Name = args[len(args)-1]; len(args) > 1 {
			request.Replaces = args[0]
		}
		r.progress("Waiting for %s to copy the log and vote...", request.Name)
		if err := admin.Call(ctx, nil, "admin_addVoter", request); err != nil {
			return err
		}
		return r.show(request, func() {
			if request.Replaces != "" {
				r.line("%s is no longer a voter. If it is running, it goes on as a reader.", request.Replaces)
			}
			r.line("%s is a voter. Bring the voters in each configuration up to date; no restart is needed.", request.Name)
		})
	}))
}

func removeMemberCommand() *cobra.Command {
	return patient(commanding(&cobra.Command{
		Use:   "remove NAME",
		Short: "Take a voter's seat away, or forget a reader that has stopped",
		Long: `Take a voter's seat away, or forget a reader that has stopped.

A voter that is running goes on as a reader. To be rid of it, stop it and remove it again.`,
		Example: "  belay members remove validator-1 --config belay.yaml",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		if err := admin.Call(ctx, nil, "admin_removeMember", args[0]); err != nil {
			return err
		}
		return r.show(map[string]string{"removed": args[0]}, func() {
			r.line("%s is removed. If it is running, it goes on as a reader.", args[0])
		})
	}))
}
