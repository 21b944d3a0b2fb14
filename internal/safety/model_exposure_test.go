package safety_test

import (
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// sources gives one pair for each message, which the core must add up.
func (b *block) sources() (counts safety.SourceCounts) {
	for _, message := range b.logs {
		if message != nil {
			counts = counts.With(message.from.chain, 1)
		}
	}
	return counts
}

// compareExposed holds a tally that has seen every earlier state to a count of the messages themselves.
func (h *harness) compareExposed(i int) {
	for len(h.tallies) <= i {
		h.tallies = append(h.tallies, safety.ExposedTally{})
	}
	c, want := h.state.Chain(i), make([]int64, len(h.model.chains))
	for n := c.Height(api.CrossSafe) + 1; n <= c.Height(api.LocalUnsafe); n++ {
		for _, message := range h.byName[nameOf(c.At(n).Hash)].logs {
			if message != nil && c.At(n).Digested && message.from.chain < len(want) {
				want[message.from.chain]++
			}
		}
	}
	h.same("the exposed messages", h.tallies[i].Count(h.state, i), want)
}

// compareExposures holds the exposure of each chain, and the unposted sources of its cross-unsafe head,
// to what the model loses when it rolls blocks back.
func (h *harness) compareExposures() {
	i := 0
	for got := range h.state.Exposures() {
		c := h.state.Chain(i)
		want := api.ChainExposure{ChainID: c.ID(), Unposted: hexutil.Uint64(c.Height(api.LocalUnsafe) - c.Posted())}
		for j, first := range h.firstLostWith(i, c.Posted()+1) {
			want.Chains++
			for n := first; n <= h.state.Chain(j).Height(api.LocalUnsafe); n++ {
				want.Blocks++
				want.Messages += hexutil.Uint64(h.state.Chain(j).At(n).Messages)
			}
		}
		h.same("a chain's exposure", got, want)
		h.compareUnpostedSources(i, c.Height(api.CrossUnsafe))
		h.compareThreats(i)
		i++
	}
}

func (h *harness) compareUnpostedSources(i int, number uint64) {
	want := []api.ChainBlock{}
	for j := range h.model.chains {
		source := h.state.Chain(j)
		for n := source.Height(api.LocalUnsafe); n > source.Posted(); n-- {
			if first, lost := h.firstLostWith(j, n)[i]; lost && first <= number {
				want = append(want, api.ChainBlock{ChainID: source.ID(), Block: source.At(n).Block})
				break
			}
		}
	}
	h.same("the unposted sources", h.state.UnpostedSources(i, number), want)
}

// firstLostWith returns the first block that each other chain would lose, by the model, if one rolled a block back.
func (h *harness) firstLostWith(i int, number uint64) map[int]uint64 {
	c, first := h.state.Chain(i), map[int]uint64{}
	if number > c.Height(api.LocalUnsafe) {
		return nil
	}
	for _, fall := range h.model.exposure(h.byName[nameOf(c.At(number).Hash)]) {
		if j, _ := h.state.IndexOf(fall.ChainID); j != i && fall.FirstReplaced != nil {
			first[j] = fall.FirstReplaced.Number
		}
	}
	return first
}

// compareThreats tries each rollback of every other chain, from the shallowest, for what it takes of one chain.
func (h *harness) compareThreats(to int) {
	var want []api.Threat
	for i := range h.model.chains {
		c, threat := h.state.Chain(i), api.Threat{ChainID: idOf(i)}
		head := c.Height(api.LocalUnsafe)
		for n := head; n > c.Posted() && i != to; n-- {
			first, reaches := h.firstLostWith(i, n)[to]
			if !reaches {
				continue
			}
			if threat.Depth == 0 {
				threat.Depth, threat.Age = hexutil.Uint64(head-n+1), hexutil.Uint64(c.At(head).Time-c.At(n).Time)
			}
			threat.Blocks, threat.Messages = 0, 0
			for lost := first; lost <= h.state.Chain(to).Height(api.LocalUnsafe); lost++ {
				threat.Blocks++
				threat.Messages += hexutil.Uint64(h.state.Chain(to).At(lost).Messages)
			}
		}
		if threat.Depth > 0 {
			want = append(want, threat)
		}
	}
	h.same("a chain's threats", slices.Collect(h.state.Threats(to)), want)
}
