package clients

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/meridian-network/belay/audit/flood"
	"github.com/meridian-network/belay/audit/record"
)

// Flood sends every validator's public listener all that it can, until the context ends: with the key of a chain's
// sequencer, or with none if that is zero. It calls bitten once for each validator, when that first turns
// a request away, and gives the number of those requests.
func (cs *Clients) Flood(ctx context.Context, keyOf record.ChainID, subscribe bool, bitten func()) (refused map[string]int, err error) {
	refused = map[string]int{}
	requests, junk := cs.floodRequests(), bytes.Repeat([]byte("["), 1<<20)
	cs.everywhere(func(c *client) {
		count, failure := c.flood(ctx, flood.Plan{Address: c.validator.RPC, Key: cs.keys[keyOf], Requests: requests, Junk: junk, Subscribe: subscribe}, bitten)
		cs.mu.Lock()
		defer cs.mu.Unlock()
		refused[c.validator.Name], err = count, errors.Join(err, failure)
	})
	return refused, err
}

func (c *client) flood(ctx context.Context, plan flood.Plan, bitten func()) (refused int, err error) {
	sender := exec.Command("/proc/self/exe", "-"+flood.Flag)
	sender.Env, sender.Stderr = append(os.Environ(), "GOMAXPROCS=2"), os.Stderr
	in, inErr := sender.StdinPipe()
	out, outErr := sender.StdoutPipe()
	if err := errors.Join(inErr, outErr, c.validator.StartBeside(sender)); err != nil {
		return 0, err
	}
	err = gob.NewEncoder(in).Encode(plan)
	context.AfterFunc(ctx, func() { in.Close() })
	first, _ := out.Read(make([]byte, 1)) // It fails if nothing is ever turned away.
	if first > 0 {
		bitten()
	}
	rest, readErr := io.Copy(io.Discard, out)
	return first + int(rest), errors.Join(err, readErr, sender.Wait())
}

// floodRequests are large batches of real checks, of forged ones that wait, and of costly reads.
func (cs *Clients) floodRequests() (bodies [][]byte) {
	const batch = 500
	head := cs.world.Now().Published[record.FirstChain]
	forged := about(head)
	forged.Messages[0].Number, forged.Wait = head.Number+1000, time.Second
	for _, call := range []object{
		{"method": "belay_check", "params": request(about(head.At(0))).Args},
		{"method": "belay_check", "params": request(forged).Args},
		{"method": "belay_status"},
		{"method": "rpc.discover"},
	} {
		call["jsonrpc"], call["id"] = "2.0", 1
		body, _ := json.Marshal(slices.Repeat([]object{call}, batch)) // It holds only what JSON can.
		bodies = append(bodies, body)
	}
	return bodies
}
