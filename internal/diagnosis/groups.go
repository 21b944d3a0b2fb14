package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

const (
	// minGroup is the fewest chains whose troubles are shown as one.
	minGroup = 4
	// groupGap is the longest that one trouble of a group began after another. Chains with different
	// block times take different times to show one fault.
	groupGap = 30 * time.Second
)

// Summarize returns a diagnosis with one entry for each group of like troubles that began together on several chains,
// gravest first. It returns nil if there is no such group.
func Summarize(status api.Status) []api.Trouble {
	type likeness struct {
		kind    api.TroubleKind
		warning bool
		halt    uint64
	}
	alike := map[likeness][]int{}
	for k, t := range status.Diagnosis {
		if t.ChainID != (message.ChainID{}) && t.ChainID != status.Settlement.ChainID && t.Kind != api.TroubleHalted {
			key := likeness{t.Kind, t.Warning, uint64(t.Halt)}
			alike[key] = append(alike[key], k)
		}
	}
	summary, grouped := slices.Clone(status.Diagnosis), 0
	for _, places := range alike {
		for _, run := range begunTogether(status.Diagnosis, places) {
			if group := groupOf(status.Diagnosis, run); len(group.Chains) >= minGroup {
				for _, k := range run {
					summary[k] = api.Trouble{}
				}
				summary[slices.Min(run)] = group
				grouped++
			}
		}
	}
	if grouped == 0 {
		return nil
	}
	summary = slices.DeleteFunc(summary, func(t api.Trouble) bool { return t.Kind == "" })
	slices.SortStableFunc(summary, func(a, b api.Trouble) int { return gravity(b) - gravity(a) })
	return summary
}

// begunTogether cuts some places in a list of troubles into runs, each with the earliest trouble first.
func begunTogether(all []api.Trouble, places []int) (runs [][]int) {
	slices.SortStableFunc(places, func(a, b int) int { return all[a].Since.Compare(all[b].Since) })
	for i, k := range places {
		if i == 0 || all[k].Since.Sub(all[places[i-1]].Since) > groupGap {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], k)
	}
	return runs
}

// sharedCause replaces each chain's own advice, which may be to abandon it.
const sharedCause = "Look first for one cause: this validator's network, or a host or provider that they share."

// groupAdvice is for the kinds whose shared cause is another.
var groupAdvice = map[api.TroubleKind]string{
	api.TroubleRebuildOwed: "Have each sequencer rewind. `belay notices` shows the cascade.",
	api.TroubleIgnoresHalt: "Have their operators stop their sequencers.",
	api.TroubleAbandoned:   "Each that was not abandoned by force carries on by itself when its nodes are back.",
	api.TroubleNotPosting:  "Look first for one cause: settlement's fees, the inbox, or a batcher that they share.",
	api.TroubleUnconfirmed: unconfirmedAdvice,
}

func groupOf(all []api.Trouble, run []int) api.Trouble {
	first, last := all[run[0]], all[run[len(run)-1]]
	group := api.Trouble{Kind: first.Kind, Warning: first.Warning, Halt: first.Halt, Since: first.Since}
	listed := map[message.ChainID]bool{}
	add := func(to *[]message.ChainID, id message.ChainID) {
		if !listed[id] {
			listed[id], *to = true, append(*to, id)
		}
	}
	for _, k := range run {
		add(&group.Chains, all[k].ChainID)
	}
	for _, k := range run {
		for _, id := range all[k].HoldsUp {
			add(&group.HoldsUp, id)
		}
	}
	who := count(uint64(len(group.Chains)), "chain")
	if first.Name != "" {
		who = count(uint64(len(run)), "node") + " of " + who
	}
	span := max(last.Since.Sub(first.Since), time.Second)
	group.Text = fmt.Sprintf("This began on %s within %v. The first: %s", who, span, first.Text)
	group.Advice = cmp.Or(groupAdvice[first.Kind], sharedCause) + " `belay status --all` has the advice for each."
	return group
}
