package client

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestChecksAreWrittenAsEncodingJSONWould(t *testing.T) {
	wide := message.Message{Identifier: message.Identifier{
		Origin:   common.Address{1},
		Position: message.Position{ChainID: message.ChainID{2}, BlockNumber: 3, Timestamp: 4, LogIndex: 5},
	}}
	for _, check := range []api.Check{
		{},
		{Messages: []message.Message{{}, wide}, MinLevel: api.Finalized, WaitMS: 9},
		{AccessList: message.AccessList(wide.Claim()), Executing: api.Executing{ChainID: message.ChainIDFromUint64(6), Timestamp: 7, Timeout: 8}},
	} {
		want, _ := json.Marshal(check)
		if got := appendCheck(nil, &check, uint64(check.WaitMS)); string(got) != string(want) {
			t.Errorf(" got %s\nwant %s", got, want)
		}
	}
}

// FuzzDecodeAnswers holds the shortcut to what the long way reads.
func FuzzDecodeAnswers(f *testing.F) {
	const first = `[{"jsonrpc":"2.0","id":0,"result":{"verdict":"valid","level":"finalized","notice":"0x1"}},`
	f.Add([]byte(first + `{"jsonrpc":"2.0","id":1,"result":{"verdict":"retry","reason":"halted"}}]`))
	f.Add([]byte(first + `{"jsonrpc":"2.0","id":1,"error":{"code":-32602,"message":"no"}}]`))
	f.Fuzz(func(t *testing.T, reply []byte) {
		var memo answerMemo
		quick, long := make([]outcome, 2), make([]outcome, 2)
		quickErr, longErr := memo.decode(reply, quick), memo.decode(append([]byte(" "), reply...), long)
		if (quickErr == nil) != (longErr == nil) || quickErr == nil && !reflect.DeepEqual(quick, long) {
			t.Fatalf("%q: %v, %v; but the long way %v, %v", reply, quick, quickErr, long, longErr)
		}
	})
}

// BenchmarkEncode writes 100 checks of one message.
func BenchmarkEncode(b *testing.B) {
	check := api.Check{AccessList: message.AccessList(message.Claim{}), MinLevel: api.CrossUnsafe}
	b.Run("custom", func(b *testing.B) {
		calls := slices.Repeat([]*call{{check: check}}, 100)
		for b.Loop() {
			bodies.Put(encodeChecks(calls, 0, func(*call) time.Duration { return 0 }))
		}
	})
	b.Run("reflection", func(b *testing.B) {
		checks := slices.Repeat([]api.Check{check}, 100)
		for b.Loop() {
			_, _ = json.Marshal(checks)
		}
	})
}
