package digest

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/meridian-network/belay/api"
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
		snapshot, changed := d.Replica.Watch()
		if len(batch) == 0 {
			changed, deadline = nil, nil
		} else if len(batch) >= maxGathered || !moreMayFall(snapshot.State, d.beforeNotices.Load(), batch) {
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

// moreMayFall reports whether some block with the timestamps of the refuted ones is still undecided.
// If the first of those was live before its source fell, only blocks that were too are waited for: the others,
// such as the source's own replacement, cannot be refuted for a second yet.
func moreMayFall(state *safety.State, beforeNotices []*safety.State, batch []finding) bool {
	then, first := state, batch[0].record.(*safety.Refutation)
	for _, before := range beforeNotices {
		source, known := before.IndexOf(first.Source)
		if known && int(first.Chain) < len(before.Network().Chains) && before.Chain(int(first.Chain)).IsLive(first.Block) && before.Chain(source).IsLive(first.Lost) {
			then = before
		}
	}
	chains := min(len(state.Network().Chains), len(then.Network().Chains))
	lowest, from, to := map[int]uint64{}, uint64(math.MaxUint64), uint64(0)
	for _, f := range batch {
		r := f.record.(*safety.Refutation)
		if i := int(r.Chain); i < chains && state.Chain(i).IsLive(r.Block) {
			if n, known := lowest[i]; !known || r.Block.Number < n {
				lowest[i] = r.Block.Number
			}
			time := state.Chain(i).At(r.Block.Number).Time
			from, to = min(from, time), max(to, time)
		}
	}
	for i := range chains {
		c := state.Chain(i)
		for n := c.Matched() + 1; n <= min(c.Height(api.LocalUnsafe), c.Matched()+gatherSpan) && n != lowest[i]; n++ {
			if b := c.At(n); !b.Complete && from <= b.Time && b.Time <= to && then.Chain(i).IsLive(b.Block) {
				return true
			}
		}
	}
	return false
}
