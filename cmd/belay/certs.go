package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
)

func certsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "certs", Short: "Renew the certificates with which validators know each other"}
	cmd.AddCommand(renewCommand())
	return cmd
}

func renewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew DIR [CONFIG...]",
		Short: "Give members certificates for two more years",
		Long: `Give members certificates for two more years. DIR is the folder that "belay init" made.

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
		if err != nil {
			return err
		}
		return out.show(renewals, func() {
			out.row("NAME", "VALID UNTIL", "COPY TO ITS MACHINE")
			for _, r := range renewals {
				out.row(r.Name, r.Expires.Format(time.DateOnly), strings.Join(r.Files, " "))
			}
		})
	}
	return cmd
}
