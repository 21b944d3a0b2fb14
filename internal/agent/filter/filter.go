// Package filter is the part of an agent that a stock node's pool asks about cross-chain transactions.
//
// Such a pool drops a new transaction on any error, even a retry, so the filter holds each check for as long as the
// pool will wait. The pool then trusts the answer for hours. Only the failsafe takes it back, by making the pool drop
// all its cross-chain transactions. A pool may never hear that, so the filter admits nothing unless each block also
// passes through the agent, which checks its messages again.
package filter

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/opstack"
	"github.com/meridian-network/belay/message"
)

const (
	// op-reth gives up on a check after 2 s. Belay holds it for up to maxHold, and the pool has a reply by replyWithin.
	maxHold, replyWithin = 1500 * time.Millisecond, 1800 * time.Millisecond
	maxBatchCalls        = 1000
)

// Filter serves one node's pool.
type Filter struct {
	chain    message.ChainID
	belay    *client.Client
	server   *rpc.Server
	failsafe *failsafe
	// guarded fails unless the chain's blocks pass through the agent.
	guarded func() error
	// beside is nil unless the pool gets another filter's answers.
	beside *beside

	admitted, refused atomic.Uint64
}

// New returns the filter of an agent whose configuration has one. It admits nothing while guarded fails.
func New(cfg *config.Agent, belay *client.Client, guarded func() error, logger *slog.Logger) (*Filter, error) {
	f := &Filter{
		chain: cfg.Chain, belay: belay, guarded: guarded, server: rpc.NewServer(), failsafe: newFailsafe(cfg, belay, logger),
	}
	f.server.SetBatchLimits(maxBatchCalls, 0)
	var interop, supervisor, admin any = interopMethods{f}, interopMethods{f}, adminMethods{f}
	if cfg.Filter.Beside != "" {
		f.beside = newBeside(f, cfg.Filter.Beside, logger)
		interop, supervisor = besideInterop{f.beside, "interop"}, besideInterop{f.beside, "supervisor"}
		admin = besideAdmin{f.beside}
	}
	return f, errors.Join(f.server.RegisterName("interop", interop), f.server.RegisterName("supervisor", supervisor),
		f.server.RegisterName("admin", admin))
}

// Run keeps the failsafe true until ctx ends.
func (f *Filter) Run(ctx context.Context) {
	defer f.server.Stop()
	if f.beside != nil {
		defer f.beside.other.Close()
	}
	f.failsafe.run(ctx)
}

// Evict makes the pool drop its cross-chain transactions.
func (f *Filter) Evict(why string) { f.failsafe.raise(why) }

// Report adds this part to the agent's status. It never waits.
func (f *Filter) Report(status *agentlink.Status) {
	part := &api.AgentFilter{
		Admitted: hexutil.Uint64(f.admitted.Load()), Refused: hexutil.Uint64(f.refused.Load()),
		Failsafe: f.failsafe.shown.Load(),
	}
	if b := f.beside; b != nil {
		part.Beside, part.Stricter, part.Looser = true, hexutil.Uint64(b.stricter.Load()), hexutil.Uint64(b.looser.Load())
	} else if err := f.guarded(); err != nil && f.refused.Load() > 0 {
		status.Troubles = append(status.Troubles, "its filter admits nothing, as "+err.Error())
	} else if f.failsafe.unpolled() {
		status.Troubles = append(status.Troubles, "its pool does not poll admin_getFailsafeEnabled, "+
			"and so may seal a message that was withdrawn")
	}
	if err := f.failsafe.failure.Load(); err != nil && f.failsafe.lost() {
		status.Troubles = append(status.Troubles, fmt.Sprintf("its filter cannot ask Belay: %.300v", err))
	}
	status.Parts.Filter = part
}

type (
	interopMethods struct{ filter *Filter }
	adminMethods   struct{ filter *Filter }
)

func (m adminMethods) GetFailsafeEnabled(ctx context.Context) bool {
	if err := m.filter.guarded(); err != nil {
		m.filter.Evict(err.Error())
	}
	return m.filter.failsafe.poll(ctx)
}

func (m interopMethods) CheckAccessList(
	ctx context.Context,
	entries []common.Hash,
	safety string,
	at descriptor,
) error {
	if err := m.filter.guarded(); err != nil {
		m.filter.refused.Add(1)
		return refusal{api.CodeRetry, "retry: " + err.Error()}
	}
	return m.filter.check(ctx, entries, safety, at)
}

