package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

func rebuildCommand() *cobra.Command {
	cmd := asking(&cobra.Command{
		Use:   "rebuild CHAIN",
		Short: "Show a chain's rebuild by its agents, or stop or move its sequencer",
		Long: `Show the record of a chain's latest rebuild by its agents.

While that is open, the agents keep the sequencers, the batcher and the conductors as it says.
They undo a direct call to any of those, so use the commands below.`,
		Example: "  belay rebuild 901\n  belay rebuild start 901 seq-b-3f9a --config belay.yaml",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *client.Client, r *remote, args []string) error {
		chain, err := parseChain(ctx, args[0])
		if err != nil {
			return err
		}
		record, err := c.RebuildRecord(ctx, chain)
		if err != nil {
			return err
		}
		return r.show(record, func() { r.rebuildRecord(chain, record) })
	})
	cmd.AddCommand(startSequencerCommand(), forgetAgentCommand(),
		changingRebuild("stop CHAIN", "Keep every sequencer of the chain stopped, until `start`", holdSequencers),
		changingRebuild("cancel CHAIN", "Leave the invalid block in place, and start the chain again", cancelRebuild),
		changingRebuild("close CHAIN", "Have the agents leave every program as it is now, stopped or not", closeRebuild),
		changingRebuild("retry CHAIN", "Let the agents rebuild after `cancel` or `close`", retryRebuild))
	return cmd
}

// rebuildChange alters a record. names are the arguments after the chain.
type rebuildChange func(record *api.RebuildRecord, names []string) error

// rebuildChangeTries allows for the agents' own changes, which come in bursts.
const rebuildChangeTries = 10

func changingRebuild(use, short string, change rebuildChange) *cobra.Command {
	verb, _, _ := strings.Cut(use, " ")
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(1), Example: "  belay rebuild " + verb + " 901 --config belay.yaml",
	}
	reason, by := cmd.Flags().String("reason", "", "why, for the record of acts"), byFlag(cmd)
	return commanding(cmd, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		chain, err := parseChain(ctx, args[0])
		if err != nil {
			return err
		}
		for tries := 1; ; tries++ {
			record, err := admin.RebuildRecord(ctx, chain)
			if err != nil {
				return err
			}
			if err := change(&record, args[1:]); err != nil {
				return err
			}
			after := record.Version
			record.Version, record.Writer = after+1, "an operator"
			request := api.RebuildRecordChange{ChainID: chain, After: after, Record: record, Reason: *reason, By: *by}
			if err = admin.SetRebuildRecord(ctx, request); err == nil {
				return r.show(record, func() { r.rebuildRecord(chain, record) })
			}
			refusal, refused := errors.AsType[*api.Error](err)
			if overtaken := refused && refusal.Code == api.CodeRefused; !overtaken || tries == rebuildChangeTries {
				return fmt.Errorf("%w; `belay rebuild %v` shows whether the change was made", err, chain)
			}
		}
	})
}

// requireSequencersHeld fails once the agents have no say over the sequencers.
func requireSequencersHeld(record *api.RebuildRecord) error {
	if !record.Open() || record.Stage == api.StageResuming {
		return errors.New("no rebuild has charge of that chain's sequencers, so call its own programs")
	}
	return nil
}

func holdSequencers(record *api.RebuildRecord, _ []string) error {
	record.Held = true
	return requireSequencersHeld(record)
}

func cancelRebuild(record *api.RebuildRecord, _ []string) error {
	if record.Stage != api.StageStopping && record.Stage != api.StageReplacing {
		return errors.New("no rebuild of that chain is waiting to replace its block")
	}
	record.Stage, record.Kept = api.StageReplacing, api.KeptByOperator
	return nil
}

func closeRebuild(record *api.RebuildRecord, _ []string) error {
	if record.Stage == "" {
		return errors.New("that chain has had no rebuild by its agents")
	}
	if record.Stage == api.StageStopping || record.Stage == api.StageReplacing {
		record.Kept = api.KeptByOperator // Otherwise the agents would begin again.
	}
	record.Stage = api.StageClosed
	return nil
}

func retryRebuild(record *api.RebuildRecord, _ []string) error {
	if record.Kept != api.KeptByOperator {
		return errors.New("no operator has cancelled that chain's rebuild")
	}
	record.Kept = "it was cancelled, and is to be tried again"
	return nil
}

