package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// leastAge is long enough that no story reaches it by chance, and short enough that no chain freezes within it.
const leastAge = 4

func ageOf(from, to *chain, seconds hexutil.Uint64) api.RouteRequest {
	route := routeOf(from, to)
	return api.RouteRequest{From: route.From, To: route.To, MinAge: &seconds}
}

func (v *node) setAge(from, to *chain, seconds hexutil.Uint64) {
	v.t.Helper()
	must(v.t, v.admin.SetRoute(v.t.Context(), ageOf(from, to, seconds)))
}

// bury publishes a block that is some seconds later than another of its chain.
func bury(b *block, seconds uint64) *block {
	time.Sleep(time.Until(time.Unix(int64(b.Time+seconds), 0)))
	return b.Chain.Move(b.Chain.Head().ChildAt(b.Time + seconds))
}

func TestRoute_AnAgeWaitsForAStalledSourceAtADistanceAndContainsItsRollback(t *testing.T) {
	n, voters := threeVoters(t)
	voters[0].setAge(nil, n.C, leastAge)
	n.A.Pause()
	a1 := n.A.Add(hello)
	b1 := n.B.Add(consume(a1.Message(0)))
	buried := bury(b1, leastAge+1)
	for _, v := range voters {
		v.shows("cross-unsafe", buried)
		v.answers(delivery(b1, n.A), "valid cross-unsafe")
		v.answers(delivery(b1, n.C), "retry too-young") // It is old, but A1 is still A's head.
		v.answers(delivery(b1, nil), "retry too-young")
	}
	n.A.Resume()
	replace(a1)
	voters[1].told("rollback A1: A0 B0")
}

func TestRoute_AHeldCheckIsAnsweredOnceItsMessageIsOldEnoughOrPosted(t *testing.T) {
	n, v := alone(t)
	v.setAge(n.A, n.B, leastAge)
	v.setAge(n.C, n.B, api.MaxAgeSeconds)
	n.A.Pause()
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.shows("cross-unsafe", a1, c1)
	answers := make(chan string, 2)
	for _, source := range []*block{a1, c1} {
		check := delivery(source, n.B)
		check.WaitMS = hexutil.Uint64(patience.Milliseconds())
		go func() { answers <- v.ask(check) }()
	}
	v.shows("cross-unsafe", bury(a1, leastAge-1))
	v.answers(delivery(a1, n.B), "retry too-young")
	bury(a1, leastAge)
	first := <-answers
	n.S.Add(post(c1))
	if second := <-answers; first != "valid cross-unsafe" || second != "valid cross-safe" {
		t.Errorf("the age gave %s, and the posting %s", first, second)
	}
}

func TestRoute_AnOPStackCheckSaysWhenAMessageWillBeOldEnough(t *testing.T) {
	n, v := alone(t)
	v.setAge(nil, n.B, 3600)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	then := time.Unix(int64(a1.Time+3600), 0).UTC().Format(time.RFC3339)
	waitFor(t, "the time to be named", func() bool {
		err := v.client.Call(t.Context(), nil, "interop_checkAccessList",
			message.AccessList(a1.Message(0).Claim()), "unsafe", delivery(a1, n.B).Executing)
		wantCode(t, err, api.CodeRetry)
		return strings.Contains(err.Error(), "too-young") && strings.Contains(err.Error(), then)
	})
}

func TestRoute_AChainsKeySetsItsOwnAgeAndLowersNoOperators(t *testing.T) {
	n, voters := threeVoters(t)
	v := voters[1]
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	owner := v.sequencerOf(n.B)
	wantCode(t, owner.SetRoute(t.Context(), ageOf(nil, n.C, 3600)), api.CodeUnauthorized)
	wantCode(t, v.client.SetRoute(t.Context(), ageOf(nil, n.B, 3600)), api.CodeUnauthorized)
	wantCode(t, owner.SetRoute(t.Context(), ageOf(nil, nil, 3600)), api.CodeMalformed)
	v.lists(n)

	must(t, owner.SetRoute(t.Context(), ageOf(nil, n.B, 3600)))
	for _, v := range voters {
		v.answers(delivery(a1, n.B), "retry too-young")
		v.answers(delivery(a1, n.C), "valid cross-unsafe")
	}
	acts := v.acts()
	if act := acts[len(acts)-1]; act.Method != "belay_setRoute" || act.Credential != "key:sequencer-B" {
		t.Errorf("the last act is %+v", act)
	}
	v.setAge(nil, n.B, 1800)
	must(t, owner.SetRoute(t.Context(), ageOf(nil, n.B, 0)))
	v.answers(delivery(a1, n.B), "retry too-young")
	want := []api.RouteLevel{{Route: routeOf(nil, n.B), MinLevel: api.CrossUnsafe, MinAge: 1800}}
	eventually(t, "the gate's routes", fmt.Sprint(want, nil), func() string {
		gate, err := v.client.Gate(t.Context(), n.B.ID)
		return fmt.Sprint(gate.Routes, err)
	})
	v.setAge(nil, n.B, 0)
	v.answers(delivery(a1, n.B), "valid cross-unsafe")
}

func TestRoute_AnAgeOutlivesARestartAndARestoreFromTheArchivesCopy(t *testing.T) {
	v, _, backup := backedUpWithStore(t)
	n := v.network
	must(t, v.sequencerOf(n.B).SetRoute(t.Context(), ageOf(nil, n.B, 3600)))
	a1 := n.A.Add(hello)
	v.answers(delivery(a1, n.B), "retry too-young")
	v.stop()
	v.start().answers(delivery(a1, n.B), "retry too-young")
	v.stop()
	_, err := v.tryRestore(backup, "")
	must(t, err)
	v.start().confirm()
	v.resume(api.ResumeRequest{Halt: v.status().Halt.Number})
	v.answers(delivery(a1, n.C), "valid cross-unsafe")
	v.answers(delivery(a1, n.B), "retry too-young")
	n.S.Add(post(a1))
	v.answers(delivery(a1, n.B), "valid cross-safe")
}
