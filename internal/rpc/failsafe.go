package rpc

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
)

// failsafeReason marks the halts that the OP Stack's failsafe begins, and its resumes.
const failsafeReason = "admin_setFailsafeEnabled"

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
	// No halt that is in force will do, as its resume may be on its way.
	number, err := s.halt(ctx, api.HaltRequest{Reason: failsafeReason, Key: "failsafe-" + rand.Text()})
	if err == nil {
		from.failsafes.Store(number, time.Now())
	}
	return nil, err
}

// clearFailsafe lifts every halt that counts as the failsafe, or none. The call names no halt, and may have been
// delayed. Its token proves nothing, as a fast clock hides a delay. Only the order of one WebSocket's calls does.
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
		if told, own := from.failsafes.Load(halt.Number); !own || told.(time.Time).After(arrived) {
			return caller.Refused("halt %d may have begun after this call was sent, so none was lifted; "+
				"lift it with admin_resume, or `belay resume %[1]d`", halt.Number)
		}
	}
	for _, halt := range halts {
		if _, err := s.resume(ctx, api.ResumeRequest{Halt: halt.Number, Reason: failsafeReason}); err != nil {
			return err
		}
	}
	return nil
}
