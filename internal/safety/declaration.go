package safety

import "github.com/meridian-network/belay/api"

// Declaration is a sequencer's word on what a block that it has just sealed consumes. It comes long
// before the block's digest, so the block can fall with a source that is rolled back meanwhile.
//
// It is taken on trust, since a link can only make the block fall or wait, and the sequencer could roll
// its own block back anyway. The block rises only on its digest, which then replaces the declared links.
// They also lapse when the block is posted, for then it is no longer the sequencer's to roll back.
type Declaration struct {
	Chain    uint32
	Block    api.Block
	Messages uint64
	// Links has the highest block consumed from on each of some chains.
	Links []Link
}

// Digest returns the record for a declaration, or nil if there is nothing to record. It leaves out the links
// that are not plainly live, as only the block's logs can decide those. early is set if the block, or a linked one, may be yet to come.
func (d *Declaration) Digest(s *State) (digest *Digest, early bool) {
	c := &s.chains[d.Chain]
	if !c.isLive(d.Block) {
		return nil, c.mayYetGet(d.Block)
	}
	b := c.at(d.Block.Number)
	if b.Number <= c.Posted || b.Declared || b.complete() {
		return nil, false
	}
	var links []Link
	for _, link := range d.Links {
		source := &s.chains[link.Chain]
		if !source.isLive(link.Block) {
			early = early || source.mayYetGet(link.Block)
		} else if n := link.Block.Number; n > source.final() && n <= source.known() && source.at(n).Time <= b.Time && link.Chain != d.Chain && !source.announced(n) {
			links = append(links, link)
		}
	}
	if len(links) == 0 {
		return nil, early
	}
	return &Digest{
		Chain: d.Chain, Block: d.Block, Parent: c.at(b.Number - 1).Hash, Time: b.Time, Messages: d.Messages,
		Links: links, More: true, Declared: true,
	}, early
}

func (b *block) provenReach() []uint64 {
	if b.Declared {
		return b.Proven
	}
	return b.Reach
}

func (b *block) dropDeclaredLinks() { b.Reach, b.Proven, b.Declared = b.Proven, nil, false }

func (c *chain) mayYetGet(b api.Block) bool { return b.Number > c.final() && c.fateOf(b) == nil }
