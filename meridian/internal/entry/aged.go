package entry

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/traffic"
)

// agedBlocks remembers a chain's blocks of one age, for as long as its branch, the highest block that may be asked
// about, and the second stay the same.
type agedBlocks struct {
	branch       *feed.Branch
	through, now uint64
	blocks       []feed.Block
	// few has copies of the blocks, if they fit. Most draws are from these, and to follow
	// a branch to a block, and that to its layers, would miss the processor's cache at each step.
	few [3]rankedBlock
}

// rankedBlock is a block, and the distribution by which its messages are drawn.
type rankedBlock struct {
	traffic.Block
	ranks traffic.Zipf
	hot   *hotMessages
	// only is room for the layers of most blocks.
	only [1]traffic.Layer
}

// agedOf returns a chain's blocks of some age that are in a pool. If there are none, it has the pool's newest block.
func (d *drawer) agedOf(chain int, age feed.Age, from pool) *agedBlocks {
	if d.aged[from.level] == nil {
		d.aged[from.level] = make([]agedBlocks, int(feed.Window+1)*len(d.plan.Chains))
	}
	a, branch, through := &d.aged[from.level][int(age)*len(d.plan.Chains)+chain], d.branch(chain), ^uint64(0)
	if from.level != 0 {
		through = d.reached(chain, from.level)
	}
	if a.branch != branch || a.through != through || a.now != from.now {
		a.branch, a.through, a.now = branch, through, from.now
		a.find(age, d.plan.Workload.Checks.KeySkew, d.hot)
	}
	return a
}

func (a *agedBlocks) find(age feed.Age, skew float64, hot *hotBlocks) {
	branch := a.branch.Through(a.through)
	if a.blocks = branch.Aged(age, a.now, timeoutSeconds); len(a.blocks) == 0 {
		a.blocks = branch.Blocks[len(branch.Blocks)-1:]
	}
	if len(a.blocks) > len(a.few) {
		return
	}
	for i := range a.blocks {
		to, from := &a.few[i], &a.blocks[i].Block
		to.Block, to.ranks, to.hot = *from, traffic.NewZipf(from.Messages, skew), hot.of(&a.blocks[i])
		to.Layers = append(to.only[:0], from.Layers...)
	}
}

// reached returns the number of a chain's head at a level, as last reported.
func (d *drawer) reached(chain int, level api.Level) uint64 {
	pace := &d.plan.Chains[chain]
	// A status lists the chains in the order of the validators' configuration, which is the plan's.
	if status := d.status(); status != nil && chain < len(status.Chains) {
		if c := &status.Chains[chain]; c.ChainID == pace.ID && c.Heads.At(level) != nil {
			return c.Heads.At(level).Number
		}
	}
	return pace.Anchor
}
