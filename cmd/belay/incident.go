package main

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

// promisedCascade is how soon a notice is promised.
const promisedCascade = 10 * time.Second

func incidentCommand() *cobra.Command {
	return asking(&cobra.Command{
		Use:   "incident NOTICE",
		Short: "Tell how a cascade went, from its first doubt until the chains had rebuilt",
		Long: `Tell how a cascade went: its first doubt, what its notice waited through, its notices, and when each chain rebuilt.

All but the notices is in the memory of the validator that answers, and a restart loses it. The command says which
parts are lost. Another validator may have them: give its URL alone as --rpc.`,
		Example: "  belay incident 42",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *client.Client, r *remote, args []string) error {
		number, err := parseNumber("notice's number", args[0])
		if err != nil {
			return err
		}
		incident, err := c.Incident(ctx, number)
		if err != nil {
			return err
		}
		return r.show(incident, func() { r.incident(incident) })
	})
}

var doubtSigns = map[api.DoubtSign]string{
	api.SignNodes:     "the nodes had left that block",
	api.SignRecord:    "an announcement, or a batch that differs, was agreed",
	api.SignUnmatched: "that block was the next to become cross-unsafe",
}

var lostParts = map[api.IncidentPart]string{
	api.PartDoubt:    "when the first doubt was",
	api.PartWaits:    "what the notice waited through",
	api.PartRebuilds: "when the chains rebuilt",
}

func clockText(at time.Time) string { return at.UTC().Format("2006-01-02T15:04:05.000Z") }

func spanText(from, to time.Time) string { return to.Sub(from).Round(time.Millisecond).String() }

func (o *output) incident(in api.Incident) {
	first := in.Notices[0]
	o.line("%s at %s, as %s saw it.\n", first.Cause, o.chainBlockText(first.Fault), escaped(in.Validator))
	o.incidentDoubt(in)
	for _, wait := range in.Waits {
		lasted := "and still"
		if !wait.Until.IsZero() {
			lasted = "for " + wait.Until.Sub(wait.Since).Round(time.Second).String()
		}
		o.line("%s  Meanwhile, %s: %s", clockText(wait.Since), lasted, escaped(wait.Text))
	}
	for _, notice := range in.Notices {
		o.line("%s  Notice %d. Blocks replaced: %d. Chains touched: %d.",
			clockText(notice.Time), uint64(notice.Number), notice.BlocksReplaced(), len(notice.Chains))
	}
	o.incidentRebuilds(in)
	o.line("")
	for _, part := range in.Lost {
		o.line("%s has lost all or part of %s, as it was away, has restarted, or has seen too much since.", escaped(in.Validator), lostParts[part])
	}
	o.line("To list the transactions that were undone: belay undone %d", uint64(first.Number))
}

func (o *output) incidentDoubt(in api.Incident) {
	if in.Doubt == nil {
		if !slices.Contains(in.Lost, api.PartDoubt) {
			o.line("The notice came with no earlier sign.")
		}
		return
	}
	late := ""
	if in.NoticedAt.Sub(in.Doubt.At) > promisedCascade {
		late = ", which is over " + promisedCascade.String()
	}
	o.line("%s  First doubt: %s. The notice came %s later%s.",
		clockText(in.Doubt.At), doubtSigns[in.Doubt.Sign], spanText(in.Doubt.At, in.NoticedAt), late)
}

func (o *output) incidentRebuilds(in api.Incident) {
	if len(in.Rebuilds) == 0 {
		return
	}
	after := func(at time.Time) string {
		switch {
		case at.IsZero():
			return "not yet"
		case in.NoticedAt.IsZero():
			return clockText(at)
		}
		return spanText(in.NoticedAt, at) + " after the notice"
	}
	o.line("")
	o.row("CHAIN", "REBUILD ON", "NEW BLOCK", "CROSS-UNSAFE")
	for _, rebuild := range in.Rebuilds {
		o.row(o.label(rebuild.ChainID), rebuild.RebuildOn, after(rebuild.RebuiltAt), after(rebuild.CrossUnsafeAt))
	}
}
