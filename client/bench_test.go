package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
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

// agreeable calls everything valid at no cost, after a pause like a quorum's.
type agreeable struct{ rpctest.Backend }

func (*agreeable) Check(_ context.Context, b *check.Batch) {
	time.Sleep(time.Until(b.Round.Arrived.Add(time.Millisecond)))
	for i := range b.Answers {
		b.Answers[i] = valid
	}
}

// BenchmarkCarrier gives the CPU time that the client and the front door spend on a check, at steady rates.
func BenchmarkCarrier(b *testing.B) {
	door := rpctest.Open(rpctest.NewServer(new(agreeable)))
	defer door.Stop()
	cpu := func() float64 {
		var usage syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, perTick := range []int{13, 400} {
		for name, options := range carriers {
			b.Run(fmt.Sprintf("%d000/%s", perTick, name), func(b *testing.B) {
				belay := (&cluster{urls: []string{door.URL}}).connect(b, options)
				var waiting sync.WaitGroup
				tick := slices.Repeat([]client.Submission{{Check: waitingFor(85), Done: func(answer api.Answer, err error) {
					if waiting.Done(); answer != valid {
						b.Error(answer, err)
					}
				}}}, perTick)
				start, before := time.Now(), cpu()
				for i := range b.N {
					time.Sleep(time.Until(start.Add(time.Duration(i) * time.Millisecond)))
					waiting.Add(perTick)
					belay.SubmitAll(tick)
				}
				waiting.Wait()
				b.ReportMetric((cpu()-before)/float64(b.N*perTick), "cpu-ns/check")
			})
		}
	}
}
