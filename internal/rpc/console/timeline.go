package console

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
)

const (
	pointSpan  = 10 * time.Second
	pointsKept = int(time.Hour / pointSpan)
)

// Timeline keeps the last hour of a validator's checks, so that a console that is opened
// during an incident shows how it began. It reads the metrics, and costs a check nothing.
type Timeline struct {
	// served is the points as JSON, which are encoded once however many ask.
	served atomic.Pointer[[]byte]
	points []point
	last   reading
}

// point sums up the checks of the span that ended at a time.
type point struct {
	At        time.Time               `json:"at"`
	PerSecond map[api.Verdict]float64 `json:"perSecond"`
	// P99MS is the top of the histogram's bucket that holds the 99th percentile, or of the last. It is 0 with no checks.
	P99MS float64 `json:"p99MS"`
}

// reading is the counters at one time.
type reading struct {
	at       time.Time
	checks   map[api.Verdict]float64
	requests uint64
	buckets  []bucket
}

// bucket counts the requests that took at most so long.
type bucket struct {
	seconds  float64
	requests uint64
}

// Run adds a point every few seconds, until ctx ends.
func (t *Timeline) Run(ctx context.Context, metrics prometheus.Gatherer) {
	for ; ctx.Err() == nil; sleep.For(ctx, pointSpan) {
		t.Sample(time.Now(), metrics)
	}
}

// Sample adds a point for the time since the last call. Only one goroutine may call it.
func (t *Timeline) Sample(now time.Time, metrics prometheus.Gatherer) {
	next := read(now, metrics)
	if !t.last.at.IsZero() {
		t.points = append(t.points[max(0, len(t.points)-pointsKept+1):], next.since(t.last))
		text, _ := json.Marshal(t.points) // Every number in it is finite.
		t.served.Store(&text)
	}
	t.last = next
}

// ServeHTTP serves the points, oldest first.
func (t *Timeline) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	text := []byte("[]")
	if served := t.served.Load(); served != nil {
		text = *served
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(text)
}

func read(now time.Time, metrics prometheus.Gatherer) reading {
	r := reading{at: now, checks: map[api.Verdict]float64{}}
	families, _ := metrics.Gather() // After an error, it still gives all that it could.
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			switch family.GetName() {
			case "belay_checks_total":
				for _, label := range metric.GetLabel() {
					if label.GetName() == "verdict" {
						r.checks[api.Verdict(label.GetValue())] += metric.GetCounter().GetValue()
					}
				}
			case "belay_check_duration_seconds":
				r.requests = metric.GetHistogram().GetSampleCount()
				for _, b := range metric.GetHistogram().GetBucket() {
					r.buckets = append(r.buckets, bucket{b.GetUpperBound(), b.GetCumulativeCount()})
				}
			}
		}
	}
	return r
}

func (r reading) since(earlier reading) point {
	p := point{At: r.at.UTC().Truncate(time.Second), PerSecond: map[api.Verdict]float64{}}
	for verdict, checks := range r.checks {
		p.PerSecond[verdict] = math.Round(10*(checks-earlier.checks[verdict])/r.at.Sub(earlier.at).Seconds()) / 10
	}
	requests := r.requests - earlier.requests
	for i := 0; requests > 0 && i < min(len(r.buckets), len(earlier.buckets)); i++ {
		p.P99MS = 1000 * r.buckets[i].seconds
		if 100*(r.buckets[i].requests-earlier.buckets[i].requests) >= 99*requests {
			break
		}
	}
	return p
}
