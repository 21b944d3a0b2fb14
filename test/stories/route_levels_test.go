package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// routeOf takes nil for every chain.
func routeOf(from, to *chain) (route api.Route) {
	if from != nil {
		route.From = from.ID
	}
	if to != nil {
		route.To = to.ID
	}
	return route
}

func (v *node) setRoute(from, to *chain, level api.Level) {
	v.t.Helper()
	route := routeOf(from, to)
	must(v.t, v.admin.SetRoute(v.t.Context(), api.RouteRequest{From: route.From, To: route.To, MinLevel: level}))
}

// delivery asks at the lowest level about a block's first log, for a chain, or for none.
func delivery(source *block, to *chain) api.Check {
	check := checkOf(source.Message(0), api.LocalUnsafe)
	check.Executing.ChainID = routeOf(nil, to).To
	return check
}

// lists waits until belay_routes gives some entries, such as "A>* cross-safe 2".
func (v *node) lists(n *network, want ...string) {
	v.t.Helper()
	names := map[message.ChainID]string{{}: "*", n.A.ID: "A", n.B.ID: "B", n.C.ID: "C"}
	eventually(v.t, "the list of routes", strings.Join(want, "\n"), func() string {
		routes, err := v.client.Routes(v.t.Context())
		if err != nil {
			return err.Error()
		}
		var lines []string
		for _, r := range routes {
			lines = append(lines, fmt.Sprintf("%s>%s %v %d", names[r.From], names[r.To], r.MinLevel, r.Exposed))
		}
		return strings.Join(lines, "\n")
	})
}

func TestRoute_TheHighestMatchingLevelAppliesAtEveryValidator(t *testing.T) {
	n, voters := threeVoters(t)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	voters[0].shows("cross-unsafe", a1, c1)
	voters[0].setRoute(n.A, n.B, api.CrossSafe)
	for _, v := range voters {
		v.answers(delivery(a1, n.B), "retry below-level")
		v.answers(delivery(a1, nil), "retry below-level")
		v.answers(delivery(a1, n.C), "valid cross-unsafe")
		v.answers(delivery(c1, n.B), "valid cross-unsafe")
	}
	v := voters[1]
	v.shows("cross-unsafe", n.B.Add(consume(a1.Message(0)))) // A route changes no block's level.

	v.setRoute(nil, n.B, api.Finalized)
	n.S.Add(post(a1))
	v.shows("cross-safe", a1)
	v.answers(delivery(a1, n.B), "retry below-level")
	v.setRoute(n.A, n.B, api.LocalUnsafe) // That leaves the wider setting.
	v.answers(delivery(a1, n.B), "retry below-level")
	voters[2].setRoute(nil, n.B, api.LocalUnsafe)
	v.answers(delivery(a1, n.B), "valid cross-safe")
}

func TestRoute_AHeldCheckIsAnsweredOnceItsRouteAllows(t *testing.T) {
	n, v := alone(t)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.shows("cross-unsafe", a1, c1)
	v.setRoute(nil, n.B, api.CrossSafe)
	answers := make(chan string, 2)
	for _, source := range []*block{a1, c1} {
		check := delivery(source, n.B)
		check.WaitMS = hexutil.Uint64(patience.Milliseconds())
		go func() { answers <- v.ask(check) }()
	}
	v.withholds(a1.Message(0), c1.Message(0))
	n.S.Add(post(a1))
	first := <-answers
	v.setRoute(nil, n.B, api.LocalUnsafe)
	if second := <-answers; first != "valid cross-safe" || second != "valid cross-unsafe" {
		t.Errorf("the posting gave %s, and the lift %s", first, second)
	}
}

func TestRoute_ALateCopyOfALiftLeavesALaterLevel(t *testing.T) {
	n, v := alone(t)
	lift := api.RouteRequest{From: n.A.ID, MinLevel: api.LocalUnsafe, After: new(hexutil.Uint64(0))}
	must(t, v.admin.SetRoute(t.Context(), lift))
	v.setRoute(n.A, nil, api.CrossSafe)
	wantCode(t, v.admin.SetRoute(t.Context(), lift), api.CodeRefused)
	v.lists(n, "A>* cross-safe 0")
}

func TestRouteOutlivesARestartACheckpointAndARestore(t *testing.T) {
	n, v := alone(t)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.shows("cross-unsafe", a1, c1)
	v.setRoute(n.A, nil, api.CrossSafe)
	_, err := v.admin.Halt(t.Context(), api.HaltRequest{Reason: "one way", From: n.C.ID, To: n.B.ID})
	must(t, err)
	bothHold := func() {
		t.Helper()
		v.answers(delivery(a1, n.B), "retry below-level")
		v.answers(delivery(c1, n.B), "retry halted")
		v.shows("cross-unsafe", c1)
		v.answers(delivery(c1, n.A), "valid cross-unsafe")
	}
	v.kill()
	v.start()
	bothHold()

	v.kill()
	whole := func(entries []*raftpb.Entry) int { return len(entries) }
	v.checkpoint(whole, func(state *safety.State) *safety.State { return state })
	v.start()
	bothHold()

	v.backUp()()
	raise := api.RouteRequest{From: n.B.ID, MinLevel: api.CrossSafe}
	// The old voters may still say valid.
	wantCode(t, v.admin.Call(t.Context(), nil, "admin_setRoute", raise), api.CodeRetry)
	v.confirm()
	v.resume(api.ResumeRequest{Halt: v.status().Halt.Number})
	bothHold()

	v.setRoute(n.C, n.A, api.CrossSafe)
	lostLift := api.RouteRequest{From: n.C.ID, To: n.A.ID, MinLevel: api.LocalUnsafe, After: new(hexutil.Uint64(1))}
	wantCode(t, v.admin.SetRoute(t.Context(), lostLift), api.CodeRefused)
}

