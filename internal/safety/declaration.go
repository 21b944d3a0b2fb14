package safety

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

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

// Digest returns the record for a declaration, or nil if there is nothing to record. The links that are not plainly
// live are unsure; see unsure.go. early is set if the block, or a linked one, may be yet to come, and none has fallen.
func (d *Declaration) Digest(s *State) (digest *Digest, early bool) {
	c := &s.chains[d.Chain]
	if !c.isLive(d.Block) {
		return nil, c.mayYetGet(d.Block)
	}
	b := c.at(d.Block.Number)
	if b.Number <= c.Posted || b.Declared || b.complete() {
		return nil, false
	}
	var links, unsure []Link
	for _, link := range d.Links {
		source, n := &s.chains[link.Chain], link.Block.Number
		switch {
		case link.Chain == d.Chain, n <= source.final() && !s.hasFallen(link):
		case source.isLive(link.Block) && n <= source.known() && source.at(n).Time <= b.Time && !source.announced(n):
			links = append(links, link)
		default:
			unsure = append(unsure, link)
			early = early || !source.isLive(link.Block) && source.mayYetGet(link.Block)
		}
	}
	if s.mayHavePostedMore(c) {
		unsure = nil // After a restore, a block that seems unposted may have been final.
	}
	if len(links)+len(unsure) == 0 {
		return nil, early
	}
	return &Digest{
		Chain: d.Chain, Block: d.Block, Parent: c.at(b.Number - 1).Hash, Time: b.Time, Messages: d.Messages,
		Links: links, Unsure: unsure, More: true, Declared: true,
	}, early && !slices.ContainsFunc(unsure, s.hasFallen)
}

func (b *block) provenReach() []uint64 {
	if b.Declared {
		return b.Proven
	}
	return b.Reach
}

func (b *block) dropDeclaredLinks() { b.Reach, b.Proven, b.Declared = b.Proven, nil, false }

func (c *chain) mayYetGet(b api.Block) bool { return b.Number > c.final() && c.fateOf(b) == nil }
