package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/validator"
	"github.com/meridian-network/belay/message"
)

type initFlags struct {
	chainSettings
	archiveFlags
	cluster, dependencySet              string
	inbox                               common.Address
	settlement, chains, voters, readers []string
	indexBudgetMB                       int64
	agents, engines                     map[string]string
}

func initCommand() *cobra.Command {
	var f initFlags
	cmd := &cobra.Command{
		Use:   "init DIR --settlement URL... [--inbox ADDRESS] --chain URL... [--derived ID...] --archive URL|--no-archive",
		Short: "Write a new cluster's configurations, certificates and secret",
		Long: `Write a new cluster's configurations, certificates and secret, in the new folder DIR.

Give the URL of each node, by repeating a flag or with commas between. Nodes with the
same chain ID serve one chain, and Belay believes what a majority of them show. With
three to a chain, one may die or lie. Anchors and block times are found from the nodes.

A stock rollup emits no BatchPosted, so it is derived: its posted blocks are those that its
op-nodes show that they have derived. Give them with --chain too. If every chain is
derived, no inbox is needed.

The archive is a bucket on an S3-compatible store. It keeps old logs, and a copy of the
agreed log, without which a restore loses all that came after its backup.

Each member gets a folder to move to its machine. The voters' are founded, so never start
one from a second copy. Keep the rest, for a restore on new machines.`,
		Example: `  belay init cluster --voter 10.0.0.1,10.0.0.2,10.0.0.3 --archive s3://belay-history/mainnet \
    --settlement ws://l1-a:8546,ws://l1-b:8546,ws://l1-c:8546 --inbox 0x00000000000000000000000000000000000000b0 \
    --chain ws://one-a:8546,ws://one-b:8546 --sequencer ws://one:8546 --name 901=one \
    --chain ws://two:8546 --block-time 902=2s
  belay init cluster --settlement ws://l1:8546 --dependency-set depset.json --no-archive \
    --chain ws://one:8546,http://one:9545 --chain ws://two:8546,http://two:9545`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&f.settlement, "settlement", nil, "the `URL` of each of settlement's nodes")
	flags.TextVar(&f.inbox, "inbox", common.Address{}, "the `ADDRESS` that emits BatchPosted, unless every chain is derived")
	flags.Lookup("inbox").DefValue = ""
	flags.StringSliceVar(&f.chains, "chain", nil, "the `URL` of each node of each chain")
	flags.StringVar(&f.dependencySet, "dependency-set", "",
		"the OP Stack's dependency-set `FILE`, all of whose chains are derived")
	f.addFlags(cmd)
	f.addArchiveFlags(cmd)
	flags.StringSliceVar(&f.voters, "voter", []string{"127.0.0.1"}, "each voter's `HOST`: 1, 3 or 5 of them, which may repeat")
	flags.StringSliceVar(&f.readers, "reader", nil, "each reader's `HOST`")
	flags.StringToStringVar(&f.agents, "agent", nil, "where a chain's agent is to run, as `ID=HOST` or ID=HOST:PORT")
	flags.StringToStringVar(&f.engines, "engine", nil,
		"the Engine API beside a chain's agent, as `ID=URL`, so that it can act for a stock sequencer")
	flags.Lookup("agent").DefValue, flags.Lookup("engine").DefValue = "", ""
	flags.Int64Var(&f.indexBudgetMB, "index-budget-mb", 0,
		fmt.Sprintf("each member's tuning.index_budget_mb, in `MB` (default %d)", config.DefaultIndexBudgetMB))
	flags.StringVar(&f.cluster, "cluster", "", "the cluster's `NAME` (default: a random one)")
	_ = cmd.MarkFlagRequired("settlement")
	cmd.AddCommand(initMemberCommand(), initAgentCommand(), initKubernetesCommand())
	return cmd
}

