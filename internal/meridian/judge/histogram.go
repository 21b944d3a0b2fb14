package judge

import (
	"maps"
	"math"
	"slices"
)

// bucketRatio is how much wider each bucket is than the last.
const bucketRatio = 1.01

// A histogram counts delays, in bounded memory.
type histogram struct {
	Buckets map[int]int64
	Count   int64
	Max     moment
}

func newHistogram() *histogram { return &histogram{Buckets: map[int]int64{}} }

func (h *histogram) observe(delay moment) {
	h.Buckets[int(math.Ceil(math.Log(float64(max(delay, 1)))/math.Log(bucketRatio)))]++
	h.Count++
	h.Max = max(h.Max, delay)
}

func (h *histogram) add(other *histogram) {
	addCounts(h.Buckets, other.Buckets)
	h.Count += other.Count
	h.Max = max(h.Max, other.Max)
}

func (h *histogram) latency() Latency {
	buckets := slices.Sorted(maps.Keys(h.Buckets))
	quantile := func(q float64) float64 {
		left := int64(math.Ceil(q * float64(h.Count)))
		for _, bucket := range buckets {
			if left -= h.Buckets[bucket]; left <= 0 {
				return milliseconds(min(moment(math.Ceil(math.Pow(bucketRatio, float64(bucket)))), h.Max))
			}
		}
		return 0
	}
	return Latency{h.Count, quantile(0.5), quantile(0.99), quantile(0.999), milliseconds(h.Max)}
}

// histograms has a histogram for each key that was used.
type histograms[K comparable] map[K]*histogram

func (hs histograms[K]) of(key K) *histogram {
	if hs[key] == nil {
		hs[key] = newHistogram()
	}
	return hs[key]
}

func (hs histograms[K]) add(others histograms[K]) {
	for key, h := range others {
		hs.of(key).add(h)
	}
}
