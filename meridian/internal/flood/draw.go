package flood

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/workload"
	"github.com/meridian-network/belay/message"
)

// bulkyBytes is the size from which a call ends its batch.
const bulkyBytes = 16 << 10

func request(method string, params ...any) []byte {
	text, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)}) // Plain values cannot fail.
	return text
}

// draw returns one call.
func (f *flood) draw() []byte {
	switch f.With {
	case workload.FloodChecks:
		return f.check()
	case workload.FloodReads:
		return f.read()
	}
	return junk()
}

// check asks about a message from far back to a little ahead. Half are forged. Those ahead make
// Belay doubt its nodes, and a few ask it to hold them.
func (f *flood) check() []byte {
	plan, chain, now := f.Plan, rand.IntN(len(f.Plan.Chains)), time.Now()
	pace := plan.Chains[chain]
	number := pace.NumberAt(now) + 2 - uint64(rand.IntN(4))
	if rand.IntN(4) == 0 {
		number = 1 + rand.N(number+1)
	}
	block := plan.Describe(chain, number, 0, plan.Quota(chain, number, plan.Workload.Traffic.MessagesPerSecond))
	log := block.Message(rand.IntN(block.Messages))
	log.Content += rand.N[uint64](2)
	check := api.Check{
		Messages: []message.Message{plan.Message(log)}, MinLevel: api.CrossUnsafe,
		Executing: api.Executing{ChainID: pace.ID, Timestamp: hexutil.Uint64(max(uint64(now.Unix()), block.Timestamp))},
	}
	if rand.IntN(4*batchCalls) == 0 {
		check.WaitMS = 1000
	}
	return request("belay_check", check)
}

// read favours the calls that have large replies, or that make a validator ask its nodes.
func (f *flood) read() []byte {
	pace := f.Plan.Chains[rand.IntN(len(f.Plan.Chains))]
	head, unknown := hexutil.Uint64(pace.NumberAt(time.Now())), common.BytesToHash(noise(common.HashLength))
	return pick(
		request("belay_status"), request("supervisor_syncStatus"), request("rpc.discover"), request("belay_notices", "0x0"),
		request("belay_gate", pace.ID), request("belay_exposure", pace.ID, head-1), request("belay_block", pace.ID, head+1),
		request("belay_block", pace.ID, unknown), request("belay_transaction", pace.ID, unknown))
}

// junk is mostly small, so that a flood of it reaches its rate, and now and then large or deeply nested.
func junk() []byte {
	switch rand.IntN(deckSize) {
	case 0:
		return request("belay_check", hexutil.Bytes(noise(400<<10)))
	case 1:
		return bytes.Repeat([]byte("["), 100_000)
	case 2, 3:
		return noise(200)
	}
	return pick(request("no_such_method"), request("belay_check", 7), request("belay_check", map[string]any{"accessList": []string{"0x"}}),
		request("admin_halt", struct{}{}), []byte("1"), []byte("{}"), []byte(`{"jsonrpc":"2.0","id":1}`))
}

func pick(calls ...[]byte) []byte { return calls[rand.IntN(len(calls))] }

func noise(size int) []byte {
	out := make([]byte, size)
	for i := range out {
		out[i] = byte(rand.Uint32())
	}
	return out
}
