package stories

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// B forges the same log of A again after each notice. A's provider may count every call.
func TestIsolation_AChainsForgeriesDoNotEachCostItsSourceAReading(t *testing.T) {
	const rounds = 8
	n, v := alone(t)
	source := n.finalize(1, hello)[0]
	v.says(source.Message(0), "valid finalized")
	n.A.Pause()
	count(v.endpoints[n.A], chaintest.Receipts)
	base := n.B.Head()
	for range rounds {
		forger := base.Child(consume(forged(source.Message(0))))
		n.B.Move(forger)
		v.shows("invalid", forger)
	}
	if readings := v.endpoints[n.A].Faulted(); readings >= rounds {
		t.Errorf("for %d forgeries, A's node served one block %d times", rounds, readings)
	}
}

// Each of B's blocks forges another log, so that no reading is of use twice.
func TestIsolation_AChainsForgeriesHaveARationOfItsSourcesReadings(t *testing.T) {
	const rounds, blocks, atOnce, perSecond = 10, 16, 32, 6
	n, v := alone(t)
	source := n.A.Add(slices.Repeat([]chaintest.Log{hello}, rounds*blocks)...)
	v.shows("cross-unsafe", source)
	var served atomic.Int64 // A goes on building, and its new blocks do not count.
	v.endpoints[n.A].Tamper(chaintest.Receipts, func(reply string) string {
		if strings.Contains(reply, source.Hash.Hex()) {
			served.Add(1)
		}
		return reply
	})
	base, began := n.B.Head(), time.Now()
	for round := range rounds {
		forgers := []*block{base}
		for k := range blocks {
			forgers = append(forgers, forgers[k].Child(consume(forged(source.Message(uint32(round*blocks+k))))))
		}
		n.B.Move(forgers[blocks])
		v.shows("invalid", forgers[1])
	}
	// The audit, and the record of transfers, may read the block too.
	readings, took := served.Load(), time.Since(began)
	if readings == 0 || float64(readings) > atOnce+perSecond*(took.Seconds()+1) {
		t.Errorf("in %v, A's node served one block %d times", took, readings)
	}
}
