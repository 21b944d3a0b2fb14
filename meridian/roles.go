package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/meridian/internal/entry"
	"github.com/meridian-network/belay/meridian/internal/sequencer"
	"github.com/meridian-network/belay/meridian/internal/settlement"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// roleFlags configure one simulated node.
type roleFlags struct {
	workload    *workload.Workload
	start       time.Time
	dir, listen string

	// Only the validators' clients have these.
	index              int
	endless            bool
	chains, validators []string
}

// command returns a role's command, with the flags that all roles have.
func (f *roleFlags) command(use, short, example string, run func(context.Context) error) *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		Example: "  meridian " + use + " --workload w.yaml --start 1800000000 --dir data --listen :8545" + example,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if f.workload, err = workload.Load(path); err != nil {
				return err
			}
			return run(cmd.Context())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&path, "workload", "", "the workload's file")
	flags.Var(moment{&f.start}, "start", "the workload's time 0, the same for every node, in Unix seconds or RFC 3339")
	flags.StringVar(&f.dir, "dir", "", "the folder for its data and its history")
	flags.StringVar(&f.listen, "listen", "", "the host:port to serve on")
	requireFlags(cmd, "workload", "start", "dir", "listen")
	return cmd
}

func (f *roleFlags) declareClient(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.IntVar(&f.index, "index", 0, "which of its kind it is, from 0")
	flags.BoolVar(&f.endless, "endless", false, "keep up the load after the workload's duration")
	flags.StringSliceVar(&f.chains, "chains", nil, "every chain's URL, in order")
	flags.StringSliceVar(&f.validators, "validators", nil, "every validator's URL: the voters', then the readers'")
	requireFlags(cmd, "index", "chains", "validators")
}

// checkClient checks the flags against the workload, which has count nodes of this kind.
func (f *roleFlags) checkClient(count int) error {
	switch w := f.workload; {
	case f.index < 0 || f.index >= count:
		return fmt.Errorf("--index must be from 0 to %d in this workload", count-1)
	case len(f.chains) != w.Network.Chains || len(f.validators) != len(w.Validators()):
		return fmt.Errorf("this workload needs %d URLs in --chains and %d in --validators", w.Network.Chains, len(w.Validators()))
	}
	return nil
}

const clientExample = " \\\n    --index 0 --chains http://a:8545,http://b:8545 --validators http://v:8547"

func settlementCommand() *cobra.Command {
	var f roleFlags
	return f.command("settlement", "Run the settlement chain", "", func(ctx context.Context) error {
		return settlement.Run(ctx, settlement.Options{Workload: f.workload, Start: f.start, Dir: f.dir, Listen: f.listen})
	})
}

func chainCommand() *cobra.Command {
	var f roleFlags
	var settlementURL string
	cmd := f.command("chain", "Run one chain and its sequencer", clientExample+" --settlement http://s:8545", func(ctx context.Context) error {
		if err := f.checkClient(f.workload.Network.Chains); err != nil {
			return err
		}
		return sequencer.Run(ctx, sequencer.Options{
			Workload: f.workload, Index: f.index, Start: f.start, Endless: f.endless, Dir: f.dir, Listen: f.listen,
			Chains: f.chains, Settlement: settlementURL, Validators: f.validators,
		})
	})
	f.declareClient(cmd)
	cmd.Flags().StringVar(&settlementURL, "settlement", "", "settlement's URL")
	requireFlags(cmd, "settlement")
	return cmd
}

func entryCommand() *cobra.Command {
	var f roleFlags
	cmd := f.command("entry", "Run one entry point, which checks messages and watches the validators", clientExample, func(ctx context.Context) error {
		if err := f.checkClient(f.workload.Cluster.EntryPoints); err != nil {
			return err
		}
		return entry.Run(ctx, entry.Options{
			Workload: f.workload, Index: f.index, Start: f.start, Endless: f.endless, Dir: f.dir, Listen: f.listen,
			Chains: f.chains, Validators: f.validators,
		})
	})
	f.declareClient(cmd)
	return cmd
}
