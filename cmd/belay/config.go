package main

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/internal/settings"
)

func configCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "config", Short: "Show or change the settings of the whole cluster"}
	cmd.AddCommand(getConfigCommand(), applyConfigCommand())
	return cmd
}

func getConfigCommand() *cobra.Command {
	return commanding(&cobra.Command{
		Use:   "get",
		Short: "Print the agreed settings as YAML",
		Long: `Print the agreed settings as YAML: the voters, the admin credentials, auto_halt,
abandon_after and each chain's nodes. A tag such as <hidden:1a2b3c4d> stands for each secret.`,
		Example: "  belay config get --config belay.yaml > settings.yaml",
	}, func(ctx context.Context, admin *client.Admin, r *remote, _ []string) error {
		got, err := admin.Settings(ctx)
		if err != nil {
			return err
		} else if r.asJSON {
			return r.show(got, nil)
		}
		var notes strings.Builder
		for _, difference := range got.Differences {
			notes.WriteString("# " + difference + "\n")
		}
		if len(got.Differences) > 0 {
			notes.WriteString("# What follows is this validator's. Applying it chooses it for all.\n")
		}
		return say(r.cmd, "%s%s", notes.String(), strings.TrimSuffix(got.YAML, "\n"))
	})
}

func applyConfigCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Test edited settings, and put them in force on every validator",
		Long: `Test edited settings, and put them in force on every validator, as one act and with no restart.

Start from what "belay config get" prints, and leave each <hidden:...> tag that is to stay.
It refuses a file that was got before a later change, and one that would leave a chain
unheard or lock the operators out. From then on the validators' files no longer decide
these settings, but for a chain's entry that has "override: true".`,
		Example: "  belay config apply settings.yaml --dry-run --config belay.yaml",
		Args:    cobra.ExactArgs(1),
	}
	dryRun := cmd.Flags().Bool("dry-run", false, "test it and show the difference, but change nothing")
	return patient(commanding(attributed(cmd), func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		wanted, err := config.LoadSettings(args[0])
		if err != nil {
			return err
		}
		change := api.SettingsChange{YAML: string(wanted.Marshal()), DryRun: *dryRun, Attribution: attribution(cmd)}
		outcome, err := admin.ApplySettings(ctx, change)
		if err != nil {
			return err
		}
		if *dryRun {
			return r.settingsChanged(outcome, "It passed its tests. Nothing was changed.")
		}
		return r.settingsChanged(outcome, changedEverywhere)
	}))
}

const changedEverywhere = "The cluster is changed, and no validator needs a restart."

func (o *output) settingsChanged(outcome api.SettingsOutcome, conclusion string) error {
	return o.show(outcome, func() {
		for _, warning := range outcome.Warnings {
			o.line("Warning: %s", escaped(warning))
		}
		for _, change := range outcome.Changes {
			o.line("%s", escaped(change))
		}
		if len(outcome.Changes) == 0 {
			o.line("The cluster has that already.")
		} else {
			o.line("%s", conclusion)
		}
	})
}

func (o *output) overrides(status api.Status) {
	for _, override := range status.Overrides {
		if chains := chainsText(status, override.ChainIDs); override.Validator != "" {
			o.line("Override: %s has nodes of its own for %s.", override.Validator, chains)
		} else {
			o.line("The voters' files give different nodes for %s, so each validator uses its own. `belay config apply` chooses for all.", chains)
		}
	}
}

// maxEdits bounds how often an edit is made anew, as others' changes come first.
const maxEdits = 10

// editSettings changes some of the agreed settings, and leaves the rest as they are.
func (r *remote) editSettings(
	ctx context.Context, admin *client.Admin, edit func(*config.Settings) error,
) (api.SettingsOutcome, error) {
	for attempt := 1; ; attempt++ {
		got, err := admin.Settings(ctx)
		if err != nil {
			return api.SettingsOutcome{}, err
		}
		wanted, err := config.ParseSettings([]byte(got.YAML))
		if err == nil {
			err = edit(wanted)
		}
		if err != nil {
			return api.SettingsOutcome{}, err
		}
		change := api.SettingsChange{YAML: string(wanted.Marshal()), OnlyChanges: true, Attribution: attribution(r.cmd)}
		outcome, err := admin.ApplySettings(ctx, change)
		failure, _ := errors.AsType[*api.Error](err)
		if failure == nil || !strings.HasPrefix(failure.Message, api.SettingsOutdated) || attempt == maxEdits {
			return outcome, err
		}
	}
}

// asAgreed returns a validator's configuration with the nodes that it last had in force, which its file may lack.
// The error says that it lacks the key to some of those.
func asAgreed(ctx context.Context, cfg *config.Config) (*config.Config, error) {
	secret, _ := recovery.ReadTakeoverSecret(cfg) // `belay doctor` says if it cannot be read.
	keys, err := settings.KeysOf(secret.Key).OrAVoters(ctx, cfg)
	return settings.Recalled(cfg, keys), err
}
