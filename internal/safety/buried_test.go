package safety_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// buries is the model's rule for one block.
func (m *model) buries(seconds uint64, b *block) bool {
	return m.settled(b.chain).extends(b) || m.liveHead(b.chain).time >= b.time+seconds
}

// compareBuried holds the cut of each chain's age to the model. It reports whether a buried block was outside its cut
// only for what it depends on.
func (h *harness) compareBuried() (heldBack bool) {
	m := h.model
	for to := range m.chains {
		age := h.state.DemandsOn(to).AgeFrom(0)
		if age == 0 {
			continue
		}
		buried := func(b *block) bool { return m.complete(b) && m.buries(h.state.AgeSeconds(age), b) }
		for i, head := range m.supported(buried) {
			h.same(fmt.Sprintf("how much of %c an age of %d s buries", 'A'+i, h.state.AgeSeconds(age)), h.state.Buried(age, i), head.number)
			if crossUnsafe := m.before[i][api.CrossUnsafe]; head != crossUnsafe {
				heldBack = heldBack || buried(crossUnsafe.ancestor(head.number+1))
			}
		}
	}
	return heldBack
}

func ageRecord(state *safety.State, ends [2]int, key common.Hash, seconds uint64) *safety.SetRoute {
	route := routeOf(ends)
	return &safety.SetRoute{Route: route, Key: key, MinAge: &seconds, After: state.RouteChanges(route, key != common.Hash{})}
}

var noKey common.Hash

func (h *harness) setAge(to int, seconds uint64) {
	h.same("the refusal of an age", h.apply(ageRecord(h.state, [2]int{everyChain, to}, noKey, seconds)), nil)
}

func (s *script) age(args []string) {
	s.setAge(0, s.number(args[0]))
	s.compareBuried()
	var names []string
	for i := range s.model.chains {
		names = append(names, nameOf(s.state.Chain(i).At(s.state.Buried(s.state.DemandsOn(0).AgeFrom(i), i)).Hash))
	}
	s.printf("old enough up to %v\n", names)
}

func keyOf(chain int) common.Hash { return common.Hash{1, byte(chain)} }

// withKeys returns a state in which each chain has its key.
func withKeys(t *testing.T, chains int) *harness {
	h := newHarness(t, chains)
	for i := range chains {
		h.same("the refusal of a key", h.apply(&safety.IssueKey{Name: fmt.Sprint(i), ChainID: idOf(i), Hash: keyOf(i)}), nil)
	}
	return h
}

func (h *harness) demands(from, to int, level api.Level, seconds uint64) {
	h.t.Helper()
	h.restart()
	demands := h.state.DemandsOn(to)
	h.same("the level and the age", fmt.Sprint(demands.From(from), h.state.AgeSeconds(demands.AgeFrom(from))), fmt.Sprint(level, seconds))
}

func (h *harness) sets(ends [2]int, key common.Hash, level api.Level, seconds *uint64) {
	h.t.Helper()
	record := ageRecord(h.state, ends, key, 0)
	record.MinLevel, record.MinAge = level, seconds
	h.same("the refusal", h.apply(record), nil)
	h.same("whether a copy is no news", errors.Is(h.apply(record), safety.ErrNoNews), true)
}

func TestTheLongestMatchingAgeAppliesAndAChangeKeepsWhatItLeavesOut(t *testing.T) {
	h, pair, toB := newHarness(t, 3), [2]int{0, 1}, [2]int{everyChain, 1}
	h.sets(pair, noKey, 0, new(uint64(12)))
	h.sets(toB, noKey, 0, new(uint64(4)))
	h.demands(0, 1, api.CrossUnsafe, 12)
	h.demands(2, 1, api.CrossUnsafe, 4)
	h.demands(0, 2, 0, 0)
	h.demands(0, everyChain, api.CrossUnsafe, 12)
	h.sets(pair, noKey, api.CrossSafe, nil)
	h.demands(0, 1, api.CrossSafe, 12)
	h.sets(pair, noKey, 0, new(uint64(0)))
	h.demands(0, 1, api.CrossSafe, 4)
	h.sets(pair, noKey, api.LocalUnsafe, nil)
	h.sets(toB, noKey, 0, new(uint64(0)))
	h.demands(0, 1, 0, 0)
}

