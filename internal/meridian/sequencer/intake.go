package sequencer

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/meridian/history"
)

const (
	maxLag = time.Duration(history.MaxLag) * time.Microsecond
	// maxCatchUp is how long a sequencer may stay behind its schedule. After that it is simply too
	// slow: its load no longer counts as offered, and the run is not valid.
	maxCatchUp = 20 * time.Second
)

// intake keeps the load open-loop. Users do not wait for a sequencer that is catching up, so the
// messages of a block that is due, and has not been begun, are submitted all the same.
func (s *sequencer) intake(ctx context.Context) error {
	for number := s.pace.Anchor; ; {
		number = max(number, s.pace.NumberAt(time.Now().Add(-maxLag))) + 1
		if !sleepUntil(ctx, s.pace.Due(number)) {
			return nil
		}
		r := &round{sequencer: s}
		r.block.Number = number
		if quota := r.describe(); r.claim() {
			r.submit(ctx, quota, true)
			s.mu.Lock()
			if number > s.node.Head().Number {
				s.waiting[number] = r
			}
			s.mu.Unlock()
		}
	}
}

// gather fills the block with valid bundles: those waiting for it, unless a notice or a rewind has come since.
func (r *round) gather(ctx context.Context, quota int) {
	r.mu.Lock()
	waiting, heard := r.waiting[r.block.Number], r.heard
	delete(r.waiting, r.block.Number)
	r.mu.Unlock()
	if waiting != nil && len(waiting.bundles) > 0 && waiting.checkedAt >= heard && waiting.block.Layers[0] == r.block.Layers[0] {
		r.bundles, r.checkedAt = waiting.bundles, waiting.checkedAt
		return
	}
	r.submit(ctx, quota, r.claim())
}

// claim reports whether this is the first to submit messages for the block's number.
func (r *round) claim() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := r.block.Number > r.offeredThrough
	r.offeredThrough = max(r.offeredThrough, r.block.Number)
	return first
}

// submit draws bundles and has them checked. A number counts as offered once, however often it is rebuilt.
func (r *round) submit(ctx context.Context, quota int, first bool) {
	r.bundles = r.draw(ctx, quota)
	if first {
		r.recordOffered()
	}
	r.check(ctx)
}

func (r *round) recordOffered() {
	r.mu.Lock()
	timely := time.Since(r.pace.Due(r.block.Number)) <= maxLag && time.Since(r.punctualAt) < maxCatchUp+r.pace.BlockTime
	r.mu.Unlock()
	messages := 0
	for _, b := range r.bundles {
		messages += len(b.logs)
	}
	if messages = int(float64(messages) * r.overlap(r.block.Number, r.plan.Start, r.stop())); timely && messages > 0 {
		r.history.Write(&history.Offered{At: history.Now(), Messages: messages})
	}
}
