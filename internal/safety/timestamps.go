package safety

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/rawheader"
)

// An agreed timestamp is for ever, and can refute a message by itself. One flipped bit in a validator's copy of it
// would make sound blocks invalid. So the record that first gives a block's timestamp carries the block's header, and
// every replica takes the timestamp from the bytes that give the block's hash.
//
// From Rules2 on that is compulsory in every record that a validator proposes, all of which are [Dated]. A record
// with no date only asks what would happen.

// TimeOf returns the timestamp that the core holds for a block, on the branch or gone, or else zero.
// A record need not carry the header of such a block.
func (v Chain) TimeOf(b api.Block) uint64 { return v.c.timeOf(b) }

func (c *chain) timeOf(b api.Block) uint64 {
	switch gone := c.findGone(b); {
	case b == c.anchor && c.AnchorUnread:
		return 0
	case c.has(b):
		return c.slot(b.Number).time()
	case gone != nil:
		return gone.Time
	}
	return 0
}

// provenTime returns the timestamp of a block, for which a record gives a copy of that, and perhaps the header.
func (t *step) provenTime(c *chain, b api.Block, copied uint64, header []byte) (uint64, error) {
	if len(header) > 0 {
		time, ok := rawheader.Time(header, b)
		if !ok {
			return 0, fmt.Errorf("%w: that is not the header of block %v", ErrInvalidRecord, b)
		}
		return time, nil
	}
	if t.rules < Rules2 || !t.dated {
		return copied, nil
	}
	if held := c.timeOf(b); held != 0 {
		return held, nil
	}
	return 0, fmt.Errorf("%w: it lacks the header of block %v", ErrStale, b)
}

// proven returns the head, with the timestamps that its blocks' hashes commit to.
func (h *Head) proven(t *step, c *chain) (*Head, error) {
	head := *h
	run, err := Run{h.Base, h.Headers}.proven(t, c)
	if err != nil {
		return nil, err
	}
	head.Headers = run.Headers
	if h.Further != nil {
		head.Further, err = h.Further.proven(t, c)
	}
	return &head, err
}

func (r Run) proven(t *step, c *chain) (_ *Run, err error) {
	r.Headers = slices.Clone(r.Headers)
	for k, header := range r.Headers {
		if r.Headers[k].Time, err = t.provenTime(c, r.Block(k), header.Time, header.RLP); err != nil {
			return nil, err
		}
	}
	return &r, nil
}

// Block names the block of one of the headers.
func (r Run) Block(k int) api.Block {
	return api.Block{Number: r.Parent.Number + 1 + uint64(k), Hash: r.Headers[k].Hash}
}

// AnchorHeader brings the header of a chain's anchor. A chain may be added while its nodes are down, with a timestamp
// from a file. That timestamp refutes no message until this record has borne it out, or put it right.
type AnchorHeader struct {
	Chain uint32
	RLP   []byte
}

// AnchorUnread reports whether the chain wants an [AnchorHeader]. It needs none once it has finalized another block.
func (v Chain) AnchorUnread() bool { return v.c.AnchorUnread && v.c.has(v.c.anchor) }

func (a *AnchorHeader) apply(t *step) error {
	c, err := t.chain(a.Chain)
	if err != nil {
		return err
	}
	if !(Chain{c}).AnchorUnread() {
		return ErrNoNews
	}
	time, ok := rawheader.Time(a.RLP, c.anchor)
	if !ok {
		return fmt.Errorf("%w: that is not the header of anchor %v", ErrInvalidRecord, c.anchor)
	}
	if child := c.anchor.Number + 1; child <= c.known() && c.slot(child).time() < time {
		return fmt.Errorf("%w: timestamps must not fall", ErrInvalidRecord)
	}
	c.update(c.anchor.Number, func(b *block) { b.Time = time })
	c.AnchorUnread = false
	return nil
}

// checkTime refuses a refutation that rests on another timestamp than the agreed one, as when a bit has flipped in its
// proposer's state. The finalized head may have passed that block meanwhile, and the message is then judged again.
func (r *Refutation) checkTime(source *chain) error {
	if r.AgainstTime != 0 && r.AgainstTime != source.timeOf(r.Against) {
		return fmt.Errorf("%w: block %v is not known to have timestamp %d", ErrStale, r.Against, r.AgainstTime)
	}
	return nil
}
