package judge

import "slices"

// traceSupport works out each block's supported and reach. Nobody can see a
// rollback at once, so a block published just after one may look cross-unsafe
// although it never truly is. These say what it could honestly have looked like.
func (f *facts) traceSupport() {
	for rest := f.blocks; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].timestamp == rest[0].timestamp {
			n++
		}
		links := make([][]*block, n)
		for i, b := range rest[:n] {
			b.supported, b.reach = b.appeared, make([]uint64, len(f.chains))
			b.reach[b.chain.index] = b.number
			links[i] = b.highestSources(len(f.chains))
			if b.wrong || b.circular {
				b.supported = never
			}
		}
		for moved := true; moved; {
			moved = false
			for i, b := range rest[:n] {
				moved = b.inherit(links[i]) || moved
			}
		}
		if len(f.ages) > 0 {
			f.traceDependence(rest[:n])
		}
		rest = rest[n:]
	}
}

// highestSources returns b's parent, and the highest block that it consumes from on each chain.
func (b *block) highestSources(chains int) []*block {
	highest := make([]*block, chains)
	for _, n := range b.needs {
		for source := range n.blocks(n.all) {
			if old := highest[n.chain.index]; old == nil || source.number > old.number {
				highest[n.chain.index] = source
			}
		}
	}
	return append(slices.DeleteFunc(highest, func(b *block) bool { return b == nil }), b.parent)
}

func (b *block) inherit(links []*block) (moved bool) {
	supported := max(b.supported, b.parent.supported)
	for _, n := range b.needs {
		earliest := never
		for source := range n.blocks(n.all) {
			earliest = min(earliest, source.supported)
		}
		supported = max(supported, earliest)
	}
	moved, b.supported = supported != b.supported, supported
	for _, link := range links {
		for c, number := range link.reach {
			if number > b.reach[c] {
				b.reach[c], moved = number, true
			}
		}
	}
	return moved
}
