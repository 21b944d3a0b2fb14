package hashing

// maxGroupedBlocks is the longest input that is hashed in a group. Longer ones seldom have a length in common.
const maxGroupedBlocks = 8

// group has inputs of one length. It is hashed as soon as it is full, so they never leave the processor's first cache.
type group struct {
	// room is made for the first input. inputs points at each one's part of it, and places has those of their sums.
	room   []byte
	inputs [maxWidth]*byte
	places [maxWidth]int
	count  int
}

// roomInGroup returns room for the batch's next input.
func (b *Batch) roomInGroup(blocks int) []byte {
	g, size := &b.groups[blocks-1], blocks*blockBytes
	if g.count == maxWidth {
		b.sumGroup(g, maxWidth, blocks)
		g.count = 0
	} else if g.room == nil {
		g.room = make([]byte, maxWidth*size)
		for k := range g.inputs {
			g.inputs[k] = &g.room[k*size]
		}
	}
	g.places[g.count] = len(b.sums)
	g.count++
	return g.room[(g.count-1)*size:][:size]
}

func (b *Batch) sumGroup(g *group, count, blocks int) {
	b.sum(g.inputs[:], b.groupSums[:], count, blocks)
	for k, place := range g.places[:count] {
		CopyHash(b.sums[place][:], b.groupSums[k][:])
	}
}

// endGroups hashes as many of each group's inputs as fill the lanes, and lists the rest.
func (b *Batch) endGroups() {
	for k := range b.groups {
		g, size := &b.groups[k], (k+1)*blockBytes
		filling := g.count - g.count%b.lanes
		if b.summers[0].isWorth(g.count) && g.count <= b.summers[0].width {
			filling = g.count
		}
		b.sumGroup(g, filling, k+1)
		for i := filling; i < g.count; i++ {
			b.rest = append(b.rest, input{g.room[i*size:][:size], g.places[i]})
		}
	}
}
