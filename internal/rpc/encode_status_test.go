package rpc

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func healthyStatus(chains int) (status api.Status) {
	for i := range chains {
		block := &api.Block{Number: uint64(i) << 20, Hash: common.Hash{byte(i), 0xab, 31: 1}}
		c := api.ChainStatus{ChainID: message.ChainID{31: byte(i)}, Name: fmt.Sprint("chain-", i), Posted: block}
		c.Heads, c.Agree = api.Heads{LocalUnsafe: block, CrossUnsafe: block, CrossSafe: block, Finalized: block}, 2
		for k := range 3 {
			c.Nodes = append(c.Nodes, api.NodeStatus{Name: "10.0.0.1:8545", Sequencer: k == 0, State: api.NodeHealthy, Head: block})
		}
		c.Agent = &api.AgentStatus{Name: "10.0.0.1:8550", Reached: true}
		status.Chains = append(status.Chains, c)
	}
	return status
}

// changeAField changes one value somewhere in v, so that each field of a type is reached, also one that is added later.
func changeAField(v reflect.Value, random *rand.Rand) {
	texts := []string{"", "plain", `a "quote"`, `back\slash`, "<b>", "a&b", "line\n", "né", "\u2028", "\x7f"}
	switch kind := v.Kind(); {
	case !v.CanSet():
	case (kind == reflect.Pointer || kind == reflect.Slice) && !v.IsNil() && random.IntN(4) == 0:
		v.SetZero()
	case kind == reflect.Pointer:
		changed := reflect.New(v.Type().Elem())
		if !v.IsNil() {
			changed.Elem().Set(v.Elem())
		}
		changeAField(changed.Elem(), random)
		v.Set(changed)
	case kind == reflect.Slice && v.Len() == 0:
		length := random.IntN(2)
		v.Set(reflect.MakeSlice(v.Type(), length, length))
	case kind == reflect.Slice || kind == reflect.Array:
		changeAField(v.Index(random.IntN(v.Len())), random)
	case kind == reflect.Struct:
		changeAField(v.Field(random.IntN(v.NumField())), random)
	case kind == reflect.String:
		v.SetString(texts[random.IntN(len(texts))])
	case kind == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.CanUint():
		v.SetUint(random.Uint64() >> random.IntN(64))
	}
}

func TestAStatusIsWrittenAsTheStandardLibraryWould(t *testing.T) {
	random, usual := rand.New(rand.NewPCG(1, 1)), 0
	const cases = 5000
	for range cases {
		status := healthyStatus(2)
		for range random.IntN(3) {
			changeAField(reflect.ValueOf(&status.Chains[1]).Elem(), random)
		}
		if isUsual(&status.Chains[1]) {
			usual++
		}
		changeAField(reflect.ValueOf(&status).Elem(), random)
		got, err := marshal(status)
		want, wantErr := json.Marshal(status)
		if (err == nil) != (wantErr == nil) || !bytes.Equal(got, want) {
			t.Fatalf("got %s, %v\nwant %s, %v", got, err, want, wantErr)
		}
	}
	if usual < cases/4 || usual > cases*3/4 {
		t.Errorf("%d chains of %d were usual, so one way of writing was hardly tried", usual, cases)
	}
}

func BenchmarkWriteStatus(b *testing.B) {
	status := healthyStatus(120)
	for name, write := range map[string]func(any) ([]byte, error){"library": jsonv1.Marshal, "own": marshal} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := write(status); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
