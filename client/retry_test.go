package client_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/test/eventually"
)

var carriers = map[string]client.Options{"stream": {}, "JSON": {JSON: true}}

// mostAttempts is what the retry budget allows for so many checks, since some time.
func mostAttempts(checks int64, began time.Time) int64 {
	// These are the documented figures. Batches that are under way together may overdraw a little.
	const saved, perSecond, overdraft = 16_384, 2000, 2048
	// A slow machine adds hedges, which have an allowance of their own.
	hedges := 32*256 + checks/2
	return 2*checks + saved + overdraft + hedges + int64(perSecond*time.Since(began).Seconds())
}

func TestChecksThatNoValidatorCanHoldAreNotMultiplied(t *testing.T) {
	// In JSON, each pass asks once, and then asks to be held.
	perPass := map[string]int64{"stream": 1, "JSON": 2}
	for name, options := range carriers {
		t.Run(name, func(t *testing.T) {
			const checks = 10_000
			cluster, began := startCluster(t, 1), time.Now()
			cluster.validators[0].holdsNone.Store(true)
			var attempts atomic.Int64
			options.Observe = func(client.Attempt) { attempts.Add(1) }
			belay, check := cluster.connect(t, options), waitingFor(200)
			check.WaitMS = 2000
			_, _ = belay.CheckAll(t.Context(), slices.Repeat([]api.Check{check}, checks))
			if made, most := attempts.Load(), perPass[name]*mostAttempts(checks, began); made == 0 || made > most {
				t.Errorf("%d attempts were made, and %d are allowed", made, most)
			}
		})
	}
}

func TestAnOutageDoesNotMultiplyChecksAndLosesNone(t *testing.T) {
	for name, options := range carriers {
		t.Run(name, func(t *testing.T) {
			const checks = 10_000
			cluster, began := startCluster(t, 3), time.Now()
			for _, v := range cluster.validators {
				v.cutOff.Store(true)
			}
			var attempts, answered atomic.Int64
			options.Observe = func(client.Attempt) { attempts.Add(1) }
			belay, brief, patient := cluster.connect(t, options), checkOf(0), waitingFor(85)
			brief.WaitMS = 500
			_, _ = belay.CheckAll(t.Context(), slices.Repeat([]api.Check{brief}, checks))
			most := mostAttempts(checks, began)
			if t.Log(attempts.Load(), "attempts"); attempts.Load() > most {
				t.Errorf("want %d at most", most)
			}

			belay.SubmitAll(slices.Repeat([]client.Submission{{Check: patient, Done: func(answer api.Answer, _ error) {
				if answer == valid {
					answered.Add(1)
				}
			}}}, checks))
			before := attempts.Load()
			eventually.Holds(t, "the checks are refused", func() bool { return attempts.Load() >= before+checks })
			cluster.validators[2].cutOff.Store(false)
			eventually.Holds(t, "the gate and every check are answered", func() bool {
				_, err := belay.Gate(t.Context(), rpctest.Chain)
				return err == nil && answered.Load() == checks
			})
		})
	}
}

// BenchmarkOutage offers 40,000 checks a second, each with a wait, while no validator has a quorum for 5 s.
func BenchmarkOutage(b *testing.B) {
	const perTick, ticks = 40, 5000
	for b.Loop() {
		cluster := startCluster(b, 3)
		cutOff := func(is bool) {
			for _, v := range cluster.validators {
				v.cutOff.Store(is)
			}
		}
		var attempts, answered atomic.Int64
		belay := cluster.connect(b, client.Options{Observe: func(client.Attempt) { attempts.Add(1) }})
		cutOff(true)
		check, start := waitingFor(85), time.Now()
		for i := range perTick * ticks {
			time.Sleep(time.Until(start.Add(time.Duration(i/perTick) * time.Millisecond)))
			belay.Submit(check, nil, func(api.Answer, error) { answered.Add(1) })
		}
		b.ReportMetric(float64(attempts.Load())/(perTick*ticks), "attempts/check")
		cutOff(false)
		healed := time.Now()
		for answered.Load() < perTick*ticks {
			time.Sleep(time.Millisecond)
		}
		b.ReportMetric(time.Since(healed).Seconds(), "recovery-s")
	}
}
