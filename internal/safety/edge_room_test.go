package safety

import (
	"testing"

	"github.com/meridian-network/belay/api"
)

const (
	vastEdges = maxChainEdges / 2
	// vastBlocks have thrice the edges for which a chain has room.
	vastBlocks = 6
)

// vast returns the digest of a block whose logs from 1 on consume log 0 of another.
func vast(chain uint32, number uint64, source uint32, from uint64) *Digest {
	d := consuming(chain, number, edgeTo(1, source, from, 0))
	for log := uint32(2); log <= vastEdges; log++ {
		d.Edges = append(d.Edges, edgeTo(log, source, from, 0))
	}
	return d
}

// digestAsRoomAllows gives each chain's next block its digest, for as long as one has room and a digest.
func digestAsRoomAllows(t *testing.T, s *State, digest func(chain uint32, number uint64) *Digest) *State {
	for moved := true; moved; {
		moved = false
		for i := range s.chains {
			n := s.chains[i].Matched + 1
			if n > s.chains[i].live() || !s.HasRoomForEdges(i, n) {
				continue
			}
			if d := digest(uint32(i), n); d != nil {
				s, moved = unaudited(t, s, d), true
			}
			if held := edgesHeld(&s.chains[i]); held > maxChainEdges+vastEdges {
				t.Fatalf("chain %d holds %d edges", i, held)
			}
		}
	}
	return s
}

func edgesHeld(c *chain) (held int) {
	for n := c.final(); n <= c.top(); n++ {
		held += len(c.at(n).Edges)
	}
	return held
}

// vastRing has chain 0's blocks consume from chain 1's, and those from chain 0's next, so that none rises before the last.
func vastRing(chain uint32, number uint64) *Digest {
	return vast(chain, number, 1-chain, min(number+uint64(chain), vastBlocks))
}

func TestASoundRingRisesThoughItHasMoreEdgesThanThereIsRoomFor(t *testing.T) {
	t.Parallel()
	s := digestAsRoomAllows(t, ofOneTimestamp(t, 2, vastBlocks), vastRing)
	for i := range s.chains {
		if height := s.chains[i].Heads[api.CrossUnsafe]; height != vastBlocks {
			t.Errorf("chain %d is cross-unsafe up to %d, and matched up to %d", i, height, s.chains[i].Matched)
		}
	}
}

// Chain 0's blocks consume from a block that is digested last, and that proves to consume from the first of them.
func TestEdgesThatMayYetCloseACycleMakeNoRoom(t *testing.T) {
	t.Parallel()
	s := digestAsRoomAllows(t, ofOneTimestamp(t, 2, vastBlocks), func(chain uint32, number uint64) *Digest {
		if chain == 1 {
			return nil
		}
		return vast(0, number, 1, 1)
	})
	// Two validators may each see room for one more block.
	s = unaudited(t, s, vast(0, s.chains[0].Matched+1, 1, 1), consuming(1, 1, edgeTo(0, 0, 1, 1)))
	if live := s.cutOf((*chain).live); live[0] > 0 || live[1] > 0 {
		t.Errorf("the cycle leaves blocks live up to %v", live)
	}
	if held := edgesHeld(&s.chains[0]); held > 0 {
		t.Errorf("invalid blocks hold %d edges, which count against no bound", held)
	}
}
