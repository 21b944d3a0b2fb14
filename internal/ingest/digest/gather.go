package digest

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/safety"
)

// When a block is rolled back just after its publication, its consumers are still being digested, by
// different validators. Each would be a notice of its own. So their refutations go to the first worker, which
// waits for the other blocks of those timestamps, and appends them all as one record and one notice.
const (
	// gatherPath takes a refutation, and replies with an index of the log by which it has been appended.
	gatherPath         = "/digest/fallen"
	maxRefutationBytes = 1 << 10
	// maxGather bounds that wait, for the blocks awaited may have nothing to do with the rollback.
	maxGather = 500 * time.Millisecond
	// gatherSpan is how many undecided blocks of each chain are looked at.
	gatherSpan  = 16
	maxGathered = 2048
)

// gather hands a refutation to the first worker, and returns once that has appended it, or has failed to.
func (d *Digester) gather(ctx context.Context, refutation *safety.Refutation) {
	first := func() (peer string) {
		if workers := d.Health.Workers(); len(workers) > 0 {
			peer = workers[0].Peer
		}
		return peer
	}
	ctx, cancel := context.WithTimeout(ctx, 2*maxGather)
	defer cancel()
	peer := first()
	if peer == "" {
		_ = submit(ctx, d.fallen, refutation) // The caller appends it if this has not.
		return
	}
	go func() {
		for first() == peer && sleep.For(ctx, planPace) {
			continue
		}
		cancel()
	}()
	reply, err := d.askPeer(ctx, peer, gatherPath, bytes.NewReader(safety.Encode(refutation)))
	if index, parseErr := strconv.ParseUint(string(reply), 10, 64); err == nil && parseErr == nil {
		_, _ = d.Replica.Reach(ctx, index)
	}
}

func (d *Digester) serveFallen(w http.ResponseWriter, r *http.Request) {
	encoded, _ := io.ReadAll(io.LimitReader(r.Body, maxRefutationBytes)) // A cut one fails to decode.
	record, _ := safety.Decode(encoded)
	if refutation, ok := record.(*safety.Refutation); !ok || submit(r.Context(), d.fallen, refutation) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(w, strconv.FormatUint(d.Replica.Load().Index, 10))
}

func (d *Digester) keepGathering(ctx context.Context) {
	var batch []finding
	var deadline <-chan time.Time
	for {
		_, changed := d.Replica.Watch()
		if len(batch) == 0 {
			changed, deadline = nil, nil
		} else if len(batch) >= maxGathered || !d.moreMayFall(batch) {
			deadline = time.After(0)
		} else if deadline == nil {
			deadline = time.After(maxGather)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case f := <-d.fallen:
			batch = append(batch, f)
		case <-deadline:
			d.reporter.append(ctx, batch)
			batch = nil
		}
	}
}

func (d *Digester) moreMayFall(batch []finding) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.planner.moreMayFall(d.Replica.Load().State, batch)
}

// moreMayFall reports whether some block with the timestamps of the refuted ones is still undecided. Only blocks from before their
// source fell are waited for, if the first refuted is one: the others, such as the source's own replacement, cannot be refuted for a second yet.
func (p *planner) moreMayFall(state *safety.State, batch []finding) bool {
	lowest, from, to, fell := map[int]uint64{}, uint64(math.MaxUint64), uint64(0), uint64(math.MaxUint64)
	for k, f := range batch {
		r := f.record.(*safety.Refutation)
		i := int(r.Chain)
		if i >= len(p.queues) || !state.Chain(i).IsLive(r.Block) {
			continue
		}
		lowest[i] = min(cmp.Or(lowest[i], r.Block.Number), r.Block.Number)
		from, to = min(from, state.Chain(i).At(r.Block.Number).Time), max(to, state.Chain(i).At(r.Block.Number).Time)
		if source, known := state.IndexOf(r.Source); known && k == 0 && p.queues[i].byID[idOf(i, r.Block)].precedes(state.Chain(source).UndoneBy(r.Lost)) {
			fell = state.Chain(source).UndoneBy(r.Lost)
		}
	}
	for i, q := range p.queues {
		c := state.Chain(i)
		if slices.ContainsFunc(q.tasks[:min(len(q.tasks), gatherSpan)], func(t *task) bool {
			undecided := c.IsLive(t.block) && !c.At(t.block.Number).Complete && t.block.Number < cmp.Or(lowest[i], math.MaxUint64)
			return undecided && from <= t.time && t.time <= to && t.precedes(fell)
		}) {
			return true
		}
	}
	return false
}

// precedes reports whether the block of a task, which may be nil, was agreed before a notice.
func (t *task) precedes(notice uint64) bool { return t != nil && t.notice != nil && *t.notice < notice }
