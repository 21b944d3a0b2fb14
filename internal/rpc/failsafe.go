package rpc

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
)

// failsafeReason marks the halts that the OP Stack's failsafe begins, and its resumes.
const failsafeReason = "admin_setFailsafeEnabled"

// failsafeKey is the form of such a halt's key: the time by its caller's clock, and a random text.
const failsafeKey = "failsafe-%d-%s"

// tokenTick is the unit in which a token tells the time.
const tokenTick = time.Second

// clockSlack is how much further ahead a token must be than another to show that they are from two clocks.
const clockSlack = 2 * tokenTick

// networkHalts returns the halts in force that cover every chain. Only they count
// as the failsafe, on which a client drops all its cross-chain transactions.
func (s *Server) networkHalts(ctx context.Context) ([]api.Halt, error) {
	halts, err := s.halts(ctx)
	return slices.DeleteFunc(halts, func(halt api.Halt) bool {
		return halt.Resumed != nil || halt.Scope() != api.HaltScope{}
	}), err
}

func (s *Server) failsafeEnabled(ctx context.Context) (bool, error) {
	halts, err := s.networkHalts(ctx)
	return len(halts) > 0, err
}

func (s *Server) setFailsafe(ctx context.Context, enabled bool) (any, error) {
	from := exchangeOf(ctx).caller.proof
	if !enabled {
		return nil, s.clearFailsafe(ctx, from)
	}
	// The caller's clock has gone on since it opened a WebSocket, and may have ticked once more than that time shows.
	var age, ticks time.Duration
	if exchangeOf(ctx).caller.session != nil {
		age = time.Since(from.arrivedAt)
		ticks = age.Truncate(tokenTick) + tokenTick
	}
	// No halt that is in force will do, as its resume may be on its way.
	number, err := s.halt(ctx, api.HaltRequest{Reason: failsafeReason, Key: fmt.Sprintf(failsafeKey, from.signedAt.Add(ticks).Unix(), rand.Text())})
	if err == nil {
		from.failsafes.Store(number, time.Now())
		// The halt is in force. Its reply waits, so that the caller's next token shows a later time than any earlier one.
		sleep.For(ctx, tokenTick+ticks-age)
	}
	return nil, err
}

// clearFailsafe lifts every halt that counts as the failsafe, or none. The call names no halt, and may have been
// delayed, so it must be seen to be later than each.
func (s *Server) clearFailsafe(ctx context.Context, from *proof) error {
	if refusal := s.authorize(from, "admin_resume"); refusal != nil {
		return refusal
	}
	arrived := time.Now()
	halts, err := s.networkHalts(ctx)
	if err != nil {
		return err
	}
	for _, halt := range halts {
		told, own := from.failsafes.Load(halt.Number)
		setBefore := own && !told.(time.Time).After(arrived)
		if !setBefore && from.signedAt.Before(earliestClearing(halt, from)) {
			return Refused("halt %d may have begun after this call was sent, so none was lifted; "+
				"lift it with `belay resume %[1]d`", halt.Number)
		}
	}
	for _, halt := range halts {
		if _, err := s.resume(ctx, api.ResumeRequest{Halt: halt.Number, Reason: failsafeReason}); err != nil {
			return err
		}
	}
	return nil
}

// earliestClearing is the least time that a token must show to lift a halt unnamed. A tool may clear the failsafe
// as soon as it has set it, unless its clock is seen to be ahead of both the setter's and this one.
// Otherwise its clock is taken to be as far ahead as the listener allows.
func earliestClearing(halt api.Halt, from *proof) time.Time {
	var signed int64
	if _, err := fmt.Sscanf(halt.Key, failsafeKey, &signed, new(string)); err == nil {
		set := time.Unix(max(signed, halt.At.Unix()), 0)
		if from.signedAt.Sub(from.arrivedAt) <= max(set.Sub(halt.At), 0)+clockSlack {
			return set.Add(tokenTick)
		}
	}
	return halt.At.Add(maxTokenAge)
}
