package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

// The benchmarks' validators run in the same process, and hash each claim as a real one does.

// BenchmarkBlock checks the messages of the busiest chain's block.
func BenchmarkBlock(b *testing.B) {
	belay := startCluster(b, 3).connect(b, client.Options{})
	checks := slices.Repeat([]api.Check{checkOf(0)}, 26_000)
	b.ReportAllocs()
	for b.Loop() {
		_, err := belay.CheckAll(b.Context(), checks)
		must(b, err)
	}
}

// BenchmarkOpenLoop offers 30,000 checks a second for 2 s, to validators that
// take 1 ms to confirm a batch. Latency counts from when a check is submitted.
func BenchmarkOpenLoop(b *testing.B) {
	for name, halfway := range map[string]func(*testing.B, *validator){
		"healthy": func(*testing.B, *validator) {},
		"paused":  func(b *testing.B, v *validator) { v.pause(b) },
		"slow":    func(_ *testing.B, v *validator) { v.delay.Store(int64(200 * time.Millisecond)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				cluster := startCluster(b, 3)
				for _, v := range cluster.validators {
					v.delay.Store(int64(time.Millisecond))
				}
				took := offer(b, cluster.connect(b, client.Options{}), func() { go halfway(b, cluster.validators[0]) })
				for unit, rank := range map[string]int{"p50-ms": len(took) / 2, "p99-ms": len(took) * 99 / 100, "max-ms": len(took) - 1} {
					b.ReportMetric(took[rank].Seconds()*1000, unit)
				}
				requests := 0
				for _, v := range cluster.validators {
					requests += len(v.asked())
				}
				b.ReportMetric(float64(requests), "requests")
			}
		})
	}
}

// offer returns every check's latency, sorted.
func offer(b *testing.B, belay *client.Client, halfway func()) []time.Duration {
	const perSecond = 30_000
	took, check, start := make([]time.Duration, 2*perSecond), checkOf(0), time.Now()
	var waiting sync.WaitGroup
	for i := range took {
		if time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / perSecond))); i == perSecond {
			halfway()
		}
		waiting.Add(1)
		submitted := time.Now()
		belay.Submit(check, nil, func(answer api.Answer, err error) {
			defer waiting.Done()
			if took[i] = time.Since(submitted); answer != valid {
				b.Error(answer, err)
			}
		})
	}
	waiting.Wait()
	slices.Sort(took)
	return took
}