func TestRouteThatOnlyTheArchivesCopyHasOutlivesARestore(t *testing.T) {
	v, _, backup := backedUpWithStore(t)
	v.setRoute(nil, nil, api.CrossSafe)
	passesUnstalled(t, copyTime+time.Second)
	v.kill()
	_, err := v.tryRestore(backup, "")
	must(t, err)
	v.start().lists(v.network, "*>* cross-safe 0")
}

func TestRoute_ItsHaltStopsOneDirectionAtTheGateAndForOPStackClients(t *testing.T) {
	n, v := alone(t)
	a1, b1, c1 := n.A.Add(hello), n.B.Add(hello), n.C.Add(hello)
	v.shows("cross-unsafe", a1, b1, c1)
	gives := func(source *block, on *chain, code int) {
		t.Helper()
		entries := message.AccessList()
		if source != nil {
			entries = message.AccessList(source.Message(0).Claim())
		}
		eventually(t, "the code", fmt.Sprint(code), func() string { return fmt.Sprint(v.opStackCode(entries, on)) })
	}
	decides := func(on *chain, action client.Action, halted ...message.ChainID) {
		t.Helper()
		draft := client.Draft{ChainID: on.ID, Sources: []message.ChainID{n.A.ID, n.C.ID}}
		eventually(t, "the decision", fmt.Sprint(action, halted, nil), func() string {
			d := v.client.BeforeSeal(t.Context(), draft)
			return fmt.Sprint(d.Action, d.Halted, d.Err)
		})
	}

	_, err := v.admin.Halt(t.Context(), api.HaltRequest{Reason: "one way", Key: "k", From: n.A.ID, To: n.B.ID})
	must(t, err)
	v.answers(delivery(a1, n.B), "retry halted")
	v.answers(delivery(a1, nil), "retry halted")
	for _, other := range []api.Check{delivery(a1, n.C), delivery(b1, n.A), delivery(c1, n.B), delivery(c1, nil)} {
		v.answers(other, "valid cross-unsafe")
	}
	gives(a1, n.B, api.CodeRetry)
	gives(nil, n.B, 0)
	decides(n.B, client.LeaveOut, n.A.ID)
	decides(n.C, client.Seal)

	_, err = v.admin.Halt(t.Context(), api.HaltRequest{Reason: "all to B", Key: "k", To: n.B.ID})
	must(t, err)
	gives(c1, n.B, api.CodeHalted)
	gives(nil, n.B, api.CodeHalted)
	gives(b1, n.C, 0)
	decides(n.B, client.LeaveOut, n.A.ID, n.C.ID)
	var failsafe bool
	waitFor(t, "an answer", func() bool {
		return v.client.Call(t.Context(), &failsafe, "admin_getFailsafeEnabled") == nil
	})
	if failsafe {
		t.Error("the halts of two routes count as the failsafe, which stops every chain")
	}
}

func TestRoute_MessagesAreExposedUntilTheirConsumersAreCrossSafeOrFall(t *testing.T) {
	n, voters := threeVoters(t)
	a1 := n.A.Add(hello, emit("second"))
	b1 := n.B.Add(consume(a1.Message(0)), consume(a1.Message(1)), consume(a1.Message(1)))
	c1 := n.C.Add(consume(b1.Message(0)), consume(a1.Message(0)), consume(b1.Message(1)))
	voters[0].setRoute(n.A, nil, api.CrossUnsafe)
	for _, v := range voters { // Only one of them has read each block.
		v.lists(n, "A>* cross-unsafe 4", "A>B cross-unsafe 3", "B>C local-unsafe 2", "A>C cross-unsafe 1")
	}
	v := voters[1]
	want := []api.ChainExposure{
		{ChainID: n.A.ID, Unposted: 1, Chains: 2, Blocks: 2, Messages: 6},
		{ChainID: n.B.ID, Unposted: 1, Chains: 1, Blocks: 1, Messages: 3},
		{ChainID: n.C.ID, Unposted: 1},
	}
	eventually(t, "the exposures", fmt.Sprint(want, nil), func() string {
		return fmt.Sprint(v.client.Exposures(t.Context()))
	})

	n.S.Add(post(a1), post(b1))
	v.lists(n, "B>C local-unsafe 2", "A>* cross-unsafe 1", "A>C cross-unsafe 1")
	replace(c1)
	v.lists(n, "A>* cross-unsafe 0")
}
