package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/message"
)

// chainSettings is what init and "chains add" can be told about chains, besides their nodes.
type chainSettings struct {
	sequencers, derived []string
	activations         map[string]string
	blockTimes, names   map[string]string
	settlementID        message.ChainID
	trusted             uint64
	voids               namedVoids
	// leftBelow is what findAnchors found that the operator must yet be asked about.
	leftBelow []provision.Left
}

func (s *chainSettings) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringSliceVar(&s.sequencers, "sequencer", nil, "the `URL` of a sequencer's own node: one more node, or one already given")
	flags.StringToStringVar(&s.blockTimes, "block-time", nil, "a chain's time between blocks, as `ID=2s`, or ID=0 for no steady pace (default: measured)")
	flags.StringToStringVar(&s.names, "name", nil, "what to call a chain, as `ID=NAME`")
	flags.StringSliceVar(&s.derived, "derived", nil,
		"the `ID` of a chain whose posted blocks are those that its op-nodes have derived (default: each that has an op-node)")
	flags.StringToStringVar(&s.activations, "activation", nil,
		"the time from which a chain's logs are messages, as `ID=UNIX_SECONDS` (default: a derived chain's is read)")
	flags.Lookup("activation").DefValue = ""
	// --trust-through saves reading settlement from when the chains began. That should take hours for each year, but was not timed. It
	// is off by default, as a gap or a left block before NUMBER would be finalized. Give it if you know that all up to there was
	// sound, as when an earlier cluster finalized it. See journal/bugs/a3-whole-history.md.
	flags.Uint64Var(&s.trusted, "trust-through", 0, "vouch that all which was posted up to settlement's block `NUMBER` was sound and in order (default: read it all)")
	addYesFlag(cmd, "void any posted blocks that a chain has left, without being asked; but not after a restore")
	s.voids.addFlag(cmd)
	flags.Lookup("block-time").DefValue, flags.Lookup("name").DefValue = "", ""
}

// apply gives chains their names and block times, and measures the block times that were not given.
func (s *chainSettings) apply(ctx context.Context, chains []*config.Chain, logger *slog.Logger) error {
	names, err := s.byChain(chains, "name", s.names)
	if err != nil {
		return err
	}
	blockTimes, err := s.byChain(chains, "block-time", s.blockTimes)
	if err != nil {
		return err
	}
	return provision.DoEach(chains, func(chain *config.Chain) (err error) {
		chain.Name = names[chain]
		if text, given := blockTimes[chain]; given {
			if chain.BlockTime, err = config.ParseDuration(text); err != nil {
				return misuse("--block-time: %q is not a time, such as 2s or 250ms", text)
			}
		} else if chain.BlockTime, err = provision.MeasureBlockTime(ctx, *chain, logger); err != nil {
			return fmt.Errorf("measuring the block time of chain %v, which --block-time can give instead: %w", chain.ID, err)
		}
		return nil
	})
}

