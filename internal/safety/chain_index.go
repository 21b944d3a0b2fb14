package safety

import "github.com/meridian-network/belay/message"

// quickIndex finds most chains with no hashing, as every check names two. Of the chains whose IDs
// end in the same byte, it has the first.
type quickIndex [256]struct {
	id message.ChainID
	// count is the chain's index and one, or zero in an empty place.
	count int
}

func newQuickIndex(chains []ChainSpec) *quickIndex {
	q := new(quickIndex)
	for i, spec := range chains {
		if place := &q[spec.ID[len(spec.ID)-1]]; place.count == 0 {
			place.id, place.count = spec.ID, i+1
		}
	}
	return q
}

// IndexOf returns the index of a chain.
func (s *State) IndexOf(id message.ChainID) (index int, known bool) {
	if s.quickIndex != nil {
		if place := &s.quickIndex[id[len(id)-1]]; place.id == id && place.count > 0 {
			return place.count - 1, true
		}
	}
	index, known = s.indexOf[id]
	return index, known
}
