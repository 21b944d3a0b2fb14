package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
)

func certsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "certs", Short: "Renew or replace the certificates with which validators know each other"}
	cmd.AddCommand(renewCommand(), reissueCommand())
	return cmd
}

func renewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew DIR [CONFIG...]",
		Short: "Give members certificates for two more years",
		Long: `Give members certificates for two more years. DIR is the folder that "belay init" made,
or the last "belay certs reissue". After a reissue, a member that "belay init member" has added since is renewed in the first.
A running validator renews its own, if a voter has ca-key.pem. This is for any other.

It renews each member that was set up in DIR, even if its folder has been moved, or else those whose configuration files you name.
Then copy the files that it lists to each member's machine, in any order. None is secret,
and a running validator takes them up with no restart.`,
		Example: "  belay certs renew cluster\n  belay certs renew cluster /var/lib/belay/belay.yaml",
		Args:    cobra.MinimumNArgs(1),
	}
	out := newOutput(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		var members []*config.Config
		for _, path := range args[1:] {
			member, err := config.Load(path)
			if err != nil {
				return err
			}
			members = append(members, member)
		}
		renewals, err := provision.Renew(args[0], members)
		if len(renewals) == 0 {
			return err
		}
		return errors.Join(out.show(renewals, func() {
			out.row("NAME", "VALID UNTIL", "COPY TO ITS MACHINE")
			for _, r := range renewals {
				out.row(r.Name, r.Expires.Format(time.DateOnly), strings.Join(r.Files, " "))
			}
		}), err)
	}
	return cmd
}

func reissueCommand() *cobra.Command {
	cmd := asking(&cobra.Command{
		Use:   "reissue DIR",
		Short: "Make a new authority, and a new key and certificate for each member",
		Long: `Make a new authority in the new folder DIR, and a new key and certificate for each member.

Use it if a voter's ca-key.pem may have been stolen, after removing that voter. Stop every validator,
copy each one's files over its own, and start them. Give each agent the new ca.pem.
Leave out any member that you do not know, and keep DIR for "belay certs renew".
Also put its ca.pem and ca-key.pem in the folder that "belay init" made, for "belay init member".`,
		Example: "  belay certs reissue new-certs --config belay.yaml",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *client.Client, r *remote, args []string) error {
		node, err := c.Node(ctx)
		if err != nil {
			return err
		}
		var members []provision.Member
		for _, m := range node.Members {
			host, _, _ := net.SplitHostPort(m.Peer)
			if !filepath.IsLocal(m.Name) || provision.CheckHost(host) != nil {
				return fmt.Errorf("the member %.64q has a bad name or address; revoke it first", m.Name)
			}
			members = append(members, provision.Member{Name: m.Name, Host: host, Voter: m.Voter})
		}
		if err := provision.Reissue(args[0], node.Cluster, members); err != nil {
			return err
		}
		return r.show(members, func() {
			r.row("NAME", "HOST", "COPY ALL THAT IS IN")
			for _, m := range members {
				r.row(m.Name, m.Host, filepath.Join(args[0], m.Name))
			}
		})
	})
	return cmd
}
