package safety

import "fmt"

// One chain that does not post keeps the blocks of all that depend on it from becoming final, and so in memory. The
// bounds on each chain's count of blocks would let 120 chains take tens of gigabytes. So there is a bound in bytes on them all.
//
// Once that is reached, validators propose no new blocks for the largest chains, and those blocks get retry. All other
// records go on: halts, voids, rollbacks, and the batches that make room again. A smaller chain goes on too, so that
// one chain cannot take the room of others.
//
// Only proposers heed this. The core takes what is in the log, so replicas need not count bytes alike.
// See journal/core-costs.md.

// The room is leastRoomBytes, which holds 12 hours of 120 chains, or roomBytesPerChain for each if that is more.
const leastRoomBytes, roomBytesPerChain = 2 << 30, 8 << 20

func (s *State) roomBytes() int { return max(leastRoomBytes, roomBytesPerChain*len(s.chains)) }

// roomLeft tells which chains of a state are out of room. It adds up the others' bytes only if it must.
type roomLeft struct {
	*State
	sizes []int
}

// isOut reports whether the room would be full though no chain had more bytes than this one.
func (r *roomLeft) isOut(c *chain) bool {
	own := c.branch.bytes()
	if own <= r.roomBytes()/len(r.chains) {
		return false
	}
	for i := len(r.sizes); i < len(r.chains); i++ {
		r.sizes = append(r.sizes, r.chains[i].branch.bytes())
	}
	total := 0
	for i, size := range r.sizes {
		if r.chains[i].Behind { // A restored cluster may finalize nothing until it has read all that was posted.
			return false
		}
		total += min(size, own)
	}
	return total > r.roomBytes()
}

// OutOfRoomForBatches lists the chains whose next batches must stay on settlement for now. It leaves out those with
// unposted blocks in the state, as their batches are what makes room.
func (s *State) OutOfRoomForBatches() (chains []int) {
	room := roomLeft{State: s}
	for i := range s.chains {
		if c := &s.chains[i]; c.Posted == c.top() && room.isOut(c) {
			chains = append(chains, i)
		}
	}
	return chains
}

// withinRoom returns a head, less its new blocks if there is no room for them. One that leaves some blocks needs none.
func (s *State) withinRoom(h *Head) *Head {
	if int(h.Chain) >= len(s.chains) {
		return h
	}
	c := &s.chains[h.Chain]
	if differs, shared := h.leaves(c); differs < 0 || shared < c.top() || !(&roomLeft{State: s}).isOut(c) {
		return h
	}
	return h.withNew(c, 0)
}

func (s *State) errOutOfRoom() error {
	return fmt.Errorf("%w: the blocks that are not final fill the %d MB that validators keep for them. Finality makes room again, "+
		"so have the chain that holds it back post its blocks, or abandon that chain", ErrInvalidRecord, s.roomBytes()>>20)
}