func startSequencerCommand() *cobra.Command {
	var lost, unposted bool
	cmd := changingRebuild("start CHAIN [AGENT]", "Undo `stop`, or have another agent's sequencer go on with the chain",
		func(record *api.RebuildRecord, names []string) error {
			if err := requireSequencersHeld(record); err != nil {
				return err
			}
			if record.Held = false; lost {
				record.Active, record.LastSealed = "", api.Block{}
			}
			record.Unposted = record.Unposted && !unposted
			return chooseSequencer(record, names)
		})
	cmd.Args = cobra.RangeArgs(1, 2)
	cmd.Long = cmd.Short + ".\n\nIt starts once its node has left the invalid block, and the last sequencer's agent has stopped that one."
	cmd.Flags().BoolVar(&lost, "lost", false, "do not wait for the last sequencer's agent; give this only if that host is off")
	cmd.Flags().BoolVar(&unposted, "unposted", false,
		"do not wait for the first new block to be posted; a batch of the old branch would then undo every new block")
	return cmd
}

func forgetAgentCommand() *cobra.Command {
	cmd := changingRebuild("forget CHAIN AGENT", "End the wait for an agent whose host is gone",
		func(record *api.RebuildRecord, names []string) error {
			k := slices.Index(record.Agents, names[0])
			if k < 0 || !record.Open() {
				return misuse("no rebuild of that chain waits for %q; `belay rebuild` names its agents", names[0])
			}
			record.Agents = slices.Delete(record.Agents, k, k+1)
			return nil
		})
	cmd.Args, cmd.Example = cobra.ExactArgs(2), "  belay rebuild forget 901 seq-b-3f9a --config belay.yaml"
	return cmd
}

func chooseSequencer(record *api.RebuildRecord, names []string) error {
	switch {
	case len(names) == 0 && (record.Sequencer != "" || record.Elected):
		return nil
	case len(names) == 0:
		return misuse("no sequencer ran before this rebuild, so name one of %v", record.Agents)
	case record.Elected:
		return misuse("this chain's conductors choose its sequencer: call conductor_transferLeaderToServer, and the agents follow")
	case !slices.Contains(record.Agents, names[0]):
		return misuse("%q has taken no part in this rebuild; name one of %v", names[0], record.Agents)
	}
	record.Sequencer = names[0]
	return nil
}

func (o *output) rebuildRecord(chain message.ChainID, record api.RebuildRecord) {
	if record.Stage == "" {
		o.line("Chain %s has had no rebuild by its agents.", o.label(chain))
		return
	}
	o.line("The rebuild of chain %s is %s. Its last change, number %d, was by %s.",
		o.label(chain), record.Stage, uint64(record.Version), record.Writer)
	switch {
	case record.Kept != "":
		o.line("Block %v stays: %s.", record.FirstReplaced, record.Kept)
	case record.Replacement != api.Block{}:
		o.line("Block %v is replaced with %v.", record.FirstReplaced, record.Replacement)
	default:
		o.line("Block %v is to be replaced, on %v.", record.FirstReplaced, record.RebuildOn)
	}
	if record.Stage == api.StageResuming && len(record.Agents) > 0 {
		o.line("The batcher and the conductors are kept running until these agents have seen that: %s.",
			strings.Join(record.Agents, ", "))
	}
	if !record.Open() || record.Stage == api.StageResuming {
		return
	}
	o.line("Agents: %s.", strings.Join(record.Agents, ", "))
	wanted := cmp.Or(record.Sequencer, "none, as none ran before")
	if record.Held {
		wanted = "none, until `belay rebuild start`"
	} else if record.Elected {
		wanted = "that of the conductors' leader"
	}
	o.line("The sequencer to run: %s. The one that may seal now: %s.", wanted, cmp.Or(record.Active, "none"))
	if record.Batcher == api.BatcherWasStopped {
		o.line("The batcher was stopped before, and will be left so.")
	} else if record.Batcher != "" && record.Stage != api.StageRunning && record.Kept == "" {
		o.line("The batcher is stopped until a sequencer goes on.")
	}
	if record.AwaitsPosting() {
		o.line("The chain stands still until block %d is posted.", record.RebuildOn.Number+1)
	}
	if record.Conductors {
		o.line("The conductors are paused until the chain has passed block %d.", uint64(record.OldHead))
	}
}
