package verdict

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// Hope says that a derived chain's first invalid block would stand if it were judged afresh, provided that those of
// some other chains did. Every log that it consumes is on its source's present branch. The zero Hope is of no block.
type Hope struct {
	block api.Block
	needs []int
}

// HopeOf compares the messages of such a block, on the chain with an index.
func (l Logs) HopeOf(state *safety.State, index int, b api.Block, messages []ethrpc.Consumed) Hope {
	own := state.Chain(index)
	if firstInvalid(own) != b {
		return Hope{}
	}
	hope := Hope{block: b}
	for _, consumed := range messages {
		i, wrong := Admit(state, consumed.Claim, own.At(b.Number).Time, 0)
		if wrong != "" || consumed.Malformed {
			return Hope{}
		}
		f := l.Compare(state.Chain(i), consumed.Claim)
		inInvalidBlock := f.Reason == api.ReasonInvalidBlock && !f.Unread
		if f.Outcome != Found && !inInvalidBlock {
			return Hope{}
		}
		if inInvalidBlock && i != index && !slices.Contains(hope.needs, i) {
			hope.needs = append(hope.needs, i)
		}
	}
	return hope
}

// WouldStand returns the block of a chain's hope, or zero. Each chain that it needs, at any distance, must have a hope
// of its own, for a block that is safe.
func WouldStand(state *safety.State, index int, hopeOf func(chain int) Hope) api.Block {
	chains := []int{index}
	for k := 0; k < len(chains); k++ {
		c, hope := state.Chain(chains[k]), hopeOf(chains[k])
		current := hope.block != noBlock && hope.block == firstInvalid(c)
		if !current || (k > 0 && c.Safe() < hope.block.Number) {
			return noBlock
		}
		for _, i := range hope.needs {
			if !slices.Contains(chains, i) {
				chains = append(chains, i)
			}
		}
	}
	return firstInvalid(state.Chain(index))
}

// firstInvalid returns that block of a chain's branch, or zero.
func firstInvalid(c safety.Chain) api.Block {
	if live := c.Height(api.LocalUnsafe); c.Top() > live {
		return c.At(live + 1).Block
	}
	return noBlock
}
