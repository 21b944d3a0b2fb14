package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/validator"
)

const afterLoss = `Now start every validator. The cluster comes up HALTED. Before you resume it, begin again any
halt that was lost, and restart whatever follows notices, since their numbers may be used again.`

func backupCommand() *cobra.Command {
	return patient(commanding(&cobra.Command{
		Use:   "backup FILE",
		Short: "Save the agreed log of a running cluster",
		Long: `Save the agreed log of a running cluster: its levels, notices and halts.

FILE is replaced only by a whole backup. Keep it secret, as it holds the log index's
key. The index itself is a cache, and is fetched again from the chains.`,
		Example: "  belay backup belay.backup --config belay.yaml",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		draft, err := os.CreateTemp(filepath.Dir(args[0]), ".belay-backup-")
		if err != nil {
			return err
		}
		defer os.Remove(draft.Name())
		if err := errors.Join(admin.Backup(ctx, draft), draft.Sync(), draft.Close()); err != nil {
			return err
		}
		if err := os.Rename(draft.Name(), args[0]); err != nil {
			return err
		}
		return r.show(map[string]string{"backup": args[0]}, func() { r.line("The backup is in %s.", args[0]) })
	}))
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE --config FILE",
		Short: "Take a stopped cluster back to a backup; it comes up halted",
		Long: `Take a stopped cluster back to a backup. It comes up halted.

Stop every validator, move one voter's data folder away, and run this for that voter.
The voters in its configuration become the cluster's. The others need nothing done.
If any voter still has its log, "belay recover" loses less.`,
		Example: "  belay restore belay.backup --config validator-0/belay.yaml",
		Args:    cobra.ExactArgs(1),
	}
	by, out := byFlag(cmd), &output{cmd: cmd}
	return withConfig(cmd, func(cmd *cobra.Command, cfg *config.Config, args []string) error {
		backup, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer backup.Close()
		if err := validator.Restore(cmd.Context(), cfg, backup, *by); err != nil {
			return err
		}
		return out.show(nil, func() { out.line("The backup is restored. %s", afterLoss) })
	})
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover --config FILE",
		Short: "Go on from one voter's log after most are lost; it comes up halted",
		Long: `Go on from one voter's log after most voters are lost. The cluster comes up halted.

Stop that voter, and list in its configuration the voters that the cluster is to have.
Leave any other survivor running, so that their logs can be compared. This shows what
may be lost, and changes nothing until you give the cluster's name.`,
		Example: "  belay recover --config validator-0/belay.yaml",
	}
	confirmed := cmd.Flags().String("confirm", "", "the cluster's `NAME`, to go ahead without being asked")
	by, out := byFlag(cmd), newOutput(cmd)
	return withConfig(cmd, func(cmd *cobra.Command, cfg *config.Config, _ []string) error {
		if *confirmed == "" {
			loss, err := validator.PlanRecovery(cmd.Context(), cfg)
			if err != nil {
				return err
			}
			cmd.PrintErrf("%v\nTo go ahead, type the cluster's name (%s): ", loss, cfg.Cluster)
			*confirmed = readLine(cmd)
		}
		if *confirmed != cfg.Cluster {
			return fmt.Errorf("nothing was changed, as the answer was not %q", cfg.Cluster)
		}
		loss, err := validator.Recover(cmd.Context(), cfg, *by)
		if err != nil {
			return err
		}
		return out.show(loss, func() { out.line("%v\n%s", loss, afterLoss) })
	})
}

// readLine returns a line of input, or nothing if the command is interrupted.
func readLine(cmd *cobra.Command) string {
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
		typed <- strings.TrimSpace(line)
	}()
	select {
	case line := <-typed:
		return line
	case <-cmd.Context().Done():
		return ""
	}
}