func (f *initFlags) run(cmd *cobra.Command, dir string) error {
	if !slices.Contains([]int{1, 3, 5}, len(f.voters)) {
		return misuse("give 1, 3 or 5 voters, not %d; further validators are readers", len(f.voters))
	}
	if len(f.chains)+len(f.sequencers) == 0 {
		return misuse("give each chain's nodes, with --chain or --sequencer")
	}
	if f.indexBudgetMB < 0 {
		return misuse("--index-budget-mb must be positive")
	}
	archive, err := f.chosenArchive()
	if err != nil {
		return err
	}
	if f.cluster == "" {
		f.cluster = "belay-" + strings.ToLower(rand.Text()[:8])
	}
	var members []provision.Member
	for i, host := range f.voters {
		members = append(members, provision.Member{Name: fmt.Sprint("validator-", i), Host: host, Voter: true})
	}
	for i, host := range f.readers {
		members = append(members, provision.Member{Name: fmt.Sprint("reader-", i), Host: host})
	}
	out := &output{cmd: cmd}
	references := config.References{}
	if err := references.Expand([]any{f.settlement, f.chains, f.sequencers}, "."); err != nil {
		return usageError{err}
	}
	network, err := f.discover(cmd.Context(), out.logger())
	if err != nil {
		return err
	}
	shared := config.Config{Cluster: f.cluster, Network: network, Archive: archive}
	shared.Tuning.IndexBudgetMB = f.indexBudgetMB
	if err := checkWindowFits(cmd.Context(), &shared, len(f.voters), out.logger()); err != nil {
		return err
	}
	if err := f.voidWhatWasLeft(cmd, &network, false, out.logger()); err != nil {
		return err
	}
	agents, err := f.planAgents(&network)
	if err != nil {
		return err
	}
	references.Contract([]any{&network, agents})
	engines, err := f.enginesByChain(&network)
	if err != nil {
		return err
	}
	shared.Network = network
	if err := provision.Cluster(dir, shared, members, validator.Found); err != nil {
		return err
	}
	for _, agent := range agents {
		if err := writeAgent(agent, dir, engines[agent.Config.Chain]); err != nil {
			return errors.Join(err, os.RemoveAll(dir))
		}
	}
	return out.show(nil, func() {
		network.Settlement.Name = "settlement"
		out.chainSetups(network.All(), &network.Settlement.Chain)
		out.line("\nCluster %s is ready. Move each folder to its host, and run:", f.cluster)
		for _, m := range members {
			out.row("  on "+m.Host, "belay serve --config "+provision.ConfigPath(dir, m.Name))
		}
		for _, agent := range agents {
			host, _, _ := net.SplitHostPort(agent.Config.Validators.Listen)
			out.row("  on "+host, "belay agent --config "+agent.ConfigPath(dir))
		}
		if len(engines) > 0 {
			out.line("\n%s", stockAgentAdvice)
		}
	})
}

// discover learns the network from its nodes.
func (f *initFlags) discover(ctx context.Context, logger *slog.Logger) (network config.Network, err error) {
	network.Settlement.Inbox = f.inbox
	if network.Settlement.Chain, err = provision.GroupOne(ctx, f.settlement, nil); err != nil {
		return network, fmt.Errorf("--settlement: %w", err)
	}
	f.settlementID = network.Settlement.ID
	if network.Chains, err = provision.Group(ctx, f.chains, f.sequencers); err != nil {
		return network, err
	}
	if f.dependencySet != "" {
		if err := provision.ApplyDependencySet(f.dependencySet, &network); err != nil {
			return network, fmt.Errorf("--dependency-set: %w", err)
		}
	}
	if err := f.markDerived(ctx, &network); err != nil {
		return network, err
	}
	if network.NeedsInbox() && f.inbox == (common.Address{}) {
		return network, misuse("give --inbox, or the op-nodes of each chain that emits no BatchPosted")
	}
	if err := f.apply(ctx, network.All(), logger); err != nil {
		return network, err
	}
	if _, err := provision.ProbeInbox(ctx, &network); err != nil && !errors.As(err, new(provision.Warning)) {
		return network, fmt.Errorf("--inbox: %w", err)
	}
	window := cmp.Or(network.ExpiryWindow, message.DefaultExpiryWindowSeconds*time.Second)
	var probing sync.WaitGroup
	defer probing.Wait()
	probes := historyProbes(network.Chains, window)
	probing.Go(func() {
		for _, found := range foldAlike(examine(ctx, probes)) {
			if found.Result != "ok" {
				logger.Warn(found.Subject + ": " + found.Detail)
			}
		}
	})
	err = f.findAnchors(ctx, &network, provision.AnyTime, logger)
	return network, err
}

func initMemberCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "member DIR NAME HOST",
		Short: "Write a later member's folder, beside those that init wrote",
		Long: `Write a later member's folder, beside those that init wrote. This needs no running voter,
as before a restore. Otherwise "belay members invite" is simpler.

Its configuration follows the newest in DIR. If the voters or the nodes have changed since,
give a copy of a running voter's file with --like.`,
		Example: "  belay init member cluster reader-3 10.0.0.7\n  belay init member cluster validator-3 10.0.0.4 --voter",
		Args:    cobra.ExactArgs(3),
	}
	voter := cmd.Flags().Bool("voter", false, "it is to be a voter")
	likePath := cmd.Flags().String("like", "", "a voter's present configuration `FILE`, to take the voters and the nodes from")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		var like *config.Config
		if *likePath != "" {
			if like, err = config.Load(*likePath); err != nil {
				return err
			}
		}
		m := provision.Member{Name: args[1], Host: args[2], Voter: *voter}
		joined, err := provision.Join(args[0], m, like)
		if _, unwritten := errors.AsType[provision.UnloadableError](err); unwritten && like == nil {
			return fmt.Errorf("%w\nIf the voters have changed, give a copy of a running voter's file with --like", err)
		} else if err != nil {
			return err
		}
		var voters []string
		for _, v := range joined.Voters {
			voters = append(voters, v.Name)
		}
		out, path := &output{cmd: cmd}, provision.ConfigPath(args[0], m.Name)
		return out.show(nil, func() {
			out.line("Move the folder to %s, and run:\n  belay serve --config %s", m.Host, path)
			if m.Voter {
				out.line("It works as a reader until the cluster makes it a voter:\n  belay members add %s", m.Name)
			}
			out.line("Its file lists the voters %s. One of them must be running for it to join.", strings.Join(voters, ", "))
		})
	}
	return cmd
}
