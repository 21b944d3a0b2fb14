package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/meridian/internal/runner"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

func runCommand() *cobra.Command {
	var f networkFlags
	var hosts string
	var duration time.Duration
	var announce bool
	var scale float64
	cmd := &cobra.Command{
		Use:   "run WORKLOAD --out DIR",
		Short: "Run a workload, and judge it",
		Long: `Runs the workload for its duration, then the recovery period. Leaves the history,
report.json and report.html in DIR, and exits 0 only for a valid run with no violation.

With --hosts it runs just this machine's share. Start it on every machine with the same
--start. With --gather, settlement's machine then gets the others' histories, and judges
the run. Without, give all their folders to 'meridian judge'.`,
		Example: `  meridian run workloads/smoke.yaml --out runs/smoke
  meridian run workloads/peak.yaml --out runs/peak --validator-cores 4
  meridian run workloads/scale.yaml --out out --hosts hosts.yaml --host delta --start 1800000000 --gather`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if f.Workload, err = workload.Load(args[0]); err != nil {
				return err
			}
			if cmd.Flags().Changed("announce-rewinds") {
				f.Workload.Network.AnnounceRewinds = announce
			}
			if cmd.Flags().Changed("duration") {
				if err := f.Workload.Shorten(duration); err != nil {
					return fmt.Errorf("--duration: %w", err)
				}
			}
			if cmd.Flags().Changed("scale-limits") {
				if err := f.Workload.ScaleLimits(scale); err != nil {
					return fmt.Errorf("--scale-limits: %w", err)
				}
			}
			if hosts != "" {
				if f.Hosts, err = runner.LoadHosts(hosts); err != nil {
					return err
				}
			}
			return runAndJudge(cmd, &f)
		},
	}
	f.declare(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.Dir, "out", "", "the run's folder")
	flags.DurationVar(&duration, "duration", 0, "run only this much of the workload, with the events that begin in it")
	flags.BoolVar(&announce, "announce-rewinds", false, "true or false, in place of the workload's announce_rewinds")
	flags.Float64Var(&scale, "scale-limits", 1, "multiply the width of every narrow link, and every cap on CPU")
	flags.StringVar(&hosts, "hosts", "", "a file that places the nodes on machines")
	flags.StringVar(&f.Host, "host", "", "this machine's name in the hosts file")
	flags.Var(moment{&f.Start}, "start", "the workload's time 0 on every machine, in Unix seconds or RFC 3339")
	// --supervise lets a run outlive kills that Meridian did not stage. It is off by default, so that a node which ends
	// by itself makes the run invalid. Give it if you kill nodes or machines from outside. See journal/switches.md and
	// meridian/README.md.
	flags.BoolVar(&f.Supervise, "supervise", false, "expect nodes to be killed from outside: restart them, and keep the run valid")
	// --gather saves copying the folders yourself, and measures the machines' links and clocks. It is off by default, as
	// it serves only a run across machines. Give it with --hosts, if all can reach port 9999 of settlement's machine.
	// See meridian/README.md. journal/judge.md says why one machine judges all.
	flags.BoolVar(&f.gather, "gather", false, "with --hosts: at the end, bring every history to settlement's machine, and judge there")
	requireFlags(cmd, "out")
	cmd.MarkFlagsRequiredTogether("hosts", "host", "start")
	cmd.MarkFlagsMutuallyExclusive("hosts", "isolate")
	return cmd
}

func chaosCommand() *cobra.Command {
	var f networkFlags
	var seed uint64
	var rounds uint8
	var dry bool
	cmd := &cobra.Command{
		Use:   "chaos --seed N",
		Short: "Draw a workload of overlapping faults, run it, and judge it",
		Long: `A seed always draws the same workload. It is saved as DIR/workload.yaml, for 'meridian run'.
Seeds from 100000 up also give the chains replicas, and make nodes freeze, lag and lie.
Those from 400000 up also void blocks, and force abandons.
Those from 500000 up also have false words, rollbacks of sent blocks, and faults of agents, and the
odd ones among them have derived chains. Those from 600000 up also give routes a least age.
Those from 800000 up have ten times the messages, and also narrow links and cap CPU.`,
		Example: `  meridian chaos --seed 7
  seq 200 | xargs -P 8 -I N meridian chaos --seed N`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			f.Workload, f.Dir = workload.Chaos(seed, int(rounds)), cmp.Or(f.Dir, fmt.Sprint("runs/chaos-", seed))
			if !dry {
				return runAndJudge(cmd, &f)
			}
			text, err := f.Workload.Marshal()
			fmt.Fprintf(cmd.OutOrStdout(), "%s", text)
			return err
		},
	}
	f.declare(cmd)
	cmd.Flags().Uint64Var(&seed, "seed", 0, "what to draw the workload from")
	cmd.Flags().StringVar(&f.Dir, "out", "", "the run's folder (default: runs/chaos-N)")
	cmd.Flags().Uint8Var(&rounds, "rounds", 1, "how many times over to draw the faults, into the same 75 s")
	cmd.Flags().BoolVar(&dry, "print", false, "print the workload, and run nothing")
	requireFlags(cmd, "seed")
	return cmd
}

func runAndJudge(cmd *cobra.Command, f *networkFlags) error {
	if err := f.complete(cmd); err != nil {
		return err
	}
	if f.mustIsolate() {
		return runner.Isolate(cmd.Context(), f.Workload)
	}
	if err := runner.Run(cmd.Context(), f.Options); err != nil {
		return err
	}
	if f.Hosts != nil {
		return endShare(cmd, f)
	}
	if err := judgeInto(cmd.OutOrStdout(), f.Dir, f.Dir); err != nil {
		return err // and the validators' disks stay, as evidence
	}
	return runner.RemoveData(f.Options)
}

// endShare ends one machine's share of a run.
func endShare(cmd *cobra.Command, f *networkFlags) error {
	if !f.gather {
		fmt.Fprintln(cmd.OutOrStdout(), "This machine's share is over. Give every machine's folder to 'meridian judge'.")
		return nil
	}
	switch here, err := runner.Gather(cmd.Context(), f.Options); {
	case err != nil:
		return err
	case here:
		return judgeInto(cmd.OutOrStdout(), f.Dir, f.Dir)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "This machine's share is over. The report will be on %s.\n", f.Hosts.Settlement)
	return nil
}
