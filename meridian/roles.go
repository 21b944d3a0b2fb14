package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/meridian/internal/chain"
	"github.com/meridian-network/belay/meridian/internal/entry"
	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/flood"
	"github.com/meridian-network/belay/meridian/internal/replica"
	"github.com/meridian-network/belay/meridian/internal/sequencer"
	"github.com/meridian-network/belay/meridian/internal/settlement"
	"github.com/meridian-network/belay/meridian/internal/store"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// roleFlags configure one simulated node.
type roleFlags struct {
	workload    *workload.Workload
	start       time.Time
	dir, listen string
	restart     chain.Restart

	// Only the validators' clients have these.
	index              int
	endless            bool
	chains, validators []string
	keyFile            string

	// Only sequencers have these.
	settlement string
	agents     []string
	pushTo     []string
	engines    []string
	oldBelay   bool
	// stock is no flag. Those in one process may share it.
	stock *traffic.Stock
}

// command returns a role's command, with the flags that all roles have.
func (f *roleFlags) command(use, short, example string, run func(context.Context) error) *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		Example: "  meridian " + use + " --workload w.yaml --start 1800000000" + example,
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
	requireFlags(cmd, "workload", "start")
	return cmd
}

// nodeCommand is [roleFlags.command] for a role that has a folder, and serves.
func (f *roleFlags) nodeCommand(use, short, example string, run func(context.Context) error) *cobra.Command {
	cmd := f.command(use, short, " --dir data --listen :8545"+example, run)
	cmd.Flags().StringVar(&f.dir, "dir", "", "the folder for its data and its history")
	cmd.Flags().StringVar(&f.listen, "listen", "", "the host:port to serve on")
	requireFlags(cmd, "dir", "listen")
	return cmd
}

func (f *roleFlags) declareRestart(cmd *cobra.Command) {
	cmd.Flags().IntVar(&f.restart.Behind, "behind", 0, "begin this many blocks below the head that it had")
	cmd.Flags().DurationVar(&f.restart.CatchUp, "catch-up", time.Second, "how long it then takes to go through them again")
}

func (f *roleFlags) declareClient(cmd *cobra.Command) {
	f.declareNetwork(cmd)
	cmd.Flags().IntVar(&f.index, "index", 0, "which of its kind it is, from 0")
	cmd.Flags().StringVar(&f.keyFile, "key-file", "", "a file with its key from 'belay keys issue', for which it waits")
	requireFlags(cmd, "index")
}

func (f *roleFlags) declareSequencer(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.settlement, "settlement", "", "settlement's URL")
	cmd.Flags().StringSliceVar(&f.agents, "agents", nil, "the URL at which each chain's agent serves its batcher, in order")
	cmd.Flags().StringSliceVar(&f.pushTo, "push-to", nil, "the URL at which each chain's agent takes receipts, in order")
	cmd.Flags().StringSliceVar(&f.engines, "engines", nil, "the URL at which each chain's agent serves the Engine API, in order")
	// --old-belay lets a present Meridian drive an early validator, to compare the two. It is off by default, as the
	// sequencer then has no key, and takes whole notices. The runner gives it when --belay names such a build. See
	// journal/baseline.md.
	cmd.Flags().BoolVar(&f.oldBelay, "old-belay", false, "ask only what validators from before keys understand")
	requireFlags(cmd, "settlement")
}

func (f *roleFlags) declareNetwork(cmd *cobra.Command) {
	flags := cmd.Flags()
	// --endless keeps a network busy until it is stopped. It is off by default, as a run must end to be judged.
	// `meridian up` gives it to its nodes. See journal/switches.md and meridian/README.md for `up`.
	flags.BoolVar(&f.endless, "endless", false, "keep up the load after the workload's duration")
	flags.StringSliceVar(&f.chains, "chains", nil, "every chain's URL, in order")
	flags.StringSliceVar(&f.validators, "validators", nil, "every validator's URL: the voters', then the readers'")
	requireFlags(cmd, "chains", "validators")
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
	cmd := f.nodeCommand("settlement", "Run the settlement chain", "", f.runSettlement)
	f.declareRestart(cmd)
	return cmd
}

func (f *roleFlags) runSettlement(ctx context.Context) error {
	return settlement.Run(ctx, settlement.Options{Workload: f.workload, Start: f.start, Dir: f.dir, Listen: f.listen, Restart: f.restart})
}

