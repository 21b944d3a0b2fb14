package filter

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

const (
	// raisedFor is how long the failsafe stays up once a poll has seen it. That poll may be an operator's, so the time
	// spans two of op-reth's, which come each second.
	raisedFor = 2500 * time.Millisecond
	// No pool acknowledges a reply. But one that gets none leaves that connection, and may first wait for 2 s. So that
	// time begins anew at each poll until one comes on a connection that was told, and at any after over lateAfter.
	// A pool that merely polls slowly, or always connects anew, is excused after maxLatePolls.
	lateAfter, maxLatePolls = 1500 * time.Millisecond, 30
	// maxPollWait bounds a poll's wait for Belay. A poll that fails leaves the pool with its last value.
	maxPollWait = time.Second
	// retryPace is the pause after Belay has given no answer.
	retryPace = 50 * time.Millisecond
	// unpolledAfter is how long a pool with messages may go without a poll before an operator is told.
	unpolledAfter = time.Minute
	// maxAdmissions bounds the memory while notices cannot be read.
	maxAdmissions = 1 << 16
)

// failsafe decides when the pool must drop its cross-chain transactions.
//
// A review asks Belay for its halts and notices, and compares them with what was admitted. Each poll waits for a
// review that began after it arrived. So a poll that follows a notice or a halt sees it, with no delay to tune.
type failsafe struct {
	chain     message.ChainID
	blockTime time.Duration
	// These three are those constants, except in tests.
	raisedFor, lateAfter, maxPollWait time.Duration
	belay                             *client.Client
	logger                            *slog.Logger
	prompt                            latest.Prompt
	// reviewed is the last review that Belay answered, and failure is why the latest one failed, or nil.
	reviewed latest.Value[review]
	failure  latest.Value[error]
	// gate is the last that Belay gave.
	gate latest.Value[api.Gate]
	// halted is set while a halt covers every message to the chain. shown is the last poll's answer.
	halted, shown atomic.Bool

	mu sync.Mutex
	// admitted lacks those that a review has in hand.
	admitted admissions
	// inHand is set if the last review took any.
	inHand bool
	// owed is set from a raise until the next poll. The failsafe is then up until raisedUntil.
	owed        bool
	raisedUntil time.Time
	// renewals is how many more late polls may prolong the raise. It is zero once the pool has been seen to keep pace.
	renewals int
	polledAt time.Time
	// told has the connections of this raise's polls. heard is set once one of them has brought another.
	told  []string
	heard bool
	// wasLost is whether the last poll found Belay lost.
	wasLost bool
	// unpolledSince, unless zero, is the first admission since the last poll.
	unpolledSince time.Time
}

type review struct{ began, ended time.Time }

func newFailsafe(cfg *config.Agent, belay *client.Client, logger *slog.Logger) *failsafe {
	return &failsafe{
		chain: cfg.Chain, blockTime: cfg.BlockTime, raisedFor: raisedFor, lateAfter: lateAfter, maxPollWait: maxPollWait,
		belay: belay, logger: logger, prompt: latest.NewPrompt(), admitted: admissions{},
		owed: true, // Nobody knows what an earlier process admitted.
	}
}

// admit must be called before the pool gets a valid answer.
func (f *failsafe) admit(claims []message.Claim, answer api.Answer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.admitted) >= maxAdmissions {
		f.admitted, f.owed = admissions{}, true
	}
	for _, claim := range claims {
		f.admitted.add(admission{claim.ChainID, answer.Level, uint64(answer.Notice)}, claim.BlockNumber)
	}
	if len(claims) > 0 && f.unpolledSince.IsZero() {
		f.unpolledSince = time.Now()
	}
}

func (f *failsafe) raise(why string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.owed {
		f.logger.Warn("raising the pool's failsafe", "reason", why)
	}
	f.owed = true
}

func (f *failsafe) lost() bool { return time.Since(f.reviewed.Load().ended) >= f.blockTime }

func (f *failsafe) unpolled() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.unpolledSince.IsZero() && time.Since(f.unpolledSince) >= unpolledAfter
}

