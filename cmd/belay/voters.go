package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

func addVoterCommand() *cobra.Command {
	return addingVoter(new(api.VoterRequest), &cobra.Command{
		Use:   "add NAME",
		Short: "Make a voter of a running reader",
		Long: `Make a voter of a running reader, and wait until it votes.

For a new machine, "belay members invite --voter" does this too. Make one change at a time.`,
		Example: "  belay members add validator-3 --config belay.yaml",
		Args:    cobra.ExactArgs(1),
	})
}

func replaceVoterCommand() *cobra.Command {
	var request api.VoterRequest
	cmd := addingVoter(&request, &cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Make a voter of a running reader, in place of another",
		Long: `Make a voter of a running reader, in place of another. The old voter may be dead.

For a new machine, "belay members invite --replace" does this too.
A voter that has only lost its disk needs no replacing: start it, and it rejoins.`,
		Example: "  belay members replace validator-1 validator-3 --config belay.yaml",
		Args:    cobra.ExactArgs(2),
	})
	return withDiskLost(cmd, &request.DiskLost)
}

func withDiskLost(cmd *cobra.Command, diskLost *bool) *cobra.Command {
	cmd.Flags().BoolVar(diskLost, "disk-lost", false, "the stopped voter's disk is gone for good: give up any logs that only it had")
	return cmd
}

// addingVoter makes a command whose last argument becomes a voter, in place of any before it.
func addingVoter(request *api.VoterRequest, cmd *cobra.Command) *cobra.Command {
	return patient(commanding(cmd, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		if request.Name = args[len(args)-1]; len(args) > 1 {
			request.Replaces = args[0]
		}
		r.progress("Waiting for %s to copy the log and vote...", request.Name)
		if err := admin.Call(ctx, nil, "admin_addVoter", request, attribution(r.cmd)); err != nil {
			return err
		}
		return r.show(request, func() {
			if request.Replaces != "" {
				r.line("%s is no longer a voter. If it is running, it goes on as a reader; if not, it is refused from now on.", request.Replaces)
			}
			r.line("%s is a voter.", request.Name)
		})
	}))
}

func removeMemberCommand() *cobra.Command {
	var diskLost bool
	cmd := patient(commanding(&cobra.Command{
		Use:   "remove NAME",
		Short: "Make a reader of a running voter, or shut out a member that has stopped",
		Long: `Make a reader of a running voter, or shut out a member that has stopped.

A voter that is running goes on as a reader, and cannot vote again under that name.
To be rid of it, stop it and remove it again.
The cluster refuses the name and certificates of a stopped member that is removed, for good.`,
		Example: "  belay members remove validator-1 --config belay.yaml",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		method := "admin_removeMember"
		if diskLost {
			method = "admin_removeLostMember"
		}
		if err := admin.Call(ctx, nil, method, args[0], attribution(r.cmd)); err != nil {
			return err
		}
		return r.show(map[string]string{"removed": args[0]}, func() {
			r.line("%s is removed. If it is running, it goes on as a reader; if not, it is refused from now on.", args[0])
		})
	}))
	return withDiskLost(cmd, &diskLost)
}

func revokeMemberCommand() *cobra.Command {
	return patient(commanding(&cobra.Command{
		Use:   "revoke NAME",
		Short: "Shut out a reader at once, even one that is running",
		Long: `Shut out a reader at once, even one that is running or has never joined.

Use it when a validator's key may have been stolen. Every member closes its connections,
and refuses that name and its certificates for good. Give its replacement a new name.
For a voter, run "belay members remove" first.`,
		Example: "  belay members revoke reader-0 --config belay.yaml",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		if err := admin.Call(ctx, nil, "admin_revokeMember", args[0], attribution(r.cmd)); err != nil {
			return err
		}
		return r.show(map[string]string{"revoked": args[0]}, func() { r.line("%s is refused from now on.", args[0]) })
	}))
}

func skipVotersCommand() *cobra.Command {
	return patient(commanding(&cobra.Command{
		Use:   "skip NAME...",
		Short: "Stop waiting for a dead voter, after another has crashed",
		Long: `Stop waiting for a dead voter, after another has crashed.

A voter that has crashed cannot tell its disk from an old copy, so with no quorum it waits
for every other. This gives your word that no running voter's disk was emptied or put back.
If one was, halts and notices may be lost. Most voters must be running.
The cluster's archive must have a copy of its log. With none, use 'belay recover'.
NAME stays a voter, and rejoins when it is started.`,
		Example: "  belay members skip validator-2 --config belay.yaml",
		Args:    cobra.MinimumNArgs(1),
	}, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		if err := admin.Call(ctx, nil, "admin_skipVoters", args, attribution(r.cmd)); err != nil {
			return err
		}
		return r.show(map[string][]string{"skipped": args}, func() {
			r.line("The cluster has a quorum. Start or replace %s soon.", strings.Join(args, " and "))
		})
	}))
}