// descriptor says where and when a transaction would execute.
type descriptor struct {
	ChainID   *message.ChainID `json:"chainID"`
	Timestamp *hexutil.Uint64  `json:"timestamp"`
	Timeout   hexutil.Uint64   `json:"timeout"`
}

// refusal is an error whose code reaches the pool.
type refusal struct {
	code int
	text string
}

func (r refusal) Error() string  { return r.text }
func (r refusal) ErrorCode() int { return r.code }

// check returns nil if the pool may take the transaction.
func (f *Filter) check(ctx context.Context, entries []common.Hash, safety string, at descriptor) error {
	err := f.ask(ctx, entries, safety, at)
	if err == nil {
		f.admitted.Add(1)
	} else {
		f.refused.Add(1)
	}
	return err
}

func (f *Filter) ask(ctx context.Context, entries []common.Hash, safety string, at descriptor) error {
	level, posted := opstack.Level(safety)
	if posted { // Only the OP Stack's own call can ask for just that, and cross-safe implies it.
		level = api.CrossSafe
	}
	claims, err := message.ParseAccessList(entries)
	switch {
	case err != nil:
		return refusal{api.CodeMalformed, err.Error()}
	case level == 0:
		return refusal{api.CodeMalformed, fmt.Sprintf("unknown safety level %.32q", safety)}
	case at.Timestamp == nil:
		return refusal{api.CodeMalformed, "a check needs an executing timestamp"}
	case at.ChainID != nil && *at.ChainID != f.chain:
		return refusal{api.CodeUnknownChain, "this is the agent of chain " + f.chain.String()}
	}
	ctx, cancel := context.WithTimeout(ctx, replyWithin)
	defer cancel()
	sources := bySource(claims)
	answers, err := f.answers(ctx, sources, api.Check{
		MinLevel: level, WaitMS: hexutil.Uint64(maxHold.Milliseconds()),
		Executing: api.Executing{ChainID: f.chain, Timestamp: *at.Timestamp, Timeout: at.Timeout},
	})
	if err != nil {
		return refusal{api.CodeRetry, "retry: Belay gave no answer: " + err.Error()}
	}
	if answer := worst(answers); answer.Verdict != api.Valid {
		wholeChain := answer.HaltedAltogether || f.failsafe.halted.Load()
		answer.HaltedAltogether = answer.Reason == api.ReasonHalted && wholeChain
		if answer.Reason == api.ReasonTooYoung {
			answer.OldEnoughAt = f.failsafe.gate.Load().OldEnoughAt(claims)
		}
		return refusal{int(opstack.Code(answer)), string(opstack.AppendMessage(nil, answer))}
	}
	for i, claims := range sources {
		f.failsafe.admit(claims, answers[i])
	}
	return nil
}

func bySource(claims []message.Claim) [][]message.Claim {
	sources := map[message.ChainID][]message.Claim{}
	for _, claim := range claims {
		sources[claim.ChainID] = append(sources[claim.ChainID], claim)
	}
	return slices.Collect(maps.Values(sources))
}

func worst(answers []api.Answer) api.Answer {
	found := answers[0]
	for _, answer := range answers {
		if found.Verdict == api.Valid || answer.Verdict == api.Invalid {
			found = answer
		}
	}
	return found
}

// answers asks Belay about each source by itself, as an answer has one level, and each route may need another.
// An empty list is a probe, which belay_check does not take: it is valid unless the chain is halted.
func (f *Filter) answers(ctx context.Context, sources [][]message.Claim, check api.Check) ([]api.Answer, error) {
	checks := slices.Repeat([]api.Check{check}, len(sources))
	for i, claims := range sources {
		checks[i].AccessList = message.AccessList(claims...)
	}
	switch len(checks) {
	case 0:
		gate, err := f.belay.Gate(ctx, f.chain)
		gate.Halts = slices.DeleteFunc(gate.Halts, func(h api.Halt) bool { return h.Key == api.SettlementUnread && h.Number == 0 })
		if whollyHalted(f.chain, gate) {
			return []api.Answer{{Verdict: api.Retry, Reason: api.ReasonHalted, HaltedAltogether: true}}, nil
		}
		return []api.Answer{{Verdict: api.Valid}}, err
	case 1: // It shares a batch with other transactions' checks.
		answer, err := f.belay.Check(ctx, checks[0])
		return []api.Answer{answer}, err
	}
	return f.belay.CheckAll(ctx, checks)
}
