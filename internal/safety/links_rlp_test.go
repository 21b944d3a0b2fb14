package safety

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
)

// Replicas must agree on what a record says, and on whether it can be read, beside a release that uses reflection.
func TestListsAreReadAsReflectionReadsThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	number := func() uint64 { return random.Uint64() >> random.IntN(65) }
	taken := 0
	const rounds, one = 5000, uint(1)
	for range rounds {
		links, edges := make([]Link, random.IntN(3)), make([]Edge, random.IntN(3))
		for k := range links {
			links[k] = Link{uint32(number()), api.Block{Number: number(), Hash: common.Hash{byte(k), 31: byte(number())}}}
		}
		for k := range edges {
			edges[k] = Edge{uint32(number()), uint32(number()), uint32(number()), number()}
		}
		others := [][]any{{number(), number(), number()}, {one, []any{one, common.Hash{}, one}}, {one, api.Block{}, one}, {one, one, one, one, one}}
		for _, data := range [][]byte{mustRLP(links), mustRLP(edges), mustRLP(others[random.IntN(len(others)):][:1])} {
			if random.IntN(2) == 0 {
				data[random.IntN(len(data))] += byte(random.IntN(5) - 2)
			}
			if readAlike[Links](t, data) || readAlike[Edges](t, data) {
				taken++
			}
		}
	}
	if taken < rounds || taken > 5*rounds/2 {
		t.Errorf("%d lists of %d could be read, so one outcome was hardly tried", taken, 3*rounds)
	}
}

func readAlike[List ~[]T, T comparable](t *testing.T, data []byte) (taken bool) {
	var got List
	var want []T
	err, wantErr := rlp.DecodeBytes(data, &got), rlp.DecodeBytes(data, &want)
	if (err == nil) != (wantErr == nil) || (err == nil && (!slices.Equal(got, want) || (got == nil) != (want == nil))) {
		t.Fatalf("%x gives %v, %v; want %v, %v", data, got, err, want, wantErr)
	}
	return err == nil
}
