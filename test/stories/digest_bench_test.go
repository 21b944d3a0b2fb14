package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// until asks as fast as it can, and returns how long that took.
func until(b *testing.B, what string, done func() bool) time.Duration {
	began := time.Now()
	for ; !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			b.Fatalf("%s did not come in %v", what, patience)
		}
	}
	return time.Since(began)
}

func (v *node) heads(chain int) api.Heads { return v.status().Chains[chain].Heads }

// BenchmarkBurst has 20,000 blocks arrive at once on A, each consuming its parent's log. For as long as three validators
// work through those, it times cascades from C to B, from the rival block to B's order to rebuild, and halts.
// A cascade includes the 50 ms for which a rival must stand, and the wait for a poll, as these nodes push no heads.
func BenchmarkBurst(b *testing.B) {
	const blocks = 20_000
	var cascades, halts, bursts []time.Duration
	for b.Loop() {
		n, voters := threeVoters(b)
		v, top := voters[0], n.A.Add(hello)
		for range blocks {
			top = top.Child(hello, consume(top.Message(0)))
		}
		began := time.Now()
		n.A.Move(top)
		for head := new(api.Block); head == nil || head.Number < top.Number; head = v.heads(0).CrossUnsafe {
			source := n.C.Add(hello)
			consumer := n.B.Add(consume(source.Message(0)))
			v.shows("cross-unsafe", consumer)
			replace(source)
			cascades = append(cascades, until(b, "the cascade", func() bool {
				gate, err := v.client.Gate(b.Context(), n.B.ID)
				return err == nil && gate.Rebuild != nil
			}))
			replace(consumer)
			asked := time.Now()
			halt := v.halt(source.Hash.Hex())
			halts = append(halts, time.Since(asked))
			v.resume(halt)
		}
		bursts = append(bursts, time.Since(began))
		for _, v := range voters {
			v.kill()
		}
	}
	b.ReportMetric(float64(len(cascades)), "cascades")
	b.ReportMetric(float64(slices.Max(cascades).Milliseconds()), "worst-cascade-ms")
	b.ReportMetric(float64(slices.Max(halts).Milliseconds()), "worst-halt-ms")
	b.ReportMetric(slices.Max(bursts).Seconds(), "burst-s")
}

// BenchmarkEdges has a block with 450,000 edges rise. Its digest is larger than a record may be.
func BenchmarkEdges(b *testing.B) {
	for b.Loop() {
		n, v := alone(b)
		_, b1 := n.ring(450_000, false)
		v.shows("cross-unsafe", b1)
		v.kill()
	}
}
