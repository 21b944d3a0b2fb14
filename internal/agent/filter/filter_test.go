package filter

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

var (
	chain, source, other = message.ChainIDFromUint64(901), message.ChainIDFromUint64(902), message.ChainIDFromUint64(903)
	// entries name a log of the source's block 10.
	entries = message.AccessList(message.Message{
		Identifier: message.Identifier{Position: message.Position{ChainID: source, BlockNumber: 10}},
	}.Claim())
)

type script = agenttest.Script

type rig struct {
	t      *testing.T
	belay  *agenttest.Belay
	filter *Filter
	url    string
	pool   *optest.Pool
}

// newRig starts a filter whose failsafe stays up for only one poll.
func newRig(t *testing.T, changes ...func(*config.Agent)) *rig {
	cfg := &config.Agent{Chain: chain, BlockTime: time.Hour, Filter: new(config.AgentFilter)}
	for _, change := range changes {
		change(cfg)
	}
	belay := agenttest.NewBelay(t)
	f, err := New(cfg, belay.Client, func() error { return nil }, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	f.failsafe.raisedFor, f.failsafe.maxPollWait = 0, time.Minute
	var running sync.WaitGroup
	running.Go(func() { f.Run(t.Context()) })
	t.Cleanup(running.Wait)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	running.Go(func() {
		if err := f.Serve(t.Context(), listener, f); err != nil {
			t.Error(err)
		}
	})
	url := "http://" + listener.Addr().String()
	return &rig{t, belay, f, url, optest.NewPool(t, url)}
}

func (r *rig) offer() error { return r.pool.Offer(hexutil.Bytes{2}, entries, 100) }

// admit returns once the pool holds a transaction.
func (r *rig) admit() {
	r.t.Helper()
	eventually.Holds(r.t, "the failsafe falls", func() bool { return !r.raised() })
	eventually.Succeeds(r.t, func() error { r.pool.Poll(); return r.offer() })
}

// raised polls with no timeout, so that a slow machine cannot change the answer.
func (r *rig) raised() bool { return r.filter.failsafe.poll(context.Background()) }

func (r *rig) status() (status agentlink.Status) {
	r.filter.Report(&status)
	return status
}

func fall(chain message.ChainID, first uint64) api.Fall {
	return api.Fall{ChainID: chain, FirstReplaced: &api.Block{Number: first}}
}

func TestTheVeryNextPollSeesWhatTouchesAnAdmittedMessage(t *testing.T) {
	halt := func(h api.Halt) func(*script) { return func(s *script) { s.Gate.Halts = []api.Halt{h} } }
	route := func(from message.ChainID, level api.Level) func(*script) {
		return func(s *script) { s.Gate.Routes = []api.RouteLevel{{Route: api.Route{From: from}, MinLevel: level}} }
	}
	lower := func(heads api.Heads) func(*script) {
		return func(s *script) { s.Notify(api.Fall{ChainID: source, New: heads}) }
	}
	nine, ten := &api.Block{Number: 9}, &api.Block{Number: 10}
	for _, c := range []struct {
		name    string
		touches bool
		event   func(*script)
	}{
		{"its block falls", true, func(s *script) { s.Notify(fall(other, 1)); s.Notify(fall(source, 10)) }},
		{"a later block falls", false, func(s *script) { s.Notify(fall(source, 11)) }},
		{"another chain falls", false, func(s *script) { s.Notify(fall(other, 1)) }},
		{"its level falls", true, lower(api.Heads{CrossUnsafe: nine})},
		{"a higher level falls", false, lower(api.Heads{CrossUnsafe: ten, CrossSafe: nine})},
		{"the cluster loses its notices", true, func(s *script) { s.Notices = nil }},
		{"all is halted", true, halt(api.Halt{})},
		{"its source is halted", true, halt(api.Halt{ChainID: source})},
		{"its route is halted", true, halt(api.Halt{From: source, To: chain})},
		{"the way back is halted", false, halt(api.Halt{From: chain, To: source})},
		{"another chain is halted", false, halt(api.Halt{ChainID: other})},
		{"its route needs more", true, route(source, api.CrossSafe)},
		{"its route needs what it has", false, route(source, api.CrossUnsafe)},
		{"another route needs more", false, route(other, api.CrossSafe)},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newRig(t)
			r.belay.With(func(s *script) { s.Notify(fall(source, 1)) }) // This one is older than the check.
			r.admit()
			if r.raised() {
				t.Fatal("the failsafe is up for nothing")
			}
			r.belay.With(c.event)
			if got := r.raised(); got != c.touches {
				t.Errorf("the failsafe is %t", got)
			}
		})
	}
}

