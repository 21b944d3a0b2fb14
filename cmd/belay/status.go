package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

// These keep a status on one screen. --all, and --json, have the rest.
const troublesShown, chainsShown, rowsShown = 8, 10, 24

func statusCommand() *cobra.Command {
	var all bool
	cmd := asking(&cobra.Command{
		Use:   "status",
		Short: "Say what is wrong, if anything, and show each chain's head at each level",
		Long: `Say what is wrong, if anything, and show each chain's head at each level.
A dash is a head that the validator cannot vouch for.

Troubles that began together on several chains are shown as one. Of more than 24 chains,
it lists only the first that need attention, and counts the rest.

It exits 0 only if all is well, 5 if anything is wrong, and 4 if the validator has no quorum.
It then says which voter to start, and shows the last state that it knew, marked as stale.`,
		Example: "  belay status\n  belay status --rpc http://10.0.0.1:9650,http://10.0.0.2:9650 --json",
	}, func(ctx context.Context, c *client.Client, r *remote, _ []string) error {
		r.all = all
		status, err := c.Status(ctx)
		if err != nil {
			return r.staleStatus(ctx, c, err)
		}
		var outcome exit
		if len(status.Diagnosis) > 0 {
			outcome = exitAttention
		}
		return r.showThen(outcome, status, func() {
			r.diagnosis(status)
			r.heads(status)
			if node, err := c.Node(ctx); err == nil {
				r.history(node)
			}
		})
	})
	cmd.Flags().BoolVar(&all, "all", false, "list every trouble and every chain")
	return cmd
}

func (o *output) staleStatus(ctx context.Context, c *client.Client, failure error) error {
	failure = o.showStale(ctx, c, failure, func(known api.LastKnown) { o.heads(known.Status) })
	if !isRetry(failure) || o.asJSON {
		return failure
	}
	node, err := c.Node(ctx)
	if err != nil {
		return failure
	}
	return cmp.Or(o.show(nil, func() { o.members(node); o.line("") }), failure)
}

func (o *output) diagnosis(status api.Status) {
	if len(status.Diagnosis) == 0 {
		o.line("All is well.\n")
	}
	troubles, more := status.Diagnosis, 0
	if !o.all {
		if len(status.Summary) > 0 {
			troubles = status.Summary
		}
		more = max(len(troubles)-troublesShown, 0)
	}
	for _, t := range troubles[:len(troubles)-more] {
		o.line("%s: %s", strings.ToUpper(strings.ReplaceAll(string(t.Kind), "-", " ")), t.Text)
		o.line("  Since %s.", timeText(t.Since))
		if len(t.Chains) > 0 {
			o.line("  Chains: %s.", chainsText(status, t.Chains))
		}
		if len(t.HoldsUp) > 0 {
			o.line("  Held up by it: %s.", chainsText(status, t.HoldsUp))
		}
		o.line("  %s\n", t.Advice)
	}
	if more > 0 {
		o.line("And %d more, which `belay status --all` lists.\n", more)
	}
}

// folds reports whether the chains are too many to list.
func (o *output) folds(status api.Status) bool { return !o.all && len(status.Chains) > rowsShown }

// needingAttention returns the first chains that are not well, and words for the rest. Those whose state is
// rarest come first, as one chain's fault may give all the others one state.
func needingAttention(status api.Status) (shown []api.ChainStatus, rest string) {
	var states []string
	inState := map[string][]api.ChainStatus{}
	for _, c := range status.Chains {
		state := chainState(status, c)
		if inState[state] = append(inState[state], c); len(inState[state]) == 1 {
			states = append(states, state)
		}
	}
	slices.SortStableFunc(states, func(a, b string) int { return len(inState[a]) - len(inState[b]) })
	var counts []string
	for _, state := range states {
		chains := inState[state]
		if state != "ok" && state != "retired" {
			take := min(len(chains), chainsShown, rowsShown-len(shown))
			shown, chains = append(shown, chains[:take]...), chains[take:]
		}
		if len(chains) > 0 {
			counts = append(counts, fmt.Sprintf("%d %s", len(chains), state))
		}
	}
	return shown, strings.Join(counts, "; ")
}