// poll answers admin_getFailsafeEnabled.
func (f *failsafe) poll(ctx context.Context) bool {
	arrived := time.Now()
	untilLost := f.blockTime - arrived.Sub(f.reviewed.Load().ended)
	ctx, cancel := context.WithTimeout(ctx, min(untilLost, f.maxPollWait))
	defer cancel()
	f.prompt.Send()
	_, unreviewed := f.reviewed.Await(ctx, func(r review) bool { return !r.began.Before(arrived) })

	f.mu.Lock()
	defer f.mu.Unlock()
	lost := f.lost()
	f.prolong(arrived, rpc.PeerInfoFromContext(ctx).RemoteAddr, f.owed || (lost && !f.wasLost))
	unvouched := unreviewed != nil && (f.inHand || len(f.admitted) > 0)
	raised := f.owed || lost || unvouched || f.halted.Load() || time.Now().Before(f.raisedUntil)
	f.owed, f.wasLost, f.unpolledSince = false, lost, time.Time{}
	f.shown.Store(raised)
	return raised
}

// prolong sets how long the failsafe stays up, given a poll, and whether that is the first to see a raise.
func (f *failsafe) prolong(arrived time.Time, connection string, first bool) {
	late := arrived.Sub(f.polledAt) > f.lateAfter
	f.polledAt, f.heard = arrived, f.heard || slices.Contains(f.told, connection)
	switch now := time.Now(); {
	case first:
		f.raisedUntil, f.renewals = now.Add(f.raisedFor), maxLatePolls
		f.told, f.heard = []string{connection}, false
	case (late || !f.heard) && f.renewals > 0:
		f.raisedUntil, f.renewals = now.Add(f.raisedFor), f.renewals-1
		f.told = append(f.told, connection)
	case !now.Before(f.raisedUntil):
		f.renewals = 0
	}
}

// run reviews at each poll, and four times in a block time, so that lost is true of the moment.
func (f *failsafe) run(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		err := f.review(ctx)
		if err != nil && f.failure.Load() == nil && ctx.Err() == nil {
			f.logger.Warn("the filter cannot ask Belay, and will raise the failsafe after a block time", "error", err)
		}
		f.failure.Store(err)
		if err != nil {
			sleep.For(ctx, retryPace)
			continue
		}
		f.reviewed.Store(review{began, time.Now()})
		select {
		case <-f.prompt:
		case <-time.After(max(f.blockTime/4, retryPace)):
		case <-ctx.Done():
		}
	}
}

// review takes the admissions in hand before it asks Belay, so that the gate is no older than any of them.
func (f *failsafe) review(ctx context.Context) error {
	f.mu.Lock()
	taken := f.admitted
	f.admitted, f.inHand = admissions{}, len(taken) > 0
	f.mu.Unlock()

	gate, err := f.belay.Gate(ctx, f.chain)
	var why string
	if err == nil {
		f.gate.Store(gate)
		f.noteHalt(whollyHalted(f.chain, gate))
		why, err = f.withdrawal(ctx, taken, gate)
	}
	if why != "" {
		f.raise(why)
		return nil
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	for key, block := range taken {
		if err == nil {
			key.notice = uint64(gate.Notice)
		}
		f.admitted.add(key, block)
	}
	return err
}

func whollyHalted(chain message.ChainID, gate api.Gate) bool {
	return slices.ContainsFunc(gate.Halts, func(halt api.Halt) bool { return halt.CoversAllTo(chain) })
}

func (f *failsafe) noteHalt(halted bool) {
	if wasHalted := f.halted.Swap(halted); halted && !wasHalted {
		f.raise("the chain is halted")
	}
}

// withdrawal says why some admission no longer holds. It is empty if all do, as of the gate.
func (f *failsafe) withdrawal(ctx context.Context, taken admissions, gate api.Gate) (why string, err error) {
	const noticesLost = "Belay no longer has the notices since a check"
	if why := taken.barredBy(gate, f.chain); why != "" {
		return why, nil
	}
	read, newest := taken.notices()
	if newest > uint64(gate.Notice) {
		return noticesLost, nil
	}
	for read < uint64(gate.Notice) {
		notices, err := f.belay.Notices(ctx, read)
		refusal, refused := errors.AsType[*api.Error](err)
		if tooOld := refused && refusal.Code == api.CodeCursorTooOld; err != nil && !tooOld {
			return "", err
		}
		if len(notices) == 0 {
			return noticesLost, nil
		}
		if i := slices.IndexFunc(notices, taken.undoneBy); i >= 0 {
			return fmt.Sprintf("notice %d undoes a message that was admitted", notices[i].Number), nil
		}
		read = uint64(notices[len(notices)-1].Number)
	}
	return "", nil
}
