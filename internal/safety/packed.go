package safety

import (
	"math"
	"reflect"
	"slices"

	"github.com/meridian-network/belay/api"
)

// One chain that does not post keeps every chain's blocks from becoming final, for hours. Most of such a block is its
// reach, of eight bytes a chain, and fields that only a fault or a restore sets. A packed block has one byte a chain,
// and none of those fields. Packing changes no result, and no checkpoint. See journal/core-costs.md.

// slot holds a block of a branch, in one of two forms.
type slot struct {
	whole  *block
	packed *packedBlock
}

// packedBlock is a block that has no other fields than these.
type packedBlock struct {
	api.Block
	time, messages, logs, serial uint64
	shownBy                      []uint32
	// data has the first rises bytes of a [reach], and then the block's Sources.
	data  []byte
	base  *[]uint64
	rises uint32
	// ownsBase is set on the first block that has this base.
	digested, shown, lived, wasSafe, returned, ownsBase bool
}

// reach is a block's Reach: on each chain the height of base, plus that chain's rise unless rises is empty.
// Blocks in a row share a base, until some chain has risen by more than a byte holds.
type reach struct {
	base  []uint64
	rises []byte
}

// on returns the height on a chain, which base must have.
func (r reach) on(chain int) uint64 {
	if len(r.rises) == 0 {
		return r.base[chain]
	}
	return r.base[chain] + uint64(r.rises[chain])
}

// escapes returns a chain on which the reach goes beyond a cut, or -1.
func (r reach) escapes(cut Cut) int {
	if len(r.rises) == 0 {
		return cut.escape(r.base)
	}
	for j, rise := range r.rises {
		if r.base[j]+uint64(rise) > cut[j] {
			return j
		}
	}
	return -1
}

// raise makes a cut hold the reach.
func (r reach) raise(cut Cut) {
	cut = cut[:len(r.base)]
	if len(r.rises) == 0 {
		for j, height := range r.base {
			cut[j] = max(cut[j], height)
		}
	}
	for j, rise := range r.rises {
		cut[j] = max(cut[j], r.base[j]+uint64(rise))
	}
}

// slotOf packs a block if it can. before is the block below it, or nil.
func slotOf(b *block, before *packedBlock) slot {
	if b == nil || !b.isPlain() {
		return slot{whole: b}
	}
	p := &packedBlock{
		Block: b.Block, time: b.Time, messages: b.Messages, logs: b.Logs, serial: b.Serial, shownBy: b.ShownBy,
		digested: b.Digested, shown: b.Shown, lived: b.Lived, wasSafe: b.WasSafe, returned: b.Returned, data: b.Sources,
	}
	if before != nil && slices.Equal(before.shownBy, b.ShownBy) {
		p.shownBy = before.shownBy
	}
	switch {
	case before == nil || !isJustAbove(b.Reach, *before.base):
		p.base, p.ownsBase = new(b.Reach), true
	case slices.Equal(b.Reach, *before.base):
		p.base = before.base
	default:
		p.base, p.rises = before.base, uint32(len(b.Reach))
		p.data = make([]byte, len(b.Reach), len(b.Reach)+len(b.Sources))
		for j, height := range b.Reach {
			p.data[j] = byte(height - (*p.base)[j])
		}
		p.data = append(p.data, b.Sources...)
	}
	return slot{packed: p}
}

// isJustAbove reports whether a byte for each chain can say how far a reach is above a base.
func isJustAbove(heights, base []uint64) bool {
	return slices.EqualFunc(heights, base, func(height, low uint64) bool { return height >= low && height-low <= math.MaxUint8 })
}

