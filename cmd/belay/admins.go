package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
)

func adminsCommand() *cobra.Command {
	cmd := commanding(&cobra.Command{
		Use:   "admins",
		Short: "Show a validator's admin credentials, or add, rotate or remove one",
		Long: `Show the admin credentials that one validator accepts now. It needs no quorum.

  read     lists keys, credentials and acts
  halt     may also halt, but not resume
  operate  may also resume, and set a route's level
  admin    may do everything

Each validator has its own list, in its configuration. No change to it needs a restart.`,
		Example: "  belay admins --config belay.yaml",
	}, func(ctx context.Context, admin *client.Admin, r *remote, _ []string) error {
		admins, err := admin.Admins(ctx)
		if err != nil {
			return err
		}
		return r.show(admins, func() {
			r.row("NAME", "ROLE", "FINGERPRINT")
			for _, a := range admins {
				r.row(a.Name, a.Role, a.Fingerprint)
			}
		})
	})
	cmd.AddCommand(addAdminCommand(), rotateAdminCommand(), removeAdminCommand())
	return cmd
}

func addAdminCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME --role ROLE",
		Short: "Add a credential to a validator's configuration",
		Long: `Add a credential to a validator's configuration.

Its secret is in admin-NAME.hex, beside the configuration. If there is no such file, this makes one.`,
		Example: "  belay admins add on-call --role halt --config belay.yaml",
		Args:    cobra.ExactArgs(1),
	}
	role := cmd.Flags().String("role", "", "read, halt, operate or admin")
	_ = cmd.MarkFlagRequired("role")
	return withConfig(cmd, func(cmd *cobra.Command, cfg *config.Config, args []string) error {
		admin := config.Admin{Name: args[0], Role: api.AdminRole(*role), SecretFile: secretFileOf(args[0])}
		err := config.Edit(cfg.Path, func(c *config.Config) error {
			c.Admins = append(c.Admins, admin)
			return nil
		})
		if err != nil {
			return err
		}
		file := filepath.Join(filepath.Dir(cfg.Path), admin.SecretFile)
		added := fmt.Sprintf("%s has the role %s here", admin.Name, admin.Role)
		if !absent(file) {
			return say(cmd, "%s, with the secret that was already in %s.", added, file)
		}
		if err := provision.WriteSecret(file); err != nil {
			return err
		}
		if err := config.GiveToOwnerOf(cfg.Path, file); err != nil {
			return err
		}
		return say(cmd, "%s, with a NEW secret. Its holder gives a copy of %s to --jwt-secret.\n"+
			"Copy that file beside each other voter's configuration, and then run this there too.\n"+
			"If another voter has this credential already, copy its file over this one instead.", added, file)
	})
}

func rotateAdminCommand() *cobra.Command {
	return withConfig(&cobra.Command{
		Use:     "rotate NAME",
		Short:   `Replace a credential's secret at one validator; the admin secret's name is "admin"`,
		Example: "  belay admins rotate admin --config belay.yaml",
		Args:    cobra.ExactArgs(1),
	}, func(cmd *cobra.Command, cfg *config.Config, args []string) error {
		all := append(slices.Clone(cfg.Admins), cfg.MainAdmin())
		k, err := adminNamed(all, args[0])
		switch {
		case err != nil:
			return err
		case all[k].Secret != "":
			return fmt.Errorf("the secret of %s is in no file of its own; change it where it comes from", args[0])
		case args[0] == api.MainAdmin && absent(cfg.TakeoverSecretFile):
			return fmt.Errorf("the admin secret is also the takeover secret, which must not be lost; first copy it to %s",
				cfg.TakeoverSecretFile)
		}
		if err := provision.ReplaceSecret(all[k].SecretFile); err != nil {
			return err
		}
		return say(cmd, "%s has a new secret, and this validator refuses the old one within a second.\n"+
			"Copy the file to each other voter, and to its holder.", all[k].SecretFile)
	})
}

func removeAdminCommand() *cobra.Command {
	return withConfig(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Take a credential out of a validator's configuration, and delete the secret that add made",
		Example: "  belay admins remove on-call --config belay.yaml",
		Args:    cobra.ExactArgs(1),
	}, func(cmd *cobra.Command, cfg *config.Config, args []string) error {
		err := config.Edit(cfg.Path, func(c *config.Config) error {
			k, err := adminNamed(c.Admins, args[0])
			if err == nil {
				c.Admins = slices.Delete(c.Admins, k, k+1)
			}
			return err
		})
		if err == nil { // Or the next credential of that name would get the revoked secret.
			err = os.RemoveAll(filepath.Join(filepath.Dir(cfg.Path), secretFileOf(args[0])))
		}
		if err != nil {
			return err
		}
		return say(cmd, "This validator refuses %s within two seconds. Run this for each other voter too.", args[0])
	})
}

func secretFileOf(admin string) string { return "admin-" + admin + ".hex" }

func adminNamed(admins []config.Admin, name string) (int, error) {
	k := slices.IndexFunc(admins, func(a config.Admin) bool { return a.Name == name })
	if k < 0 {
		return k, fmt.Errorf("the file has no credential %q under admins", name)
	}
	return k, nil
}
