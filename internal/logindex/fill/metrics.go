package fill

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	pushesTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "belay_index_pushes_total", Help: "Blocks pushed to a peer: sent, failed, or dropped because it was behind.",
	}, []string{"outcome"})
	fetchSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "belay_index_fetch_seconds", Help: "Time to fetch a missing block from a peer or its chain, or a page from the archive.",
		Buckets: prometheus.ExponentialBuckets(0.001, 3, 9),
	}, []string{"lane", "from"})
	fetchFailuresTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "belay_index_fetch_failures_total", Help: "Fetches that neither a peer nor the chain answered.",
	}, []string{"lane"})
	turnedAwayTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "belay_index_turned_away_total", Help: "Requests for a missing block that found their lane full.",
	}, []string{"lane"})
)
