package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
)

// A derived chain's activation is in its rollup nodes' configuration, whatever the chain was added with.

// withForks begins a story in which A is derived, and was added with some activation.
func withForks(t *testing.T, added uint64, forks map[string]uint64) (n *network, v *node, op *chaintest.RollupNode) {
	n, v = alone(t, func(v *node) {
		op = v.A.ServeRollupNode(t, v.S)
		op.ScheduleForks(forks)
		a := v.follows(v.A)
		a.Derived, a.RollupNodes, a.Activation = true, []string{op.URL}, added
	})
	return n, v, op
}

func lagoonAt(time uint64) map[string]uint64 { return map[string]uint64{"lagoon_time": time} }

func tomorrow() uint64 { return uint64(time.Now().Add(24 * time.Hour).Unix()) }

// The cluster was founded from a dependency set that had no times.
func TestDerived_NoLogIsAMessageBeforeTheForkThatItsRollupNodeGives(t *testing.T) {
	eachCase(t, []string{"lagoon_time", "interop_time"}, func(t *testing.T, field string) {
		n, v, _ := withForks(t, 0, map[string]uint64{field: tomorrow()})
		a1, b1 := n.pair()
		n.derive(a1)
		n.S.Add(post(b1))
		n.keepFinalizing()
		v.neverSays(3*time.Second, "valid", a1.Message(0), api.LocalUnsafe)
		v.says(a1.Message(0), "invalid not-activated")
		v.shows("invalid", b1)
		v.shows("invalid", n.A.Add(consume(n.C.Add(hello).Message(0))))
	})
}

func TestDerived_AChainIsFollowedBeforeItsForkHasADate(t *testing.T) {
	for name, added := range map[string]uint64{"as init adds it": config.Undated, "as an earlier release did": 0} {
		t.Run(name, func(t *testing.T) {
			n, v, op := withForks(t, added, nil)
			a1, b1 := n.pair()
			n.derive(a1)
			n.keepFinalizing()
			v.shows("finalized", a1)
			v.says(a1.Message(0), "retry not-seen")
			v.neverShows(3*time.Second, "cross-unsafe", b1)
			v.outlasts(3*time.Second, b1)
			v.has(n.A, api.ProblemNoActivation)

			activation := nextSecond(n.A)
			op.ScheduleForks(lagoonAt(activation.Time))
			later := nextSecond(n.A)
			v.says(later.Message(0), "valid cross-unsafe")
			v.says(activation.Message(0), "invalid not-activated")
			v.says(a1.Message(0), "invalid not-activated")
			v.shows("invalid", b1)

			// The cluster has agreed that the fork has passed, and needs no rollup node to know it.
			refusesAll(op.Endpoint)
			v.stop()
			v.start().says(later.Message(0), "valid cross-unsafe")
			v.says(a1.Message(0), "invalid not-activated")
		})
	}
}

// The fork is moved while the rollup node is unheard, and A then builds a block between its two dates.
func TestDerived_NoMessageIsJudgedByAForkThatMayHaveBeenMoved(t *testing.T) {
	eachCase(t, []string{"earlier", "later"}, func(t *testing.T, moved string) {
		n, v, op := withForks(t, tomorrow(), lagoonAt(tomorrow()))
		soon := time.Now().Add(20 * time.Second)
		old, fork, outcome := tomorrow(), uint64(soon.Unix()), "cross-unsafe"
		if moved == "later" {
			old, fork, outcome = fork, old, "invalid"
		}
		op.ScheduleForks(lagoonAt(old))
		early := nextSecond(n.A).Message(0)
		v.says(early, "invalid not-activated")
		v.neverSays(3*time.Second, "valid", early, api.LocalUnsafe)

		refusesAll(op.Endpoint)
		op.ScheduleForks(lagoonAt(fork))
		time.Sleep(time.Until(soon))
		nextSecond(n.A)
		between := nextSecond(n.A)
		b1 := n.B.Add(consume(between.Message(0)))
		v.neverSays(2*time.Second, "valid", between.Message(0), api.LocalUnsafe)
		v.neverSays(2*time.Second, "invalid", between.Message(0), api.LocalUnsafe)
		v.neverShows(2*time.Second, "cross-unsafe", b1)
		v.outlasts(2*time.Second, b1)

		op.Heal()
		v.shows(outcome, b1)
	})
}

func TestDerived_OneRollupNodeOfThreeSetsNoActivation(t *testing.T) {
	n, v, rollups := derived(t, 3)
	rollups[0].ScheduleForks(lagoonAt(tomorrow()))
	v.stop()
	v.start()
	a1, b1 := n.pair()
	v.neverSays(4*time.Second, "invalid", a1.Message(0), api.LocalUnsafe)
	v.shows("cross-unsafe", b1)
}
