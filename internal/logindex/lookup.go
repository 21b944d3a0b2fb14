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
// What a lookup touches is seldom in the processor's cache, and fetching it takes longer than all the rest. So each
// step has a loop of its own, in which the processor waits for many lookups at once.
type Lookups struct {
	count  int
	all    [MaxLookups]lookup
	inputs [MaxLookups]hashing.Keyed
	cached cachedRead
}

// lookup is one claim, and what has been found of its block so far.
type lookup struct {
	claim           *message.Claim
	hash            *common.Hash
	matches, atHand *bool
	// final is set if the hash is to be found too.
	final bool

	bucket  *tableNode
	segment *segment
	slot    *slot
	// in is the block. place is nil unless that has a log at the claim's position, and stored is what is there.
	in     *Record
	place  *entry
	stored entry
}

// Add has the next [Lookups.Match] set matches, to whether [Index.Match] gives Matches with no wait.
// It sets atHand to whether the block is in memory, or its entry was read.
func (l *Lookups) Add(hash *common.Hash, claim *message.Claim, matches, atHand *bool) {
	*matches, *atHand = false, false
	l.all[l.count] = lookup{claim: claim, hash: hash, matches: matches, atHand: atHand}
	l.count++
}

// AddFinal is [Lookups.Add] for the block that [Index.Final] gives. If the claim matches, hash is set to that block's.
func (l *Lookups) AddFinal(hash *common.Hash, claim *message.Claim, matches, atHand *bool) {
	l.Add(hash, claim, matches, atHand)
	l.all[l.count-1].final = true
}

// Match makes the lookups that have been added, and forgets them.
func (l *Lookups) Match(x *Index) {
	if l.count == 0 {
		return
	}
	all := l.all[:l.count]
	if missed := findInMemory(&x.Memory.blocks, all); missed > 0 {
		findRecords(x.Disk, all)
		l.readEntries(all)
	}
	for k := range all {
		if one := &all[k]; one.place != nil {
			one.stored = *one.place
		}
	}
	l.compare(&x.Format, all)
	clear(all)
	l.count = 0
}

func findInMemory(blocks *blockTable, all []lookup) (missed int) {
	for k := range all {
		if one := &all[k]; !one.final {
			one.bucket = blocks.bucket(one.claim.BlockNumber, one.hash).Load()
		}
	}
	for k := range all {
		one := &all[k]
		if p := one.bucket.find(&one.claim.ChainID, one.claim.BlockNumber, one.hash); p != nil {
			one.takeFrom(p)
		} else {
			missed++
		}
	}
	return missed
}

func (one *lookup) takeFrom(p *Packed) {
	one.in, *one.atHand = &p.Record, true
	if p.covers(one.claim.Position) {
		one.place = p.placeOf(one.claim.LogIndex)
	}
}

// findRecords looks in the open segments for the blocks that are not in memory.
func findRecords(d *Disk, all []lookup) {
	for k := range all {
		if one := &all[k]; one.in == nil {
			one.segment = d.Loaded(PageOf(one.claim.Position).Segment())
		}
	}
	for k := range all {
		if one := &all[k]; one.segment != nil {
			one.slot = one.segment.slots[one.claim.BlockNumber%SegmentHeights].Load()
		}
	}
	var records [MaxLookups][]*Record
	for k := range all {
		if at := all[k].slot; at != nil {
			records[k] = at.blocks
		}
	}
	for k := range all {
		one, known := &all[k], len(records[k]) > 0
		if known && one.final {
			*one.hash, known = d.finalBy(one.segment.mark(one.claim.BlockNumber))
		}
		if known {
			one.in = withHash(records[k], *one.hash)
		}
	}
}

// readEntries follows [findRecords].
func (l *Lookups) readEntries(all []lookup) {
	for k := range all {
		one := &all[k]
		onDisk := one.in != nil && !*one.atHand && one.in.covers(one.claim.Position)
		if onDisk && l.cached.read(one) {
			one.place, *one.atHand = &one.stored, true
		}
	}
}

func (l *Lookups) compare(f *Format, all []lookup) {
	inputs := l.inputs[:0]
	for k := range all {
		if one := &all[k]; one.place != nil {
			inputs = inputs[:len(inputs)+1]
			f.fillInput(&inputs[len(inputs)-1], one.in, &one.claim.Checksum)
		}
	}
	hashing.SumKeyed(inputs)
	for k := range all {
		if one := &all[k]; one.place != nil {
			*one.matches, inputs = one.stored.equal((*entry)(inputs[0][:])), inputs[1:]
		}
	}
}

// cachedRead reads entries from the kernel's cache. It keeps what a read needs, so that none allocates.
//
// It does not read a page's sum. An entry that is damaged, or another block's, matches no claim, as each is salted with
// its block's hash. Only [Index.Match] says that a claim differs.
type cachedRead struct {
	into   *entry
	offset int64
	filled bool
	fill   func(file uintptr)
}

// read stores the entry of a lookup's log. It reports false if it cannot have that at once.
func (c *cachedRead) read(one *lookup) bool {
	if c.fill == nil {
		c.fill = func(file uintptr) { c.filled = readIfCached(file, c.into[:], c.offset) }
	}
	c.into, c.offset = &one.stored, one.in.Offset+entryOffset(one.claim.LogIndex)
	return one.in.Salted && one.segment.raw.Control(c.fill) == nil && c.filled
}
