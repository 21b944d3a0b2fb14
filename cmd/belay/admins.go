package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/settings"
)

func adminsCommand() *cobra.Command {
	cmd := commanding(&cobra.Command{
		Use:   "admins",
		Short: "Show the admin credentials, or add, rotate or remove one",
		Long: `Show the admin credentials that one validator accepts now. It needs no quorum.

  read     lists keys, credentials and acts
  halt     may also halt, but not resume
  operate  may also resume, and set a route's level
  admin    may do everything

add, rotate and remove change every validator, with no restart.`,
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

// changingAdmin makes a command that changes one credential. change is given its name, and the file for its secret.
func changingAdmin(cmd *cobra.Command, change func(ctx context.Context, admin *client.Admin, r *remote, name, file string) error) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	given := cmd.Flags().String("secret-file", "", "the `FILE` for its secret (default admin-NAME.hex, beside the configuration)")
	return patient(commanding(attributed(cmd), func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		cfg, err := r.config()
		if err != nil {
			return err
		}
		name := args[0]
		if strings.ContainsRune(name, filepath.Separator) {
			return misuse("%q is no name for a credential", name)
		}
		file := filepath.Join(filepath.Dir(*r.configPath), "admin-"+name+".hex")
		if name == api.MainAdmin && *r.configPath != "" && cfg.JWTSecret == "" {
			file = cfg.JWTSecretFile
		}
		return change(ctx, admin, r, name, cmp.Or(*given, file))
	}))
}

func addAdminCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME --role ROLE",
		Short: "Give the cluster one more credential",
		Long: `Give the cluster one more credential.

Its secret is in admin-NAME.hex, beside the configuration. If there is no such file, this makes one.
Only its holder needs a copy.`,
		Example: "  belay admins add on-call --role halt --config belay.yaml",
	}
	role := cmd.Flags().String("role", "", "read, halt, operate or admin")
	_ = cmd.MarkFlagRequired("role")
	return changingAdmin(cmd, func(ctx context.Context, admin *client.Admin, r *remote, name, file string) error {
		which := "the secret that was already in"
		if absent(file) {
			which = "a NEW secret, in"
		}
		outcome, err := r.setSecret(ctx, admin, file, func(s *config.Settings, secret config.Secret) error {
			k := indexOfAdmin(s, name)
			if k >= 0 && s.Admins[k].Secret != settings.HideSecret(secret) {
				return fmt.Errorf("the cluster has a credential %s already; `belay admins rotate` gives it a new secret", name)
			} else if k >= 0 {
				s.Admins[k].Role = api.AdminRole(*role)
			} else {
				s.Admins = append(s.Admins, config.Admin{Name: name, Role: api.AdminRole(*role), Secret: secret})
			}
			return nil
		})
		if err != nil {
			return err
		}
		return r.adminChanged(outcome, "%s has the role %s, with %s %s. Its holder gives a copy of that to --jwt-secret.", name, *role, which, file)
	})
}

func rotateAdminCommand() *cobra.Command {
	return changingAdmin(&cobra.Command{
		Use:     "rotate NAME",
		Short:   `Replace a credential's secret; the admin secret's name is "admin"`,
		Example: "  belay admins rotate admin --config belay.yaml",
	}, func(ctx context.Context, admin *client.Admin, r *remote, name, file string) error {
		next := file + ".new"
		if haveOneSecret(next, file) { // An earlier rotation has finished, and left it.
			if err := os.Remove(next); err != nil {
				return err
			}
		}
		outcome, err := r.setSecret(ctx, admin, next, func(s *config.Settings, secret config.Secret) error {
			k := indexOfAdmin(s, name)
			if k < 0 {
				return errNoAdmin(name)
			}
			s.Admins[k].Secret = secret
			return nil
		})
		if err != nil && !absent(next) {
			return fmt.Errorf("%w\nThe new secret is in %s. Run this again to finish", err, next)
		} else if err != nil {
			return err
		}
		if err := moveSecret(next, file); err != nil {
			return fmt.Errorf("%s has the new secret in %s, which could not be moved: %w", name, next, err)
		}
		return r.adminChanged(outcome, "%s has a new secret, in %s, and every validator refuses the old one. Give a copy to its holder.", name, file)
	})
}

func haveOneSecret(file, other string) bool {
	secret, err := config.ReadSecret(file)
	others, otherErr := config.ReadSecret(other)
	return err == nil && otherErr == nil && secret == others
}

func moveSecret(from, to string) error {
	text, err := os.ReadFile(from)
	if err == nil && absent(to) {
		err = durable.Create(to, text)
	} else if err == nil { // The file keeps its owner.
		err = config.ReplaceFile(to, text)
	}
	if err != nil {
		return err
	}
	return os.Remove(from)
}

// setSecret makes an edit that gives the cluster the secret in a file. If there is no such file, it first makes one,
// so that no secret can be in force and lost. It deletes that again if it is sure that nothing was changed.
func (r *remote) setSecret(
	ctx context.Context, admin *client.Admin, file string, edit func(*config.Settings, config.Secret) error,
) (api.SettingsOutcome, error) {
	isNew, sent := absent(file), false
	if isNew {
		if err := provision.WriteSecret(file); err != nil {
			return api.SettingsOutcome{}, fmt.Errorf("%w; --secret-file names another place for the secret", err)
		}
	}
	if isNew && *r.configPath != "" {
		_ = config.GiveToOwnerOf(*r.configPath, file) // Only root can, and only root's file needs it.
	}
	secret, err := config.ReadSecret(file)
	if err != nil {
		return api.SettingsOutcome{}, err
	}
	outcome, err := r.editSettings(ctx, admin, func(s *config.Settings) error {
		err := edit(s, config.SecretOf(secret))
		sent = err == nil
		return err
	})
	if err != nil && isNew && (!sent || client.IsRefusal(err)) {
		return outcome, errors.Join(err, os.Remove(file))
	}
	return outcome, err
}

func removeAdminCommand() *cobra.Command {
	return changingAdmin(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Revoke a credential for good, and delete the secret that add made",
		Example: "  belay admins remove on-call --config belay.yaml",
	}, func(ctx context.Context, admin *client.Admin, r *remote, name, file string) error {
		outcome, err := r.editSettings(ctx, admin, func(s *config.Settings) error {
			if k := indexOfAdmin(s, name); k >= 0 {
				s.Admins = slices.Delete(s.Admins, k, k+1)
			} else if absent(file) { // With a copy of its secret here, it was removed at another machine, and is no typo.
				return errNoAdmin(name)
			}
			return nil
		})
		if err == nil && !absent(file) { // Or the next credential of that name would be given the revoked secret.
			err = os.Remove(file)
		}
		if err != nil {
			return err
		}
		return r.adminChanged(outcome, "Every validator refuses %s.", name)
	})
}

// adminChanged lists every change, as the first also revokes what too few of the voters' files list.
func (o *output) adminChanged(outcome api.SettingsOutcome, conclusion string, args ...any) error {
	return o.show(outcome, func() {
		for _, change := range outcome.Changes {
			o.line("%s", escaped(change))
		}
		o.line(conclusion, args...)
	})
}

func indexOfAdmin(s *config.Settings, name string) int {
	return slices.IndexFunc(s.Admins, func(a config.Admin) bool { return a.Name == name })
}

func errNoAdmin(name string) error {
	return fmt.Errorf("the cluster has no credential %q; `belay admins` lists them", name)
}
