package safety

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
)

func (d *Digest) apply(t *step) error {
	c, err := t.undecided(d.Chain, d.Block)
	if err != nil {
		return err
	}
	if err := d.validate(t, c); err != nil {
		return err
	}
	i, number := int(d.Chain), d.Block.Number
	before := c.at(number)
	c.update(number, d.addTo)
	// If this record invalidates the block, the notice must count the messages that it brings.
	t.announced = t.clone()

	// The block matched a source that was live then and has fallen since. Had this
	// record come first, the block would have fallen with it.
	for _, link := range d.Links {
		if source := &t.chains[link.Chain]; !source.isLive(link.Block) {
			t.condemn(map[int]uint64{i: number}, source.fateOfConsumer(link.Block))
			return nil
		}
	}

	grew := c.raiseReach(number, d.Links, len(t.chains))
	after := c.at(number)
	if !grew && before.Digested && len(after.Waits) == len(before.Waits) && len(after.Edges) == len(before.Edges) {
		return ErrNoNews
	}
	if cycle := t.findCycles(i, after); len(cycle) > 0 {
		t.condemnCycles(cycle)
		return nil
	}
	for c.Matched < c.live() && c.at(c.Matched+1).complete() {
		c.Matched++
	}
	return nil
}

// undecided returns the chain of a live block whose digest is not complete.
func (t *step) undecided(index uint32, b api.Block) (*chain, error) {
	c, err := t.chain(index)
	switch {
	case err != nil:
		return nil, err
	case !c.isLive(b):
		return nil, fmt.Errorf("%w: block %v is not live", ErrStale, b)
	case c.at(b.Number).complete():
		return nil, ErrNoNews
	}
	return c, nil
}

func (d *Digest) validate(t *step, c *chain) error {
	b, parent := c.at(d.Block.Number), c.at(d.Block.Number-1)
	if d.Parent != parent.Hash || d.Time <= parent.Time || (b.Time != 0 && b.Time != d.Time) {
		return fmt.Errorf("%w: block %v has another parent or timestamp", ErrInvalidRecord, d.Block)
	}
	linkTimes := make(map[uint32]uint64, len(d.Links))
	for _, link := range d.Links {
		time, err := d.timeOf(t, link)
		if err != nil {
			return err
		}
		linkTimes[link.Chain] = max(linkTimes[link.Chain], time)
	}
	for _, edge := range d.Edges {
		// A time of zero is a source known only from a batch.
		if time, linked := linkTimes[edge.Source]; !linked || (time != 0 && time != d.Time) {
			return fmt.Errorf("%w: an edge has no link at the block's timestamp", ErrInvalidRecord)
		}
	}
	for _, wait := range d.Waits {
		if _, err := t.chain(wait.Chain); err != nil {
			return err
		}
	}
	return nil
}

// timeOf checks a link, and returns the timestamp of the block linked.
func (d *Digest) timeOf(t *step, link Link) (uint64, error) {
	source, err := t.chain(link.Chain)
	if err != nil {
		return 0, err
	}
	b := source.findGone(link.Block)
	if source.has(link.Block) {
		b = source.at(link.Block.Number)
	}
	switch {
	case b == nil && link.Block.Number < source.final():
		return 0, fmt.Errorf("%w: link %v can no longer be told from the final block", ErrStale, link.Block)
	case b == nil:
		return 0, fmt.Errorf("%w: link %v is unknown", ErrInvalidRecord, link.Block)
	case b.Time > d.Time || (link.Chain == d.Chain && b.Number > d.Block.Number):
		return 0, fmt.Errorf("%w: link %v is in the future", ErrInvalidRecord, link.Block)
	}
	return b.Time, nil
}

// addTo adds a digest's facts to a block. A source is waited for only if every digest says so.
func (d *Digest) addTo(b *block) {
	b.Waits = slices.DeleteFunc(slices.Clone(d.Waits), func(w Wait) bool {
		return b.Digested && !slices.ContainsFunc(b.Waits, func(old Wait) bool { return old.Chain == w.Chain })
	})
	b.Edges = slices.Concat(b.Edges, d.Edges)
	slices.SortFunc(b.Edges, func(x, y Edge) int {
		return cmp.Or(cmp.Compare(x.Log, y.Log), cmp.Compare(x.Source, y.Source), cmp.Compare(x.SourceLog, y.SourceLog))
	})
	b.Edges = slices.Compact(b.Edges)
	b.Time, b.Logs, b.Messages, b.Digested = d.Time, d.Logs, d.Messages, true
}

// raiseReach adds links to a block's reach, and to that of its live descendants.
func (c *chain) raiseReach(number uint64, links []Link, chains int) (grew bool) {
	for n := number; n <= c.live(); n++ {
		old := c.at(n).Reach
		reach := make([]uint64, chains)
		copy(reach, old)
		raised := false
		for _, link := range links {
			if link.Block.Number > reach[link.Chain] {
				reach[link.Chain], raised = link.Block.Number, true
			}
		}
		if !raised {
			break
		}
		c.update(n, func(b *block) { b.Reach = reach })
		grew = true
	}
	return grew
}

// fateOfConsumer returns the fate of a block that consumed from one that is gone or invalid.
func (c *chain) fateOfConsumer(lost api.Block) fate {
	f := c.fateOf(lost)
	return fate{Cause: f.Cause, Origin: f.Origin, Via: &api.ChainBlock{ChainID: c.id, Block: lost}}
}

func (r *Refutation) apply(t *step) error {
	c, err := t.undecided(r.Chain, r.Block)
	if err != nil {
		return err
	}
	f, err := r.fate(t)
	if err != nil {
		return err
	}
	f.Detail = fmt.Sprintf("log %d consumes a message of chain %s: %.32s", r.Log, r.Source, r.Reason)
	c.update(r.Block.Number, func(b *block) { b.Messages = max(b.Messages, r.Messages) })
	t.announced = t.clone() // The notice must count those messages.
	t.condemn(map[int]uint64{int(r.Chain): r.Block.Number}, f)
	return nil
}

// fate returns what a refutation proves of its block, unless the proof no longer holds.
func (r *Refutation) fate(t *step) (fate, error) {
	forged := fate{Cause: api.CauseInvalidMessage, Origin: t.chains[r.Chain].name(r.Block.Number)}
	i, known := t.indexOf[r.Source]
	switch {
	case known && r.Reason == api.ReasonUnknownChain:
		return fate{}, fmt.Errorf("%w: chain %s has been added", ErrStale, r.Source)
	case r.Against == api.Block{} && r.Lost == api.Block{} && !r.Abandoned:
		return forged, nil
	case !known:
		return fate{}, fmt.Errorf("%w: no chain %s", ErrInvalidRecord, r.Source)
	}
	switch source := &t.chains[i]; {
	case r.Against != api.Block{} && !source.has(r.Against):
		return fate{}, fmt.Errorf("%w: block %v has gone", ErrStale, r.Against)
	case r.Abandoned && (source.Abandoned == nil || source.top() > max(r.Against.Number, source.final())):
		return fate{}, fmt.Errorf("%w: chain %s has returned, or posted more", ErrStale, r.Source)
	case r.Lost != api.Block{} && source.fateOf(r.Lost) == nil:
		return fate{}, fmt.Errorf("%w: block %v has returned", ErrStale, r.Lost)
	case r.Lost != api.Block{}:
		return source.fateOfConsumer(r.Lost), nil
	case r.Abandoned:
		return source.fateOfWaiter(), nil
	}
	return forged, nil
}
