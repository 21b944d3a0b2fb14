package fill

import (
	"errors"
	"slices"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// Once one voter has said that its disk has a block, finality waits for no other disk, and the others let go of a copy
// that theirs have refused. Such a block is entrusted. It may be finalized long after that voter has left, and the backfill
// takes only what is final. So those who stay take the entrusted blocks first.

// entrusted lists a chain's entrusted blocks, the lowest first. end is just above those, and above the agreed finalized head.
func (f *Filler) entrusted(chain message.ChainID) (ids []logindex.BlockID, end uint64) {
	if f.index.Entrusted == nil {
		return nil, 0
	}
	for k, b := range f.index.Entrusted(chain) {
		if end = b.Number + 1; k > 0 {
			ids = append(ids, logindex.BlockAt(chain, b.Number, b.Hash))
		}
	}
	return ids, end
}

// LacksEntrusted reports whether the index lacks some entrusted block of a chain.
func (f *Filler) LacksEntrusted(chain message.ChainID) bool {
	ids, _ := f.entrusted(chain)
	return slices.ContainsFunc(ids, func(id logindex.BlockID) bool { return !f.index.Has(chain, id.Number, id.Hash) })
}

// seekEntrusted reports whether the disk lacks some entrusted blocks, and has those fetched.
func (f *Filler) seekEntrusted(c *chainFiller) (lacks bool) {
	var lacked []logindex.BlockID
	ids, _ := f.entrusted(c.id)
	for _, id := range ids {
		if !f.index.Disk.Has(id) {
			lacked = append(lacked, id)
		}
	}
	if len(lacked) > 0 && !c.seeksEntrusted.Swap(true) {
		f.spawn(func() {
			defer c.seeksEntrusted.Store(false)
			f.copyEntrusted(lacked)
		})
	}
	return len(lacked) > 0
}

// copyEntrusted ends at the first failure. Whoever asks again has it begun again.
func (f *Filler) copyEntrusted(ids []logindex.BlockID) {
	for _, id := range ids {
		if _, err := f.copyOne(new(denials), id); errors.Is(err, logindex.ErrNotHeld) {
			f.wantBlock(id, Public)
		} else if err != nil {
			return
		}
	}
}
