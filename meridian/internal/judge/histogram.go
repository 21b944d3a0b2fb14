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
	buckets map[int]int64
	count   int64
	max     moment
}

func newHistogram() *histogram { return &histogram{buckets: map[int]int64{}} }

func (h *histogram) observe(delay moment) { h.observeMany(delay, 1) }

func (h *histogram) observeMany(delay moment, times int64) {
	h.buckets[int(math.Ceil(math.Log(float64(max(delay, 1)))/math.Log(bucketRatio)))] += times
	h.count += times
	h.max = max(h.max, delay)
}

func (h *histogram) add(other *histogram) {
	addCounts(h.buckets, other.buckets)
	h.count += other.count
	h.max = max(h.max, other.max)
}

func (h *histogram) latency() Latency {
	buckets := slices.Sorted(maps.Keys(h.buckets))
	quantile := func(q float64) float64 {
		left := int64(math.Ceil(q * float64(h.count)))
		for _, bucket := range buckets {
			if left -= h.buckets[bucket]; left <= 0 {
				return milliseconds(min(moment(math.Ceil(math.Pow(bucketRatio, float64(bucket)))), h.max))
			}
		}
		return 0
	}
	return Latency{h.count, quantile(0.5), quantile(0.99), quantile(0.999), milliseconds(h.max)}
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
