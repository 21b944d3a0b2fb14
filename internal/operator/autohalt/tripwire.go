// Package autohalt decides when a cluster should halt by itself.
//
// It looks only at the agreed state, and tells time by the chains' timestamps. So
// every validator trips at the same notice, however late it applies the log, and
// one that restarts before the halt is agreed trips again as it replays the log. So no
// checkpoint is saved while a halt is due, and the rollbacks that one holds are counted again.
package autohalt

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
)

const keyPrefix = "auto-halt-notice-"

// Tripwire holds notices against an operator's limits.
type Tripwire struct {
	limits config.AutoHalt
	// due is the halt that is called for and has not begun, or nil.
	due *latest.Value[*api.HaltRequest]

	mu sync.Mutex
	// recent has the rollbacks within the span, oldest first. It never reaches the limit.
	recent []rollback
}

type rollback struct {
	fault api.ChainBlock
	at    time.Time
}

// New returns a tripwire, which never trips if the limits are zero.
func New(limits config.AutoHalt) *Tripwire {
	return &Tripwire{limits: limits, due: latest.New[*api.HaltRequest](nil)}
}

// Observe is given each change of the agreed state, in order. While an automatic halt
// is due or in force it counts nothing, so that one incident takes one resume.
func (t *Tripwire) Observe(before, after *safety.State) {
	if t.limits == (config.AutoHalt{}) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.ContainsFunc(after.HaltsInForce(), automatic) {
		t.recent = nil
		t.due.Store(nil)
		return
	}
	notices, _ := after.Notices(before.LatestNotice())
	for _, notice := range notices {
		if t.Due() != nil {
			return
		}
		if reason := t.judge(notice, chainTime(after, notice)); reason != "" {
			t.recent = nil
			t.due.Store(&api.HaltRequest{Key: fmt.Sprint(keyPrefix, uint64(notice.Number)), By: "belay", Reason: reason})
		}
	}
}

// judge says which limit a notice reaches, if any.
func (t *Tripwire) judge(notice api.Notice, now time.Time) (reason string) {
	if limit, blocks := t.limits.CascadeBlocks, notice.BlocksReplaced(); limit > 0 && blocks >= limit {
		return fmt.Sprintf("notice %d replaces %d blocks, and auto_halt.cascade_blocks is %d", notice.Number, blocks, limit)
	}
	if !t.count(notice, now) {
		return ""
	}
	return fmt.Sprintf("notice %d makes %d rollbacks within %v, which is auto_halt's limit", notice.Number, len(t.recent), t.limits.Within)
}

// count notes a notice if it is of a rollback, and reports whether that reaches the limit.
func (t *Tripwire) count(notice api.Notice, now time.Time) (reached bool) {
	if t.limits.Rollbacks == 0 || notice.Cause != api.CauseRollback && notice.Cause != api.CauseSettlementConflict {
		return false
	}
	// A late block brings a further notice of the same rollback.
	t.recent = slices.DeleteFunc(t.recent, func(r rollback) bool { return now.Sub(r.at) > t.limits.Within || r.fault == notice.Fault })
	t.recent = append(t.recent, rollback{notice.Fault, now})
	return len(t.recent) >= int(t.limits.Rollbacks)
}

// Restore is given each state that comes from a checkpoint, in place of its records. It counts the rollbacks since the last automatic
// halt ended. They call for no halt by themselves: if they reach the limit, that is newer than they are.
func (t *Tripwire) Restore(state *safety.State) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var last, place uint64 // Halts' numbers leap, and a stamp counts them.
	for k, halt := range state.Halts() {
		if automatic(halt) {
			last, place = uint64(halt.Number), uint64(k+1)
		}
	}
	t.recent = nil
	notices, _ := state.Notices(state.OldestNotice() - 1)
	for _, notice := range notices {
		stamp := state.StampOf(uint64(notice.Number))
		if stamp.Halts >= place && !slices.Contains(stamp.InForce, last) && t.count(notice, chainTime(state, notice)) {
			t.recent = t.recent[1:]
		}
	}
}

func automatic(h api.Halt) bool { return strings.HasPrefix(h.Key, keyPrefix) }

func chainTime(state *safety.State, of api.Notice) time.Time {
	return time.Unix(int64(state.StampOf(uint64(of.Number)).ChainTime), 0)
}

// Due returns the halt that is called for and has not been seen to begin, or nil.
func (t *Tripwire) Due() *api.HaltRequest { return t.due.Load() }

// Await waits until a halt is due, and fails once ctx has ended.
func (t *Tripwire) Await(ctx context.Context) error {
	_, _ = t.due.Await(ctx, func(due *api.HaltRequest) bool { return due != nil })
	return ctx.Err()
}

// Done says that a halt has begun. Observe misses that if a checkpoint takes the place of its record.
func (t *Tripwire) Done(request *api.HaltRequest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.Due() == request {
		t.due.Store(nil)
	}
}
