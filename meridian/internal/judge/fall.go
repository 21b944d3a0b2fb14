package judge

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// A fall is a block's leaving the canonical branch, or becoming invalid.
type fall struct {
	block   *block
	at      moment
	invalid bool
	// because is the fall of its parent or of a source, or nil where a cascade began.
	because *fall
	cascade *cascade
	// witnesses are other chains that had to be heard, to know of it.
	witnesses []*chain
}

// A cascade is a cause, and all the falls that follow from it.
type cascade struct {
	cause api.Cause
	falls []*fall // the first is the cause's own
	// needless says that a chain gave up sound blocks because it was told to.
	needless bool
}

// isRollback reports whether the cause was the loss of sound blocks.
func (c *cascade) isRollback() bool {
	return c.cause == api.CauseRollback || c.cause == api.CauseSettlementConflict
}

// inherited reports whether the block fell only because its parent did.
func (f *fall) inherited() bool { return f.because != nil && f.because.block == f.block.parent }

// drop takes a block off the canonical branch. It is not for ever.
func (r *replay) drop(b *block, cause api.Cause) {
	if b.fallen {
		return
	}
	f := &fall{block: b}
	if b.parent.fallen {
		f.because = b.parent.fallBy(never)
	}
	r.fell(f, cause)
}

// condemn makes a block invalid for ever. The cause counts only if f begins a cascade.
func (r *replay) condemn(f *fall, cause api.Cause) {
	f.invalid, f.block.invalid = true, true
	r.fell(f, cause)
}

func (r *replay) fell(f *fall, cause api.Cause) {
	b := f.block
	if f.because != nil {
		f.cascade = f.because.cascade
	} else {
		f.cascade = &cascade{cause: cause}
		r.cascades = append(r.cascades, f.cascade)
	}
	f.at = max(r.since, b.appeared)
	f.cascade.falls = append(f.cascade.falls, f)
	b.falls, b.fallen, b.level, b.open = append(b.falls, f), true, 0, nil
	b.levels.set(r.now, 0)
	r.shaken = min(r.shaken, b.timestamp)
	r.unsettled = true
}

// doubt takes back the levels of all blocks that might depend on one that fell.
func (r *replay) doubt() {
	if r.shaken == unshaken {
		return
	}
	for _, c := range r.chains {
		for _, b := range c.unfinalized() {
			if b.level > 0 && b.timestamp >= r.shaken {
				b.level, b.open = api.LocalUnsafe, slices.Clone(b.needs)
			}
		}
	}
	r.shaken = unshaken
}

// examine condemns a canonical block if the rules leave it no way to stand.
//
// If a log that it needs is gone but will appear again, whether it falls depends
// on what Belay saw when, and the promises allow both. It then gets an excuse,
// and falls only if a notice says so. The same goes for a block whose log was in
// two blocks, unless it was published after the notice that replaced the first.
func (r *replay) examine(b *block) {
	if b.parent.invalid {
		r.condemn(&fall{block: b, because: b.parent.fallBy(never)}, "")
		return
	}
	if b.wrong {
		r.condemn(&fall{block: b}, api.CauseInvalidMessage)
		return
	}
	open := b.open[:0]
	for _, n := range b.open {
		source, lost := n.source(), n.lost()
		switch {
		case source != nil && lost != nil && lost.noticedAfter(b.appeared-r.run.ClockError, n):
			r.excuse(b, n, lost)
		case source != nil, lost == nil && !n.passedBy(n.chain.tip()):
		case n.mayYetBeMet(r.now):
			r.excuse(b, n, lost)
		default:
			r.condemn(ground(b, n, lost), api.CauseInvalidMessage)
			return
		}
		if source == nil || source.level < api.CrossUnsafe {
			open = append(open, n)
		}
	}
	b.open = open
}

// ground describes b's fall for want of a need, which lost, if not nil, used to meet.
func ground(b *block, n need, lost *block) *fall {
	if lost == nil {
		return &fall{block: b, witnesses: []*chain{n.chain}}
	}
	return &fall{block: b, because: lost.fallBy(never)}
}

func (r *replay) excuse(b *block, n need, lost *block) {
	if b.excuse == nil {
		b.excuse = ground(b, n, lost)
		b.excuse.at = r.now
	}
}

// noticedAfter reports whether b met the need, and a notice replaced it after that moment.
func (b *block) noticedAfter(at moment, n need) bool {
	return slices.Contains(slices.Collect(n.blocks(n.all)), b) &&
		slices.ContainsFunc(b.named, func(notice *notice) bool { return notice.received >= at })
}

// follow lets a notice choose, for each block with an excuse, that it falls.
func (r *replay) follow(n *notice) {
	var chosen []*fall
	for _, b := range n.replaced {
		if b.excuse != nil && !b.fallen {
			chosen = append(chosen, b.excuse)
			r.since = min(r.since, b.excuse.at)
		}
	}
	for _, f := range chosen {
		r.condemn(f, api.CauseInvalidMessage)
	}
}