func TestAKeyRaisesOnlyItsOwnChainsRoutesAndAnOperatorCanLiftThat(t *testing.T) {
	h, toB := withKeys(t, 2), [2]int{everyChain, 1}
	h.sets(toB, noKey, api.CrossSafe, new(uint64(12)))
	h.sets(toB, keyOf(1), api.LocalUnsafe, new(uint64(0)))
	h.demands(0, 1, api.CrossSafe, 12)
	h.sets(toB, keyOf(1), api.Finalized, new(uint64(30)))
	h.demands(0, 1, api.Finalized, 30)
	h.same("the operators' changes", h.state.RouteChanges(routeOf(toB), false), uint64(1))
	h.sets(toB, noKey, 0, new(uint64(6)))
	h.demands(0, 1, api.Finalized, 30)

	late := ageRecord(h.state, toB, keyOf(1), 60)
	for _, ends := range [][2]int{{1, 0}, {1, everyChain}} {
		h.same("whether another's route is refused", errors.Is(h.apply(ageRecord(h.state, ends, keyOf(1), 5)), safety.ErrInvalidRecord), true)
	}
	h.same("the revocation's refusal", h.apply(&safety.RevokeKey{Hash: keyOf(1)}), nil)
	h.same("whether a revoked key is refused", errors.Is(h.apply(late), safety.ErrInvalidRecord), true)

	h.sets(toB, noKey, 0, new(uint64(0)))
	h.demands(0, 1, api.Finalized, 0)
	h.sets(toB, noKey, api.LocalUnsafe, nil)
	h.demands(0, 1, 0, 0)
}

func TestAgesAreBoundedAndNoKeyUsesUpAnothersShare(t *testing.T) {
	const chains = safety.MaxOperatorAges + 1
	h, next := withKeys(t, chains), uint64(0)
	taken := func(to int, key common.Hash) (ages int) {
		for from := range chains {
			next++
			if err := h.apply(ageRecord(h.state, [2]int{from, to}, key, next)); err == nil {
				ages++
			} else if !errors.Is(err, safety.ErrInvalidRecord) {
				t.Fatal(err)
			}
		}
		return ages
	}
	got := []int{taken(0, keyOf(0)), taken(1, keyOf(1)), taken(2, keyOf(2)), taken(3, keyOf(3)), taken(4, noKey)}
	h.same("the ages that four keys and an operator got", got, []int{3, 3, 2, 0, 8})
	h.sets([2]int{0, 3}, keyOf(3), 0, new(uint64(1))) // An age that is in use needs no room.
	h.sets([2]int{0, 4}, noKey, 0, new(uint64(api.MaxAgeSeconds)))
	tooLong := ageRecord(h.state, [2]int{0, 4}, noKey, api.MaxAgeSeconds+1)
	h.same("whether too long an age is refused", errors.Is(h.apply(tooLong), safety.ErrInvalidRecord), true)
}

func TestAgesAndOwnSettingsNeedRules4(t *testing.T) {
	state := mustApply(t, foundedBy(t, safety.Rules3), &safety.IssueKey{Name: "a", ChainID: idOf(0), Hash: keyOf(0)})
	toA := routeOf([2]int{everyChain, 0})
	for _, record := range []*safety.SetRoute{
		{Route: toA, MinLevel: api.CrossSafe, MinAge: new(uint64(0))},
		{Route: toA, MinLevel: api.CrossSafe, Key: keyOf(0)},
	} {
		if _, err := state.Apply(record); !errors.Is(err, safety.ErrInvalidRecord) {
			t.Errorf("%+v got %v", record, err)
		}
		mustApply(t, mustApply(t, state, &safety.Activate{Rules: safety.Rules4}), record)
	}
}

// BenchmarkAges is BenchmarkCore's smallest case of 120 chains, with ages in use.
func BenchmarkAges(b *testing.B) {
	const chains = 120
	start := stalledLoad(b, chains, time.Minute, nil)
	for range 20 {
		start.round()
	}
	for _, ages := range []int{0, 1, safety.MaxOperatorAges, safety.MaxOperatorAges + safety.MaxKeyAges} {
		l := *start
		for k := range ages {
			key := noKey
			if k >= safety.MaxOperatorAges {
				key = keyOf(k)
				l.apply(&safety.IssueKey{Name: fmt.Sprint(k), ChainID: idOf(k), Hash: key})
			}
			l.apply(ageRecord(l.state, [2]int{everyChain, k}, key, uint64(12+2*k)))
		}
		if ages > 0 && slices.Contains([]uint64{l.state.Chain(0).Posted(), l.state.Chain(0).Top()}, l.state.Buried(1, 0)) {
			b.Fatal("the age decides nothing")
		}
		b.Run(fmt.Sprint("ages=", ages, "/block"), func(b *testing.B) { benchmarkBlock(b, l) })
		b.Run(fmt.Sprint("ages=", ages, "/cascade"), func(b *testing.B) { benchmarkCascade(b, l) })
	}
}
