package safety_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// scrambler fills in every field of a record, by its type and its name, mostly with what a state really has.
// So it knows each kind of record, even one that is added later.
type scrambler struct {
	*rand.Rand
	state *safety.State
	// chain is the one that the last field named.
	chain int
}

func oneOf[T any](s *scrambler, all ...T) T { return all[s.IntN(len(all))] }

func (s *scrambler) block() safety.Block {
	c := s.state.Chain(s.chain)
	final := c.Height(api.Finalized)
	return c.At(oneOf(s, c.Top(), c.Posted(), min(c.Matched()+1, c.Top()), final+s.Uint64N(c.Top()-final+1)))
}

func (s *scrambler) number(field string) uint64 {
	c := s.state.Chain(s.chain)
	head, _, _ := s.state.SettlementHeads()
	isOdd := s.IntN(12) == 0
	switch {
	case isOdd && field != "NoticeBase": // That is the time of a restore, and the notices count on from it.
		return oneOf[uint64](s, math.MaxUint64, math.MaxUint64-1, math.MaxInt64, math.MaxUint32, 1<<20, 0)
	case field == "Chain" || field == "Source":
		s.chain = s.IntN(len(s.state.Network().Chains))
		return uint64(s.chain)
	case field == "Revision":
		return c.Revision()
	}
	return oneOf(s, 0, 1, s.Uint64N(8), s.block().Number, s.block().Number+1, s.block().Time, head.Number, s.state.LatestNotice(), 256)
}

// known returns a value of one of the types that name things, or nil.
func (s *scrambler) known(t reflect.Type) any {
	head, final, _ := s.state.SettlementHeads()
	switch t {
	case reflect.TypeFor[api.Block]():
		return oneOf(s, s.block().Block, s.block().Block, s.block().Block, head, head, final, api.Block{})
	case reflect.TypeFor[common.Hash]():
		return oneOf(s, s.block().Hash, s.block().Hash, common.Hash{byte(s.IntN(3))})
	case reflect.TypeFor[message.ChainID]():
		s.chain = s.IntN(len(s.state.Network().Chains))
		return oneOf(s, s.state.Chain(s.chain).ID(), s.state.Chain(s.chain).ID(), message.ChainID{}, idOf(s.IntN(6)))
	case reflect.TypeFor[safety.Basis]():
		return s.state.Basis(s.chain)
	case reflect.TypeFor[safety.Rules]():
		return safety.Rules(s.IntN(int(safety.LatestRules) + 1)) // Later rules are meant to stop a validator.
	}
	return nil
}

func (s *scrambler) fill(v reflect.Value, field string) {
	if known := s.known(v.Type()); known != nil && (s.IntN(12) > 0 || v.Kind() != reflect.Struct) {
		v.Set(reflect.ValueOf(known))
		return
	}
	switch v.Kind() { //nolint:exhaustive // RLP has no other.
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Field(i).CanSet() {
				s.fill(v.Field(i), v.Type().Field(i).Name)
			}
		}
	case reflect.Pointer:
		if s.IntN(3) > 0 {
			v.Set(reflect.New(v.Type().Elem()))
			s.fill(v.Elem(), field)
		}
	case reflect.Slice:
		if n := s.IntN(3); n > 0 {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
			for i := range n {
				s.fill(v.Index(i), field)
			}
		}
	case reflect.Array:
		s.fill(v.Index(0), field)
	case reflect.Bool:
		v.SetBool(s.IntN(3) == 0)
	case reflect.String:
		v.SetString(oneOf(s, "", "a", "b", "admin", "halt"))
	default:
		v.SetUint(s.number(field))
	}
}

// scramble applies a run of records to a state.
func scramble(t reporter, state *safety.State, seed uint64) {
	s := &scrambler{Rand: rand.New(rand.NewPCG(seed, 0)), state: state}
	for range 200 {
		kind := oneOf(s, safety.RecordKinds...)
		// These end most others for the rest of the run.
		isWeighty := kind == reflect.TypeFor[safety.Restored]() || kind == reflect.TypeFor[safety.Abandon]()
		if kind == nil || (isWeighty && s.IntN(10) > 0) {
			continue
		}
		value := reflect.New(kind)
		s.fill(value.Elem(), "")
		data := safety.Encode(&safety.Dated{Record: value.Interface().(safety.Record), UnixMilli: s.number("")})
		record, err := safety.Decode(data)
		if err != nil {
			continue // No validator appends it.
		}
		if !bytes.Equal(safety.Encode(record), data) {
			t.Fatalf("%+v does not come back as it was", value)
		}
		s.state = survives(t, s.state, record)
		if confirmation := s.state.Confirmation(); confirmation != nil && s.IntN(4) == 0 {
			s.state = survives(t, s.state, confirmation)
		}
	}
}

// busyDerivedState has derived chains with some blocks, under the latest rules.
func busyDerivedState(t reporter) *safety.State {
	h := &harness{world: world{byName: map[string]*block{}}, t: t, state: new(safety.State)}
	network := &safety.Network{Settlement: h.build(settlementChain, nil, 0).spec()}
	for i := range 3 {
		spec := h.build(i, nil, 0).spec()
		spec.Derived = i > 0
		network.Chains = append(network.Chains, spec)
	}
	state, err := h.state.Apply(network)
	for i := uint32(0); err == nil && i < 3; i++ {
		state = state.WithLatestRules(0)
		c := state.Chain(int(i))
		headers := []safety.Header{{Hash: common.Hash{1, byte(i)}, Time: 2}, {Hash: common.Hash{2, byte(i)}, Time: 4}}
		state, err = state.Apply(&safety.Head{Chain: i, Revision: c.Revision(), Base: c.At(c.Top()).Block, Headers: headers})
	}
	if err != nil {
		t.Fatalf("%v", err)
	}
	return state
}

// A record that made the core panic would stop every validator, at every start.
func FuzzRecordsOfEveryKind(f *testing.F) {
	states := []*safety.State{busyScript(f).state, busyDerivedState(f)}
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) { scramble(t, states[seed%2], seed) })
}