func TestOnlyAHaltOfTheWholeChainKeepsTheFailsafeUp(t *testing.T) {
	for halted, code := range map[message.ChainID]int{source: api.CodeRetry, chain: api.CodeHalted} {
		t.Run(halted.String(), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.admit()
			r.belay.With(func(s *script) {
				s.Gate.Halts, s.Answer = []api.Halt{{ChainID: halted}}, api.Answer{Verdict: api.Retry, Reason: api.ReasonHalted}
			})
			if first, second := r.raised(), r.raised(); !first || second != (halted == chain) {
				t.Errorf("two polls give %t and %t", first, second)
			}
			eventually.Holds(t, fmt.Sprint("a check gets ", code), func() bool { return codeOf(r.offer()) == code })
			r.belay.With(func(s *script) { s.Gate.Halts = nil })
			if r.raised() {
				t.Error("the failsafe is up after the resume")
			}
		})
	}
}

func codeOf(err error) int {
	if refusal, refused := errors.AsType[rpc.Error](err); refused {
		return refusal.ErrorCode()
	}
	return 0
}

func TestAnAnswerThatANoticeOvertookRaisesTheFailsafe(t *testing.T) {
	r := newRig(t)
	r.belay.With(func(s *script) { s.Notify(fall(source, 10)) })
	eventually.Holds(t, "the failsafe falls", func() bool { return !r.raised() })
	claims, _ := message.ParseAccessList(entries)
	r.filter.failsafe.admit(claims, api.Answer{Verdict: api.Valid, Level: api.CrossUnsafe, Notice: 0})
	if !r.raised() {
		t.Error("the pool keeps the message")
	}
}

func TestAfterAStartThePoolIsEmptiedEvenIfAnOperatorPollsFirst(t *testing.T) {
	r := newRig(t)
	r.filter.failsafe.raisedFor = time.Hour
	eventually.Succeeds(t, r.offer)
	eventually.Holds(t, "Belay is heard", func() bool { return !r.filter.failsafe.lost() })
	if !r.raised() {
		t.Error("the first poll finds the failsafe down")
	}
	eventually.Holds(t, "the pool is emptied", func() bool { return r.pool.Poll() && len(r.pool.Pending()) == 0 })
}

func TestLosingBelayForABlockTimeRaisesTheFailsafe(t *testing.T) {
	const blockTime = 300 * time.Millisecond
	r := newRig(t, func(cfg *config.Agent) { cfg.BlockTime = blockTime })
	r.admit()
	r.belay.Intercept(optest.Down)
	eventually.Holds(t, "the status has a trouble", func() bool { return len(r.status().Troubles) == 1 })
	if first, second := r.raised(), r.raised(); !first || !second || !r.status().Parts.Filter.Failsafe {
		t.Error("the failsafe is not kept up")
	}
	r.belay.Intercept(nil)
	r.admit()
}

func TestACheckIsHeldThroughARetry(t *testing.T) {
	r := newRig(t)
	var asked atomic.Int64
	r.belay.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if c.Method == "belay_check" && asked.Add(1) == 1 {
			return api.Answer{Verdict: api.Retry, Reason: api.ReasonNotSeen}, nil
		}
		return next(c)
	})
	eventually.Succeeds(t, func() error { asked.Store(0); return r.offer() })
	r.belay.With(func(s *script) {
		want := api.Executing{ChainID: chain, Timestamp: 100, Timeout: 7200}
		if got := s.Checks[0]; got.Executing != want || got.MinLevel != api.CrossUnsafe {
			t.Errorf("Belay was asked %+v", got)
		}
	})
}

func TestRefusalsHaveTheOPStacksCodes(t *testing.T) {
	r := newRig(t)
	r.belay.With(func(s *script) { s.Answer = api.Answer{Verdict: api.Invalid, Reason: api.ReasonNoSuchLog} })
	at, pool := map[string]string{"timestamp": "0x1"}, optest.Dial(t, r.url)
	for _, c := range []struct {
		code   int
		params []any
	}{
		{api.CodeInvalid, []any{entries, "unsafe", at}},
		{api.CodeMalformed, []any{entries[:1], "unsafe", at}},
		{api.CodeMalformed, []any{entries, "sound", at}},
		{api.CodeMalformed, []any{entries, "safe", map[string]string{}}},
		{api.CodeUnknownChain, []any{entries, "safe", map[string]string{"timestamp": "0x1", "chainID": "7"}}},
	} {
		eventually.Holds(t, fmt.Sprint(c.params, " gets ", c.code), func() bool {
			return codeOf(pool.Call(nil, "supervisor_checkAccessList", c.params...)) == c.code
		})
	}
}

