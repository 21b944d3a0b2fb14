package stories

import (
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/testnet"
)

// stall announces the largest body allowed, and sends one byte of it.
func (v *node) stall() {
	needsRealProcesses("sockets that are abused")
	conn, err := testnet.Dial(v.config.Listen.RPC)
	must(v.t, err)
	v.t.Cleanup(func() { _ = conn.Close() })
	_, err = io.WriteString(conn, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 4194304\r\n\r\n[")
	must(v.t, err)
}

// flood sends forgeries of every kind, each different, and demands that none is valid.
func (v *node) flood(real []*block, batches int) {
	attacker, err := newClient([]string{"http://" + v.config.Listen.RPC}, client.Options{Timeout: patience})
	if err != nil {
		v.t.Error(err)
		return
	}
	defer attacker.Close()
	for range batches {
		checks := make([]api.Check, 500)
		for k := range checks {
			m := forged(real[rand.N(len(real))].Message(0))
			switch id := &m.Identifier; k % 4 {
			case 0:
				id.BlockNumber = rand.Uint64()
			case 1:
				id.LogIndex = rand.Uint32()
			case 2:
				id.ChainID = message.ChainIDFromUint64(rand.Uint64())
			}
			checks[k] = checkOf(m, api.LocalUnsafe)
		}
		answers, _ := attacker.CheckAll(v.t.Context(), checks) // Being turned away is fair.
		for _, answer := range answers {
			if answer.Verdict == api.Valid {
				v.t.Error("a forgery is valid")
				return
			}
		}
	}
}

func TestAccess_AbuseLeavesHonestAnswersRightAndMemoryBounded(t *testing.T) {
	n := newNetwork(t)
	history := grow(n.A, 200)
	n.A.Forget(history[:100]...) // Forgeries that name these set off fetches that fail.
	v := n.configure("validator-0").start()
	history = append(history, grow(n.A, 2)...)
	v.flood(history, 1)
	before := v.bytesInUse()

	for range 100 {
		v.stall()
		v.subscribe()
	}
	var attackers sync.WaitGroup
	defer attackers.Wait()
	for range 2 {
		attackers.Go(func() { v.flood(history, 40) })
	}
	var notices []string
	for range 5 {
		source, consumer := n.pair()
		v.says(history[150].Message(0), "valid finalized")
		v.says(consumer.Message(0), "valid cross-unsafe")
		replace(source)
		notices = append(notices, fmt.Sprintf("rollback %v: %v B0", source, nameOfBase(n.A, source.Parent.Block)))
		v.told(notices...)
		v.says(source.Message(0), "invalid rolled-back")
		n.B.Move(consumer.Parent)
	}
	attackers.Wait()

	// The stalled bodies alone announced 400 MiB.
	grown := v.bytesInUse() - before
	if t.Logf("memory grew by %d KiB", grown>>10); grown > 32<<20 {
		t.Fail()
	}
}
