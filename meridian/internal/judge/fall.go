package judge

import (
	"cmp"
	"slices"

	"github.com/meridian-network/belay/api"
)

// A fall is a block's leaving the canonical branch, or becoming invalid.
type fall struct {
	block *block
	// It lasts from at until over, which is never unless the block returns. An excuse is
	// over once the block has all its sources again.
	at, over moment
	invalid  bool
	// unpublished says that the block was only posted, and never took a place on its chain.
	unpublished bool
	// because is the fall of its parent or of a source, or nil where a cascade began.
	because *fall
	cascade *cascade
	// witnesses are other chains that had to be heard, to know of it.
	witnesses []*chain
	// lacks is the place of a log that it consumed, if it fell for want of that.
	lacks place
	// chosenBy is the notice without which it would not have fallen, if any.
	chosenBy *notice
}

// A cascade is a cause, and all the falls that follow from it.
type cascade struct {
	cause api.Cause
	chain *chain
	falls []*fall // the first is the cause's own, unless an abandoned chain had nothing to lose
	// declared is when a notice began it, where the truth alone would not have: a block was voided,
	// or the chain was abandoned, had taken its rollback back, or is presumed to have rolled back.
	declared                    moment
	presumed, takenBack, forced bool
	// An abandoned chain was surely silent until silentUntil, and may be taken for it until excusedUntil.
	silentUntil, excusedUntil moment
	// A rewind was first shown by the sequencer's node at shownLow, announced, and followed by
	// rivalBlock at rival. Each is never if it did not happen.
	shownLow, announced, rival moment
	rivalBlock                 *block
	// In a conflict, rivalBlock is the first posted block that differs. The clock waits behind invalid
	// batches until queuedUntil, and for settlement's next block until waitsUntil, "with retry meanwhile".
	queuedUntil, waitsUntil moment
	flap                    bool
	// byBatch says that the chain went to other blocks because they were posted.
	byBatch bool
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
// The cascade counts only if the block's parent stands.
func (r *replay) drop(b *block, c *cascade) {
	if b.fallen {
		return
	}
	f := &fall{block: b, cascade: c}
	if b.parent.fallen {
		f.because = b.parent.fallBy(never)
	}
	r.fell(f)
}

// condemn makes a block invalid for ever. The cause counts only if f begins a cascade.
func (r *replay) condemn(f *fall, cause api.Cause) {
	f.invalid, f.block.invalid = true, true
	f.cascade = cmp.Or(f.cascade, &cascade{cause: cause, chain: f.block.chain})
	r.fell(f)
}

func (r *replay) fell(f *fall) {
	b := f.block
	if f.because != nil {
		f.cascade = f.because.cascade
	}
	if len(f.cascade.falls) == 0 {
		r.cascades = append(r.cascades, f.cascade)
	}
	if f.at, f.over = max(r.since, b.appeared), never; len(b.falls) > 0 {
		f.at = max(f.at, b.fallBy(never).at)
	}
	f.cascade.falls = append(f.cascade.falls, f)
	b.falls, b.fallen, b.open, f.chosenBy = append(b.falls, f), true, nil, r.following
	b.setLevel(0)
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
				b.open = slices.Clone(b.needs)
				b.setLevel(api.LocalUnsafe)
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
	open, waits := b.open[:0], false
	for _, n := range b.open {
		source := n.source()
		if f, certain := r.threat(b, n, source); certain {
			r.condemn(f, api.CauseInvalidMessage)
			return
		} else if f != nil {
			r.excuse(f)
		}
		if waits = waits || source == nil; source == nil || source.level < api.CrossUnsafe {
			open = append(open, n)
		}
	}
	b.open = open
	for _, f := range b.excuses {
		if !waits {
			f.over = min(f.over, r.now)
		}
	}
}

// threat returns the ground, if any, on which b may fall for the sake of a need, and whether it must.
// The ground's over is never if b must fall unless the need is met in time.
func (r *replay) threat(b *block, n need, source *block) (_ *fall, certain bool) {
	lost, abandon := n.lost(), n.chain.abandon
	switch {
	case source != nil && lost != nil && lost.noticedAfter(b.appeared-r.run.ClockError, n):
		return ground(b, n, lost, r.now), false
	case source != nil && source.chain != b.chain && r.hiddenFrom(source, b):
		return ground(b, n, nil, r.now), false
	case source == nil && (lost != nil || n.passedBy(n.chain.tip())):
		return ground(b, n, lost, never), !r.mayYetBeMet(n)
	case abandon == nil || b.chain == n.chain || b.appeared > abandon.excusedUntil ||
		source != nil && source.posted <= max(abandon.declared, b.appeared-evidenceAge):
		return nil, false
	case n.chain.abandoned(r.now) && source == nil:
		return &fall{block: b, over: abandon.silentUntil, cascade: abandon}, !r.mayYetBeMet(n)
	}
	return &fall{block: b, over: r.now, cascade: abandon}, false
}

// ground describes b's fall for want of a need, which lost, if not nil, used to meet.
func ground(b *block, n need, lost *block, over moment) *fall {
	if lost == nil {
		return &fall{block: b, over: over, lacks: n.place, witnesses: []*chain{n.chain}}
	}
	return &fall{block: b, over: over, lacks: n.place, because: lost.fallBy(never)}
}

func (r *replay) excuse(f *fall) {
	b := f.block
	if !slices.ContainsFunc(b.excuses, func(old *fall) bool { return old.because == f.because && old.cascade == f.cascade }) {
		f.at, b.excuses = max(r.since, b.appeared), append(b.excuses, f)
	}
}

// noticedAfter reports whether b met the need, and a notice replaced it after that moment.
func (b *block) noticedAfter(at moment, n need) bool {
	return slices.Contains(slices.Collect(n.blocks(n.all)), b) &&
		slices.ContainsFunc(b.named, func(notice *notice) bool { return notice.received >= at })
}