// markDerived marks the chains that are derived, tests their safe heads, and sets the activation times that were given.
func (s *chainSettings) markDerived(ctx context.Context, network *config.Network) error {
	chains, named := network.All()[1:], map[string]string{}
	for _, id := range s.derived {
		named[id] = ""
	}
	derived, err := s.byChain(chains, "derived", named)
	if err != nil {
		return err
	}
	activations, err := s.byChain(chains, "activation", s.activations)
	if err != nil {
		return err
	}
	err = provision.DoEach(chains, func(chain *config.Chain) (err error) {
		_, flagged := derived[chain]
		chain.Derived = chain.Derived || flagged || provision.OffersSyncStatus(ctx, *chain)
		if text, given := activations[chain]; given {
			chain.Activation, err = parseNumber("Unix time in seconds, for --activation", text)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := testSafeHeads(ctx, network); err != nil {
		return err
	}
	return provision.DoEach(chains, func(chain *config.Chain) error {
		_, flagged := activations[chain]
		if err := provision.TakeActivation(ctx, chain, flagged || chain.Activation > 0); err != nil {
			return fmt.Errorf("chain %v: %w", chain.ID, err)
		}
		return nil
	})
}

// testSafeHeads fails if a derived chain has a node that cannot say what is safe. The chain stays derived for good.
func testSafeHeads(ctx context.Context, network *config.Network) error {
	var probes []probe
	for _, chain := range network.Chains {
		if chain.Derived {
			probes = append(probes, safeHeadProbes("chain "+chain.ID.String(), network, chain)...)
		}
	}
	var failures []error
	for _, found := range examine(ctx, probes) {
		if found.Result == "failed" {
			failures = append(failures, errors.New(found.Subject+": "+found.Detail))
		}
	}
	return errors.Join(failures...)
}

// findAnchors must be followed by voidWhatWasLeft, which asks once about the blocks on both sides of the anchors.
func (s *chainSettings) findAnchors(ctx context.Context, network *config.Network, before uint64, logger *slog.Logger) error {
	err := provision.FindAnchors(ctx, network, before, s.trusted, logger)
	if below, found := errors.AsType[provision.LeftError](err); found {
		s.leftBelow, err = below.Left, nil
	}
	return err
}

// byChain takes a flag's ID=VALUE pairs to the chains that they name.
// A name that --name gives may stand for the ID.
func (s *chainSettings) byChain(chains []*config.Chain, flag string, pairs map[string]string) (map[*config.Chain]string, error) {
	values := map[*config.Chain]string{}
	for key, value := range pairs {
		id, err := findChain(key, s.givenNames)
		if err != nil {
			return nil, err
		}
		k := slices.IndexFunc(chains, func(c *config.Chain) bool { return c.ID == id })
		if k < 0 {
			return nil, misuse("--%s names chain %v, but none of the nodes given serves it", flag, id)
		}
		values[chains[k]] = value
	}
	return values, nil
}

// givenNames returns settlement, and then the chains that --name names.
func (s *chainSettings) givenNames() ([]api.ChainName, error) {
	names := []api.ChainName{{ChainID: s.settlementID}}
	for _, key := range slices.Sorted(maps.Keys(s.names)) {
		if id, err := message.ParseChainID(key); err == nil {
			names = append(names, api.ChainName{ChainID: id, Name: s.names[key]})
		}
	}
	return names, nil
}

// chainSetups shows how chains are to be followed. settlement is one of them, or nil.
func (o *output) chainSetups(chains []*config.Chain, settlement *config.Chain) {
	o.row("CHAIN", "NODES", "MUST AGREE", "SEQUENCER", "BLOCK TIME", "ANCHOR")
	for _, c := range chains {
		sequencer, blockTime := "-", "none"
		if c.Sequencer != "" {
			sequencer = config.NodeName(c.Sequencer)
		}
		if c.BlockTime > 0 {
			blockTime = c.BlockTime.String()
		}
		o.row(api.Label(c.ID, c.Name), len(c.URLs()), c.MustAgree(), sequencer, blockTime, api.Block{Number: c.Anchor.Number, Hash: c.Anchor.Hash})
	}
	for _, c := range chains {
		if c.Derived {
			o.line("Chain %s is derived: a block is posted once %d of %d nodes show that they have derived it.",
				api.Label(c.ID, c.Name), c.MustAgreeOnSafe(), len(c.SafeURLs()))
		}
		if c.Activation == config.Undated {
			o.line("Chain %s has no date for its activation. Its messages get retry until its rollup nodes have one.",
				api.Label(c.ID, c.Name))
		} else if c.Activation > 0 {
			o.line("Chain %s is activated at %s. Its earlier logs are not messages.",
				api.Label(c.ID, c.Name), time.Unix(int64(c.Activation), 0).UTC().Format(time.RFC3339))
		} else if c.Derived {
			o.line("Chain %s is activated from its first block, so all its logs are messages.", api.Label(c.ID, c.Name))
		}
	}
	var unpaced, unmarked []string
	for _, c := range chains {
		if c.BlockTime == 0 {
			unpaced = append(unpaced, api.Label(c.ID, c.Name))
		}
		if c.Sequencer == "" && c != settlement {
			unmarked = append(unmarked, api.Label(c.ID, c.Name))
		}
	}
	for _, subject := range subjectsOf(unpaced) {
		o.line("%s has no block time, %s. It is too young to measure, or keeps no steady pace. "+
			"Set its block_time with `belay config apply`.", subject, provision.NoBlockTime)
	}
	for _, subject := range subjectsOf(unmarked) {
		o.line("%s has no node marked as its sequencer's, %s. --sequencer marks one.", subject, provision.NoSequencer)
	}
}

// subjectsOf returns the subject of a sentence about each of a few chains, or of one about many.
func subjectsOf(labels []string) (subjects []string) {
	if len(labels) > chainsShown {
		return []string{"Each of the chains " + someOf(labels)}
	}
	for _, label := range labels {
		subjects = append(subjects, "Chain "+label)
	}
	return subjects
}
