package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

func membersCommand() *cobra.Command {
	cmd := asking(&cobra.Command{
		Use:   "members",
		Short: "Show the validators, or invite, add, remove or replace one",
		Long: `Show the validators, as one of them sees the others. It needs no quorum.

It exits 5 if that one is not ready, or if another is not heard from.`,
		Example: "  belay members --rpc http://10.0.0.1:9650",
	}, func(ctx context.Context, c *client.Client, r *remote, _ []string) error {
		node, err := c.Node(ctx)
		if err != nil {
			return err
		}
		var outcome exit
		if !node.Ready || !allAlive(node.Members) {
			outcome = exitAttention
		}
		return r.showThen(outcome, node, func() { r.members(node) })
	})
	cmd.AddCommand(inviteCommand(), addVoterCommand(), removeMemberCommand(), replaceVoterCommand(), revokeMemberCommand(), skipVotersCommand())
	for _, change := range cmd.Commands() {
		attributed(change)
	}
	return cmd
}

func allAlive(members []api.Member) bool {
	for _, member := range members {
		if !member.Alive {
			return false
		}
	}
	return true
}

func (o *output) members(node api.Node) {
	o.line("Cluster %s, as %s sees it.", node.Cluster, node.Name)
	if !node.Ready {
		o.line("IT IS NOT READY: %s", node.Problem)
	}
	o.line("")
	o.row("NAME", "ROLE", "PEER", "APPLIED", "STATE", "VERSION")
	for _, member := range node.Members {
		role, state := "reader", "NOT HEARD"
		if member.Name == node.Leader {
			role = "leader"
		} else if member.Voter {
			role = "voter"
		}
		if member.Slow {
			state = "SLOW"
		} else if member.Alive {
			state = "alive"
		}
		o.row(member.Name, role, member.Peer, uint64(member.Applied), state, member.Version)
	}
}
