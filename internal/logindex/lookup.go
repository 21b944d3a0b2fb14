package logindex

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/message"
)

// MaxLookups is how many lookups are made together.
const MaxLookups = 64

// Lookups compares many claims with blocks that are in memory, or in the kernel's cache of an open segment. It never
// waits. The zero Lookups is ready for use, and must not be copied afterwards.
//
// An entry is seldom in the processor's cache, and fetching it takes longer than all the rest. So the entries are
// fetched in a loop that does nothing else, in which the processor waits for many at once.
type Lookups struct {
	count   int
	matches [MaxLookups]*bool
	places  [MaxLookups]*entry
	stored  [MaxLookups]entry
	inputs  [MaxLookups]hashing.Keyed
	cached  cachedRead
}

// Add has the next [Lookups.Match] set matches, to whether [Index.Match] gives Matches with no wait.
// It reports whether the block is in memory, or its page was read.
func (l *Lookups) Add(x *Index, hash *common.Hash, claim *message.Claim, matches *bool) (atHand bool) {
	*matches = false
	var in *record
	p := x.memory.find(&claim.ChainID, claim.BlockNumber, hash)
	if p == nil {
		in, l.places[l.count] = l.cached.read(x.disk, hash, claim, &l.stored[l.count]), &l.stored[l.count]
	} else if p.covers(claim.Position) {
		in, l.places[l.count] = &p.record, p.placeOf(claim.LogIndex)
	}
	if in != nil {
		l.matches[l.count] = matches
		x.format.fillInput(&l.inputs[l.count], in, &claim.Checksum)
		l.count++
	}
	return p != nil || in != nil
}

// cachedRead reads pages from the kernel's cache. It keeps what a read needs, so that none allocates.
type cachedRead struct {
	page   page
	data   []byte
	offset int64
	filled bool
	fill   func(file uintptr)
}

// read gets the entry of a claim's log. It returns the block's record, or nil if it cannot have the entry at once.
func (c *cachedRead) read(d *disk, hash *common.Hash, claim *message.Claim, into *entry) *record {
	id := pageOf(claim.Position)
	s := d.loaded(id.segment())
	if s == nil {
		return nil
	}
	r := s.block(id.number, *hash)
	if r == nil || !r.covers(claim.Position) {
		return nil
	}
	if c.fill == nil {
		c.fill = func(file uintptr) { c.filled = readIfCached(file, c.data, c.offset) }
	}
	c.data, c.offset = c.page.prepare(r, id.page)
	if s.raw.Control(c.fill) != nil || !c.filled || !d.format.isSound(&r.Block, id.page, c.data) {
		return nil
	}
	*into = entryIn(c.data, claim.LogIndex)
	return r
}

// Match makes the lookups that have been added, and forgets them.
func (l *Lookups) Match() {
	for k, place := range l.places[:l.count] {
		l.stored[k] = *place
	}
	hashing.SumKeyed(l.inputs[:l.count])
	for k := range l.count {
		*l.matches[k] = l.stored[k].equal((*entry)(l.inputs[k][:]))
		l.matches[k], l.places[k] = nil, nil
	}
	l.count = 0
}