// isPlain reports whether a block has only the fields of a [packedBlock]. So one that is added later is never lost.
//
// A checkpoint tells an empty list from nil only among a block's last fields. Those before a Serial may be either.
func (b *block) isPlain() bool {
	if b.Serial == 0 || len(b.Edges)+len(b.Waits)+len(b.Proven)+len(b.Links) > 0 {
		return false
	}
	rest := *b
	rest.Edges, rest.Waits, rest.Proven, rest.Links = nil, nil, nil, nil
	rest.Block, rest.Time, rest.Messages, rest.Logs, rest.Serial = api.Block{}, 0, 0, 0, 0
	rest.Digested, rest.Shown, rest.Lived, rest.WasSafe, rest.Returned = false, false, false, false, false
	rest.Reach, rest.ShownBy = nil, nil
	if len(rest.Sources) > 0 {
		rest.Sources = nil
	}
	return reflect.ValueOf(&rest).Elem().IsZero()
}

// block takes time for every chain, if it must unpack.
func (s slot) block() *block {
	if s.packed == nil {
		return s.whole
	}
	return new(unpacker).block(s)
}

// unpacker reads many blocks in turn, in the same memory. A block and its Reach last only until the next is read.
type unpacker struct {
	last    block
	heights []uint64
}

func (u *unpacker) block(s slot) *block {
	p, r := s.packed, s.reach()
	if p == nil {
		return s.whole
	}
	u.last = block{
		Block: p.Block, Time: p.time, Messages: p.messages, Logs: p.logs, Serial: p.serial, ShownBy: p.shownBy,
		Digested: p.digested, Shown: p.shown, Lived: p.lived, WasSafe: p.wasSafe, Returned: p.returned,
		Reach: r.base, Sources: s.sources(),
	}
	if len(r.rises) > 0 {
		u.heights = append(u.heights[:0], r.base...)
		for j, rise := range r.rises {
			u.heights[j] += uint64(rise)
		}
		u.last.Reach = u.heights
	}
	return &u.last
}

// The rest read one field, with no need to unpack the block.

func (s slot) id() api.Block {
	if s.packed == nil {
		return s.whole.Block
	}
	return s.packed.Block
}

func (s slot) time() uint64 {
	if s.packed == nil {
		return s.whole.Time
	}
	return s.packed.time
}

func (s slot) serial() uint64 {
	if s.packed == nil {
		return s.whole.Serial
	}
	return s.packed.serial
}

func (s slot) messages() uint64 {
	if s.packed == nil {
		return s.whole.Messages
	}
	return s.packed.messages
}

func (s slot) logs() uint64 {
	if s.packed == nil {
		return s.whole.Logs
	}
	return s.packed.logs
}

func (s slot) shown() bool {
	if s.packed == nil {
		return s.whole.Shown
	}
	return s.packed.shown
}

func (s slot) digested() bool {
	if s.packed == nil {
		return s.whole.Digested
	}
	return s.packed.digested
}

func (s slot) waits() []Wait {
	if s.packed == nil {
		return s.whole.Waits
	}
	return nil
}

func (s slot) fate() *fate {
	if s.packed == nil {
		return s.whole.Fate
	}
	return nil
}

func (s slot) sources() SourceCounts {
	if s.packed == nil {
		return s.whole.Sources
	}
	return nilIfEmpty(s.packed.data[s.packed.rises:])
}

func (s slot) complete() bool { return s.digested() && len(s.waits()) == 0 }

func (s slot) reach() reach {
	if s.packed == nil {
		return reach{base: s.whole.Reach}
	}
	return reach{*s.packed.base, s.packed.data[:s.packed.rises]}
}

// These are the sizes of the structs as Go allocates them, with a block's place in its list.
const wholeBlockBytes, packedBlockBytes, heightBytes, edgeBytes, waitBytes, linkBytes, unsureLinkBytes = 544, 168, 8, 24, 24, 48, 112

// bytes returns about how much memory the block takes.
func (s slot) bytes() (sum int) {
	if p := s.packed; p != nil {
		if sum = packedBlockBytes + len(p.data); p.ownsBase {
			sum += heightBytes * len(*p.base)
		}
	} else if b := s.whole; b != nil {
		sum = wholeBlockBytes + len(b.Sources) + heightBytes*(len(b.Reach)+len(b.Proven)+len(b.SoundReach))
		sum += edgeBytes*len(b.Edges) + waitBytes*len(b.Waits) + linkBytes*len(b.Links) + unsureLinkBytes*len(b.Unsure)
	}
	return sum
}
