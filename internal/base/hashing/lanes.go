package hashing

import "slices"

// sumInLanes hashes inputs of any lengths. A lane takes the next as soon as it is free. The longest go first, or they
// would end alone.
func (b *Batch) sumInLanes() {
	slices.SortFunc(b.rest, func(one, other input) int { return len(other.blocks) - len(one.blocks) })
	var all [maxLanes]input // what each lane has left. It is idle if that is nothing.
	lanes := all[:b.lanes]
	for waiting, left := b.rest, len(b.rest); left > 0; {
		for k := range lanes {
			if len(lanes[k].blocks) == 0 && len(waiting) > 0 {
				lanes[k], waiting = waiting[0], waiting[1:]
				for w := range stateWords {
					b.words[w*b.lanes+k] = 0
				}
			}
		}
		absorbed := b.advance(lanes)
		for k := range lanes {
			if l := &lanes[k]; len(l.blocks) > 0 {
				if l.blocks = l.blocks[absorbed:]; len(l.blocks) == 0 {
					squeeze(&b.sums[l.place], b.words[k:], b.lanes)
					left--
				}
			}
		}
	}
}

// advance absorbs as many bytes as every busy lane has left. An idle lane absorbs a busy one's.
func (b *Batch) advance(lanes []input) (absorbed int) {
	var shortest []byte
	for _, l := range lanes {
		if len(l.blocks) > 0 && (shortest == nil || len(l.blocks) < len(shortest)) {
			shortest = l.blocks
		}
	}
	for k, l := range lanes {
		if b.inputs[k] = &shortest[0]; len(l.blocks) > 0 {
			b.inputs[k] = &l.blocks[0]
		}
	}
	b.absorb(&b.words, b.inputs[:], len(shortest)/blockBytes)
	return len(shortest)
}
