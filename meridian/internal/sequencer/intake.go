package sequencer

import (
	"context"
	"slices"
	"time"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
)

const (
	maxLag = time.Duration(history.MaxLag) * time.Microsecond
	// maxCatchUp is how long a sequencer may stay behind its schedule. After that it is simply too
	// slow: its load no longer counts as offered, and the run is not valid.
	maxCatchUp = 20 * time.Second
	// One that a workload puts hours behind must make them up at backlogSpeed times real time.
	backlogSpeed = 10
	// These bound what a chain that is catching up submits ahead of the block in hand, beyond one block.
	blocksAhead   = 16
	messagesAhead = 2048
)

// submission is a block's messages, submitted before the sequencer has got to that block.
type submission struct {
	*round
	// afterNotice is the latest notice for this chain when they were drawn. A later one makes them stale.
	afterNotice uint64
	checked     chan struct{}
}

// intake keeps the load open-loop. Users do not wait for a sequencer that is catching up, so the
// messages of a block that is due, and has not been begun, are submitted all the same.
func (s *sequencer) intake(ctx context.Context) error {
	for number := s.pace.Anchor; ; {
		number = max(number, s.pace.NumberAt(time.Now().Add(-maxLag))) + 1
		if !sleep.Until(ctx, s.pace.Due(number)) {
			return nil
		}
		if s.claim(number) {
			s.submitAhead(ctx, number, true)
		}
	}
}

// submitAhead starts a submission. After the first, it does nothing if the block has a fresh one.
func (s *sequencer) submitAhead(ctx context.Context, number uint64, first bool) {
	r := &round{sequencer: s}
	r.block.Number = number
	quota := r.describe()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !first && r.waitingFor() != nil {
		return
	}
	next := &submission{round: r, afterNotice: s.touched, checked: make(chan struct{})}
	s.waiting[number] = next
	s.submitting.Go(func() {
		defer close(next.checked)
		r.submit(ctx, quota, first, 0)
	})
}

// waitingFor returns the block's submission, unless a notice or a rewind has come since. It needs s.mu.
func (r *round) waitingFor() *submission {
	if w := r.waiting[r.block.Number]; w != nil && w.afterNotice == r.touched && w.block.Layers[0] == r.block.Layers[0] {
		return w
	}
	return nil
}

// gather fills the block with valid bundles. A chain that is catching up has the next block's
// checked meanwhile, and while it builds this one. If blocks are small it does so for the next
// few, or far from Belay it would gain only one block in each round trip.
func (r *round) gather(ctx context.Context, quota int) {
	r.mu.Lock()
	waiting, offered := r.waitingFor(), r.offeredThrough
	r.mu.Unlock()
	last := min(offered, r.block.Number+uint64(max(1, min(blocksAhead, messagesAhead/max(quota, 1)))))
	for number := r.block.Number + 1; number <= last; number++ {
		r.submitAhead(context.WithoutCancel(ctx), number, false)
	}
	if waiting == nil {
		r.submit(ctx, quota, r.claim(r.block.Number), pooledQuotas*quota)
		return
	}
	select {
	case <-waiting.checked:
		r.bundles, r.drawnFrom, r.checkedAt = slices.Clone(waiting.bundles), waiting.drawnFrom, waiting.checkedAt
	case <-ctx.Done():
	}
}

// claim reports whether this is the first to submit messages for a block's number.
func (s *sequencer) claim(number uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	first := number > s.offeredThrough
	s.offeredThrough = max(s.offeredThrough, number)
	return first
}

// submit draws bundles and has them checked. A number counts as offered once, however often it is rebuilt.
// It adds up to so many messages from the pool.
func (r *round) submit(ctx context.Context, quota int, first bool, pooled int) {
	r.bundles, r.repeats = r.draw(ctx, quota), !first
	if first {
		r.recordOffered()
	}
	r.bundles = append(r.bundles, r.pool.take(pooled, r.isOldEnough)...)
	r.check(ctx)
}

func (r *round) recordOffered() {
	r.mu.Lock()
	mayBeBehind := max(maxCatchUp, r.plan.Workload.Network.Unposted/backlogSpeed) + r.pace.BlockTime + r.rebuildTakes
	timely := time.Since(r.pace.Due(r.block.Number)) <= maxLag && time.Since(r.punctualAt) < mayBeBehind
	r.mu.Unlock()
	messages := int(float64(r.consumedCount()) * r.overlap(r.block.Number, r.plan.Start, r.stop()))
	if timely && messages > 0 {
		r.history.Write(&history.Offered{At: history.Now(), Messages: messages})
	}
}