func replicaCommand() *cobra.Command {
	var f roleFlags
	var name, primary string
	const example = " \\\n    --name chain-0-replica-1 --primary http://a:8545"
	cmd := f.nodeCommand("replica", "Run one replica of a chain or of settlement", example, func(ctx context.Context) error {
		if !slices.Contains(f.workload.Replicas(), workload.Node(name)) {
			return fmt.Errorf("this workload has no replica %q", name)
		}
		if f.workload.Derives(workload.Node(name)) && f.settlement == "" {
			return fmt.Errorf("%s is of a derived chain, so it needs --settlement", name)
		}
		return f.runReplica(ctx, workload.Node(name), primary)
	})
	f.declareRestart(cmd)
	cmd.Flags().StringVar(&name, "name", "", "which replica it is, as a workload would name it")
	cmd.Flags().StringVar(&primary, "primary", "", "the URL of the node that it follows")
	cmd.Flags().StringVar(&f.settlement, "settlement", "", "settlement's URL, for a replica of a derived chain")
	requireFlags(cmd, "name", "primary")
	return cmd
}

func (f *roleFlags) runReplica(ctx context.Context, name workload.Node, primary string) error {
	return replica.Run(ctx, replica.Options{
		Workload: f.workload, Name: name, Start: f.start, Dir: f.dir, Listen: f.listen,
		Primary: primary, Settlement: f.settlement, Restart: f.restart,
	})
}

func chainCommand() *cobra.Command {
	var f roleFlags
	cmd := f.nodeCommand("chain", "Run one chain and its sequencer", clientExample+" --settlement http://s:8545", func(ctx context.Context) error {
		if err := f.checkClient(f.workload.Network.Chains); err != nil {
			return err
		}
		return f.runChain(ctx, nil)
	})
	f.declareClient(cmd)
	f.declareRestart(cmd)
	f.declareSequencer(cmd)
	return cmd
}

func (f *roleFlags) runChain(ctx context.Context, feeds *feed.Shared) error {
	return sequencer.Run(ctx, sequencer.Options{
		Workload: f.workload, Index: f.index, Start: f.start, Endless: f.endless, Dir: f.dir, Listen: f.listen,
		Chains: f.chains, Settlement: f.settlement, Validators: f.validators, KeyFile: f.keyFile,
		Agents: f.agents, PushTo: f.pushTo, Engines: f.engines, OldBelay: f.oldBelay, Restart: f.restart,
		Feeds: feeds, Prepares: feeds != nil, Stock: f.stock,
	})
}

func entryCommand() *cobra.Command {
	var f roleFlags
	cmd := f.nodeCommand("entry", "Run one entry point, which checks messages and watches the validators", clientExample, func(ctx context.Context) error {
		if err := f.checkClient(f.workload.Cluster.EntryPoints); err != nil {
			return err
		}
		return entry.RunProcess(ctx, f.entryOptions())
	})
	f.declareClient(cmd)
	return cmd
}

func floodCommand() *cobra.Command {
	var f roleFlags
	var o flood.Options
	var factor float64
	const example = " --target 127.0.0.1:8547 --with junk --factor 10"
	cmd := f.command("flood", "Flood one of your own validators until interrupted", example, func(ctx context.Context) error {
		o.Plan, o.Size = traffic.NewPlan(f.workload, f.start), factor*f.workload.Checks.PerSecond
		outcome, err := flood.Run(ctx, o)
		if err == nil && outcome.Connections == 0 {
			return fmt.Errorf("%s was never reached", o.Target)
		} else if err == nil {
			fmt.Printf("%s got %s\n", o.Target, outcome)
		}
		return err
	})
	cmd.Flags().StringVar(&o.Target, "target", "", "the host:port of the validator's public listener")
	cmd.Flags().StringVar(&o.With, "with", workload.FloodChecks, "checks, reads, subscriptions, connections or junk")
	cmd.Flags().Float64Var(&factor, "factor", 10, "its size, as a multiple of the workload's checks a second")
	requireFlags(cmd, "target")
	return cmd
}

func storeCommand() *cobra.Command {
	var o store.Options
	cmd := &cobra.Command{
		Use: "store", Short: "Run the validators' object store: a real S3 server, behind a delay", Args: cobra.NoArgs,
		Example: "  meridian store --server bin/versitygw --dir data --listen 127.0.0.1:9000 --delay 30ms",
		RunE:    func(cmd *cobra.Command, _ []string) error { return store.Run(cmd.Context(), o) },
	}
	cmd.Flags().StringVar(&o.Server, "server", "versitygw", "the S3 server's program")
	cmd.Flags().StringVar(&o.Dir, "dir", "", "the folder for its objects")
	cmd.Flags().StringVar(&o.Listen, "listen", "", "the host:port to serve on")
	cmd.Flags().DurationVar(&o.Delay, "delay", 0, "how long each request is held back")
	requireFlags(cmd, "dir", "listen")
	return cmd
}
