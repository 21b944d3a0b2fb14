package judge

import (
	"iter"
	"math/bits"
	"sync"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// A need is all of a block's messages that name one height and timestamp of one chain.
type need struct {
	place
	// all and some are the blocks at that height which hold all, and some, of the logs.
	all, some rivalSet
}

type place struct {
	chain             *chain
	number, timestamp uint64
}

// A rivalSet has a bit for each block at one height.
type rivalSet uint64

const maxRivals = 64

func (p place) blocks(set rivalSet) iter.Seq[*block] {
	return func(yield func(*block) bool) {
		for ; set != 0 && yield(p.chain.rivals(p.number)[bits.TrailingZeros64(uint64(set))]); set &= set - 1 {
		}
	}
}

// holders returns the place that m names, and the blocks there that hold its log.
func (c *chain) holders(m history.Message) (p place, set rivalSet) {
	for i, b := range c.rivals(m.Number) {
		if b.has(m) {
			set |= 1 << i
		}
	}
	return place{c, m.Number, m.Timestamp}, set
}

// faceFault says what is wrong with consuming m at that time, whatever the chains hold.
func (f *facts) faceFault(m history.Message, executing, timeout uint64) string {
	expiry := f.run.ExpiryWindowSeconds
	switch age := executing - m.Timestamp; {
	case f.chain(m.Chain) == nil:
		return "its chain is not configured"
	case m.Timestamp > executing:
		return "it would be consumed before it was emitted"
	case age > expiry || timeout > expiry-age:
		return "it has expired"
	}
	return ""
}

// compareMessages compares every consumed message with every log that it might name.
func (f *facts) compareMessages(files []history.File) error {
	var compared sync.Map // a block may be recorded again after a restart
	_, err := inParallel(files, func(file history.File) (none struct{}, _ error) {
		for record, err := range file.Records() {
			if err != nil {
				return none, err
			}
			r, ok := record.(*history.Block)
			if !ok || r.Number <= f.chains[r.Chain].Anchor.Number {
				continue
			}
			b := f.chains[r.Chain].byHash[r.Hash] // nil if the file has grown since the first reading
			if _, again := compared.LoadOrStore(b, true); b != nil && !again {
				f.compare(b, r.Consumed)
			}
		}
		return none, nil
	})
	return err
}

func (f *facts) compare(b *block, messages []history.Consumed) {
	b.consumed = len(messages)
	index := map[place]int{}
	for _, m := range messages {
		if f.faceFault(m.Message, b.timestamp, 0) != "" {
			b.wrong = true
			continue
		}
		p, set := f.chains[m.Chain].holders(m.Message)
		if i, ok := index[p]; ok {
			b.needs[i].all &= set
			b.needs[i].some |= set
		} else {
			index[p] = len(b.needs)
			b.needs = append(b.needs, need{p, set, set})
		}
		if m.Timestamp == b.timestamp {
			b.ring = append(b.ring, m)
		}
	}
}

// source returns the canonical, sound block that meets the need, or nil.
func (n need) source() *block {
	for b := range n.blocks(n.all) {
		if b.level > 0 {
			return b
		}
	}
	return nil
}

// lost returns the last to fall of the blocks that held any of the logs, or nil. It may have returned since.
func (n need) lost() *block { return n.lostBy(never) }

// lostBy is [need.lost] as of some moment.
func (n need) lostBy(at moment) (last *block) {
	for b := range n.blocks(n.some) {
		if f := b.fallBy(at); f != nil && (last == nil || f.at > last.fallBy(at).at) {
			last = b
		}
	}
	return last
}

// mayYetBeMet reports whether a block that meets the need arrives after now, or may return.
func (r *replay) mayYetBeMet(n need) bool {
	for b := range n.blocks(n.all) {
		overruled := b.fallen && b.fallBy(never).cascade.cause == api.CauseSettlementConflict
		if !b.invalid && (b.lastArrival >= r.now || b.lastPresent >= r.now && (!overruled || r.returnsInTime(b))) {
			return true
		}
	}
	return false
}

// passedBy reports whether a chain with this head would already hold the place's logs.
// Its timestamp must be later, since the next block may share it.
func (p place) passedBy(head *block) bool {
	return head.number >= p.number || head.timestamp > p.timestamp
}
