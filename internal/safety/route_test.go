package safety_test

import (
	"errors"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// everyChain is an end that is left out, among the indexes of chains.
const everyChain = safety.AnyDestination

func routeOf(ends [2]int) api.Route {
	var ids [2]message.ChainID
	for k, end := range ends {
		if end != everyChain {
			ids[k] = idOf(end)
		}
	}
	return api.Route{From: ids[0], To: ids[1]}
}

// routesModel says what a message needs by searching every setting and halt.
type routesModel struct {
	levels map[[2]int]api.Level
	halts  map[uint64][][2]int
}

func (m routesModel) demand(from, to int) (level api.Level) {
	matches := func(ends [2]int) bool {
		return (ends[0] == everyChain || ends[0] == from) && (ends[1] == everyChain || ends[1] == to || to == everyChain)
	}
	for ends, set := range m.levels {
		if matches(ends) && set > api.LocalUnsafe {
			level = max(level, set)
		}
	}
	for _, routes := range m.halts {
		for _, ends := range routes {
			if matches(ends) {
				return safety.HaltedLevel
			}
		}
	}
	return level
}

func TestTheHighestMatchingRouteOrHaltAppliesToEachMessage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, chains := newHarness(t, 2), 2
		m := routesModel{levels: map[[2]int]api.Level{}, halts: map[uint64][][2]int{}}
		apply := func(record safety.Record) { h.same("the refusal", h.apply(record), nil) }
		ends := func() [2]int {
			end := rapid.IntRange(everyChain, chains-1)
			return [2]int{end.Draw(t, "from"), end.Draw(t, "to")}
		}
		halt := func(record *safety.Halt, routes ...[2]int) {
			record.Key = fmt.Sprint(len(h.state.Halts()))
			apply(record)
			m.halts[uint64(len(h.state.Halts()))] = routes
		}
		for range 20 {
			switch e := ends(); rapid.IntRange(0, 7).Draw(t, "action") {
			case 0:
				halt(&safety.Halt{Route: routeOf(e)}, e)
			case 1:
				halt(&safety.Halt{ChainID: routeOf(e).From}, [2]int{e[0], everyChain}, [2]int{everyChain, e[0]})
			case 2:
				for number := range m.halts {
					apply(&safety.Resume{Halt: number})
				}
				clear(m.halts)
			case 3:
				head, _, _ := h.state.SettlementHeads()
				apply(&safety.AddChain{ChainSpec: safety.ChainSpec{ID: idOf(chains)}, Through: head})
				chains++
			case 4:
				h.restart()
			default:
				changes := h.state.RouteChanges(routeOf(e), false)
				m.levels[e] = rapid.SampledFrom(api.Levels[:]).Draw(t, "level")
				apply(&safety.SetRoute{Route: routeOf(e), MinLevel: m.levels[e], After: changes})
			}
			for from := range chains {
				for to := everyChain; to < chains; to++ {
					want, route := m.demand(from, to), routeOf([2]int{from, to})
					h.same(fmt.Sprint("the demand from ", from, " to ", to), h.state.DemandsOn(to).From(from), want)
					h.same("whether that is halted", h.state.Halted(route.From, route.To), want == safety.HaltedLevel)
				}
			}
		}
	})
}

func TestADelayedRouteRecordUndoesNoLaterOne(t *testing.T) {
	h, route := newHarness(t, 2), routeOf([2]int{0, 1})
	set := func(level api.Level, after uint64) *safety.SetRoute {
		return &safety.SetRoute{Route: route, MinLevel: level, After: after}
	}
	for k, step := range []struct {
		record *safety.SetRoute
		want   error
	}{
		{set(api.CrossSafe, 0), nil},
		{set(api.CrossSafe, 0), safety.ErrNoNews},
		{set(api.CrossSafe, 1), nil}, // The operator has taken back a lift that got no reply.
		{set(api.LocalUnsafe, 1), safety.ErrStale},
		{set(api.LocalUnsafe, 3), safety.ErrStale},
		{set(0, 2), safety.ErrInvalidRecord},
		{set(safety.HaltedLevel, 2), safety.ErrInvalidRecord},
		{&safety.SetRoute{Route: routeOf([2]int{0, 2}), MinLevel: api.Finalized}, safety.ErrInvalidRecord},
	} {
		before := h.state
		if err := h.apply(step.record); !errors.Is(err, step.want) {
			t.Fatalf("step %d: got %v, want %v", k, err, step.want)
		}
		h.same("the route's level", h.state.DemandsOn(1).From(0), api.CrossSafe)
		h.same("whether the fingerprint is the same", h.state.Fingerprint() == before.Fingerprint(), step.want != nil)
		h.same("whether the demands are the same", h.state.SameDemands(before), step.want != nil)
	}
}

func TestARouteRecordFromBeforeARestoreUndoesNoLaterOne(t *testing.T) {
	route := routeOf([2]int{0, 1})
	for backedUp := range uint64(2) {
		state := newHarness(t, 2).state
		for after := range backedUp {
			state = mustApply(t, state, &safety.SetRoute{Route: route, MinLevel: api.CrossSafe, After: after})
		}
		state = mustApply(t, state, &safety.Restored{NoticeBase: 1000})
		changes := state.RouteChanges(route, false)
		state = mustApply(t, state, &safety.SetRoute{Route: route, MinLevel: api.Finalized, After: changes})
		lostLift := &safety.SetRoute{Route: route, MinLevel: api.LocalUnsafe, After: backedUp + 1}
		if _, err := state.Apply(lostLift); !errors.Is(err, safety.ErrStale) {
			t.Errorf("with %d changes in the backup, the lost log's lift got %v", backedUp, err)
		}
	}
}

// BenchmarkExposure has 120 chains that all consume from each other, with a minute of blocks unposted.
func BenchmarkExposure(b *testing.B) {
	const chains = 120
	l := newLoad(b, chains, 0)
	for range 29 {
		l.round()
	}
	digest := *l.round()[chains].(*safety.Digest)
	withCounts := len(safety.Encode(&digest))
	digest.Sources = nil
	b.Logf("a digest has %d bytes, and %d without its counts", withCounts, len(safety.Encode(&digest)))
	for name, keep := range map[string]bool{"first-tally": false, "later-tally": true} {
		b.Run(name, func(b *testing.B) {
			tallies := make([]safety.ExposedTally, chains)
			for b.Loop() {
				for i := range tallies {
					tallies[i].Count(l.state, i)
				}
				if !keep {
					clear(tallies)
				}
			}
		})
	}
	b.Run("every-chain", func(b *testing.B) {
		for b.Loop() {
			for exposure := range l.state.Exposures() {
				if exposure.Chains != chains-1 {
					b.Fatal(exposure)
				}
			}
		}
	})
}