func TestBesideAnotherFilterThePoolGetsThatOnesAnswers(t *testing.T) {
	var refuses atomic.Bool
	existing := optest.Serve(t, func(c optest.Call) (any, error) {
		if c.Method == "interop_checkAccessList" && refuses.Load() {
			return nil, &api.Error{Code: -320900, Message: "no"}
		}
		return false, nil
	})
	r := newRig(t, func(cfg *config.Agent) { cfg.Filter.Beside = existing.URL })
	pool, want := optest.Dial(t, r.url), api.AgentFilter{Beside: true}
	offer := func(code int, counts ...*hexutil.Uint64) {
		t.Helper()
		err := pool.Call(nil, "interop_checkAccessList", entries, "unsafe", map[string]string{"timestamp": "0x1"})
		if codeOf(err) != code {
			t.Errorf("the pool got %v", err)
		}
		for _, count := range counts {
			*count++
		}
		eventually.Holds(
			t,
			fmt.Sprintf("the counts are %+v", want),
			func() bool { return *r.status().Parts.Filter == want },
		)
	}
	offer(0, &want.Admitted)
	refuses.Store(true)
	offer(-320900, &want.Admitted, &want.Looser)
	r.belay.With(func(s *script) { s.Answer = api.Answer{Verdict: api.Invalid, Reason: api.ReasonNoSuchLog} })
	offer(-320900, &want.Refused)
	refuses.Store(false)
	offer(0, &want.Refused, &want.Stricter)
	if r.pool.Poll() {
		t.Error("the pool got the agent's own failsafe")
	}
}

// An answer has the lowest level among its messages, which may be below what one source's route needs.
func TestATransactionWithTwoSourcesIsHeldToEachOnesLevel(t *testing.T) {
	r := newRig(t)
	var otherMessage message.Message
	otherMessage.Identifier.ChainID = other
	r.belay.With(func(s *script) {
		s.Gate.Routes = []api.RouteLevel{{Route: api.Route{From: source}, MinLevel: api.CrossSafe}}
	})
	r.belay.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if c.Method == "belay_check" && slices.Equal(optest.Param[api.Check](c, 0).AccessList, entries) {
			return api.Answer{Verdict: api.Valid, Level: api.CrossSafe}, nil
		}
		return next(c)
	})
	check := func() error {
		both := slices.Concat(entries, message.AccessList(otherMessage.Claim()))
		return r.filter.check(t.Context(), both, "cross-unsafe", descriptor{Timestamp: new(hexutil.Uint64(100))})
	}
	eventually.Holds(t, "the failsafe falls", func() bool { return !r.raised() })
	if eventually.Succeeds(t, check); r.raised() {
		t.Error("a sound transaction has emptied the pool")
	}
	r.belay.With(func(s *script) { s.Answer = api.Answer{Verdict: api.Invalid, Reason: api.ReasonRolledBack} })
	if check() == nil {
		t.Error("a transaction was admitted for one of its two messages")
	}
}

func TestAnotherFilterGetsThePoolsOwnMethod(t *testing.T) {
	other := optest.Serve(t, func(c optest.Call) (any, error) {
		if c.Method != "supervisor_checkAccessList" {
			return nil, optest.ErrNoMethod
		}
		return nil, nil
	})
	r := newRig(t, func(c *config.Agent) { c.Filter.Beside = other.URL })
	at := map[string]string{"timestamp": "0x64"}
	if err := optest.Dial(t, r.url).Call(nil, "supervisor_checkAccessList", entries, "cross-unsafe", at); err != nil {
		t.Errorf("the pool is refused: %v", err)
	}
}

func TestASenderWhoseMessageIsTooYoungIsToldWhenToTry(t *testing.T) {
	r := newRig(t)
	r.belay.With(func(s *script) {
		s.Young = []uint64{10}
		s.Gate.Routes = []api.RouteLevel{
			{Route: api.Route{To: chain}, MinLevel: api.CrossUnsafe, MinAge: 12},
			{Route: api.Route{From: other}, MinLevel: api.CrossUnsafe, MinAge: 60},
		}
	})
	eventually.Holds(t, "the time is named", func() bool {
		r.pool.Poll()
		return strings.Contains(fmt.Sprint(r.offer()), "send the transaction again after 1970-01-01T00:00:12Z")
	})
}
