package transfers

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// coverage knows which of a chain's canonical blocks have their deliveries recorded. It is not stored: each start
// works it out again, from the finalized head up, and from there down through the stored links.
//
//	anchor     older stretch     hole     newest stretch     finalized     through     head
//	   ■ ─ ─ ─ ─ ━━━━━━━━━━━ ─ ─ ─ ■ ━━━━━━━━━━━━━━━━━━━━━━━━━━━ ■ ━━━━━━━━━ ■ ─ ─ ─ ─ ■
type coverage struct {
	// through is the highest live block up to which all above the finalized head are recorded.
	through api.Block
	// stretches has the lowest first. The last reaches the finalized head, and grows down until it joins the next.
	stretches []stretch
}

// stretch is a run of final blocks that are recorded. It may be empty.
type stretch struct {
	high uint64
	// below is the parent of its lowest block.
	below api.Block
	// since is a timestamp later than that of every block below the stretch.
	since uint64
}

const maxStretches = 16

// rise moves through along the chain's present branch, for as long as blocks are recorded.
func (k *coverage) rise(c safety.Chain, recorded func(api.Block) bool) {
	final := c.At(c.Height(api.Finalized))
	var reachesFinal bool
	k.through, reachesFinal = ancestorThat(c, k.through, c.IsLive)
	if !reachesFinal || len(k.stretches) == 0 {
		kept := k.stretches[:min(len(k.stretches), maxStretches-1)]
		k.stretches = append(kept, stretch{below: final.Block, since: final.Time + 1})
	}
	k.newest().high = final.Number
	for k.through.Number < c.Height(api.LocalUnsafe) && recorded(c.At(k.through.Number+1).Block) {
		k.through = c.At(k.through.Number + 1).Block
	}
}

// ancestorThat returns the first of a block and its ancestors that fits, or else the finalized head.
func ancestorThat(c safety.Chain, b api.Block, fits func(api.Block) bool) (_ api.Block, found bool) {
	for known := true; known; b, known = c.ParentOf(b) {
		if fits(b) {
			return b, true
		}
	}
	return c.At(c.Height(api.Finalized)).Block, false
}

func (k *coverage) newest() *stretch { return &k.stretches[len(k.stretches)-1] }

// descend extends the newest stretch by at most some steps. It returns how many it took, and whether a hole stopped it.
func (k *coverage) descend(spec *safety.ChainSpec, steps int, linkOf func(api.Block) *Link) (taken int, hole bool) {
	for ; taken < steps; taken++ {
		s, older := k.newest(), len(k.stretches)-2
		if older >= 0 && s.below.Number <= k.stretches[older].high {
			k.stretches[older].high, k.stretches = s.high, k.stretches[:older+1]
			continue
		}
		if s.below.Number <= spec.Anchor.Number {
			if s.since = spec.AnchorTime + 1; spec.Anchor.Number == 0 {
				s.since = 0 // A chain's first block has no transactions.
			}
			break
		}
		link := linkOf(s.below)
		if link == nil {
			return taken, true
		}
		s.below, s.since = api.Block{Number: s.below.Number - 1, Hash: link.Parent}, link.Time+1
	}
	return taken, false
}