func chainsText(status api.Status, ids []message.ChainID) string {
	var labels []string
	for _, id := range ids {
		labels = append(labels, status.Label(id))
	}
	return someOf(labels)
}

// someOf lists the first chains' labels, and counts the rest.
func someOf(labels []string) string {
	if len(labels) > chainsShown {
		labels = append(labels[:chainsShown:chainsShown], fmt.Sprintf("and %d more", len(labels)-chainsShown))
	}
	return strings.Join(labels, ", ")
}

func (o *output) heads(status api.Status) {
	chains, rest := status.Chains, ""
	if o.folds(status) {
		chains, rest = needingAttention(status)
	}
	if len(chains) > 0 {
		o.row("CHAIN", "LOCAL-UNSAFE", "CROSS-UNSAFE", "POSTED", "CROSS-SAFE", "FINALIZED", "NODES", "STATE")
	}
	for _, c := range chains {
		h := c.Heads
		o.row(status.Label(c.ChainID), blockText(h.LocalUnsafe), blockText(h.CrossUnsafe), blockText(c.Posted),
			blockText(h.CrossSafe), blockText(h.Finalized), nodesText(c.Source), chainState(status, c))
	}
	if rest != "" {
		o.line("Chains that are not listed: %s. `belay status --all` lists them.", rest)
	}
	s := status.Settlement
	o.line("\nSettlement (chain %v): head %s, finalized %s, nodes %s, %s",
		s.ChainID, blockText(s.Head), blockText(s.Finalized), nodesText(s.Source), cmp.Or(strings.Join(troubleWords(status, s.ChainID), ", "), "ok"))
	o.agents(status)
	o.overrides(status)
	o.line("Latest notice: %d", status.Notice)
}

func (o *output) agents(status api.Status) {
	var all, well int
	for _, c := range status.Chains {
		if c.Agent == nil {
			continue
		}
		all++
		if len(c.Agent.Problems) == 0 {
			well++
		}
	}
	if all > 0 {
		o.line("Agents: %d of %d well", well, all)
	}
	for _, c := range status.Chains {
		if c.Agent != nil && c.Agent.AgentParts != (api.AgentParts{}) && !o.folds(status) {
			o.line("  The agent of %s %s", status.Label(c.ChainID), agentPartsText(c.Agent.AgentParts))
		}
	}
}

func nodesText(source api.Source) string {
	return fmt.Sprintf("%d/%d", source.Healthy(), len(source.Nodes))
}

func chainState(status api.Status, c api.ChainStatus) string {
	words := troubleWords(status, c.ChainID)
	switch {
	case c.Retired:
		return "retired"
	case c.WaitsFor != nil && c.WaitsFor.ChainID != c.ChainID:
		words = append(words, "waits for "+status.Label(c.WaitsFor.ChainID))
	case len(words) == 0 && (c.Heads.LocalUnsafe == nil || c.Heads.CrossUnsafe == nil || c.Heads.CrossSafe == nil):
		return string(api.TroubleUnconfirmed)
	}
	return cmp.Or(strings.Join(words, ", "), "ok")
}

// troubleWords names each kind of trouble that a chain has.
func troubleWords(status api.Status, id message.ChainID) (words []string) {
	coversIt := func(halt api.Halt) bool { return halt.CoversAllTo(id) }
	halted := id != status.Settlement.ChainID && slices.ContainsFunc(status.Halts, coversIt)
	for _, t := range status.Diagnosis {
		word := string(t.Kind)
		if t.Name != "" {
			word = "node " + word
		}
		haltsIt := t.Kind == api.TroubleHalted && halted
		if (t.ChainID == id || haltsIt) && !slices.Contains(words, word) {
			words = append(words, word)
		}
	}
	return words
}

// timeText shows a time, and how long ago it was.
func timeText(t time.Time) string {
	return fmt.Sprintf("%s (%v ago)", t.UTC().Format(time.RFC3339), max(time.Since(t), 0).Round(time.Second))
}
