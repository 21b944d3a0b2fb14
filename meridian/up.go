package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/meridian/internal/runner"
	"github.com/meridian-network/belay/meridian/internal/workload"
	"github.com/meridian-network/belay/workloads"
)

// defaultDir lets inject find up without being told.
const defaultDir = "runs/up"

func upCommand() *cobra.Command {
	var f networkFlags
	cmd := &cobra.Command{
		Use:   "up [WORKLOAD]",
		Short: "Run a network until interrupted",
		Long: `Starts settlement, the chains, the validators and the entry points, and writes
DIR/endpoints.json once they are ready. The load never ends, and the workload's events
are played again every duration. With no workload it runs the demo.`,
		Example: `  meridian up
  meridian up workloads/fan-out.yaml --dir runs/fan-out
  meridian up --isolate    # so that partitions and slow links can be injected`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if len(args) == 0 {
				f.Workload, err = workload.Parse(workloads.Demo)
			} else {
				f.Workload, err = workload.Load(args[0])
			}
			if err != nil {
				return err
			}
			if err := f.complete(cmd); err != nil {
				return err
			}
			if f.mustIsolate() {
				return runner.Isolate(cmd.Context(), f.Workload)
			}
			return runner.Up(cmd.Context(), f.Options)
		},
	}
	f.declare(cmd)
	cmd.Flags().StringVar(&f.Dir, "dir", defaultDir, "the network's folder")
	return cmd
}

func injectCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "inject EVENT",
		Short: "Make any event happen in a running 'meridian up'",
		Long: `The event is written as in a workload; its "at", if it has one, counts from now.
The command returns when the event is over, and fails if it was not seen to take effect.`,
		Example: `  meridian inject '{do: rollback, chain: 0, depth: 2}'
  meridian inject '{do: kill, node: leader, for: 10s, disk: empty}'
  meridian inject '{do: partition, sides: [[leader], [others]], for: 15s}'`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			outcome, err := runner.Inject(cmd.Context(), dir, args[0])
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), outcome)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", defaultDir, "the folder that 'meridian up' was given")
	return cmd
}
