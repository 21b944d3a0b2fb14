package logindex

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	diskBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "belay_index_disk_bytes", Help: "Size of the log index's files.",
	})
	overBudgetBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "belay_index_over_budget_bytes", Help: "How far the log index's files exceed their budget.",
	})
	memoryBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "belay_index_memory_bytes", Help: "Size of the blocks that the log index holds in memory.",
	})
	damagedTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_index_damaged_total", Help: "Records dropped because they or their pages could not be read back.",
	})
	unwrittenTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_index_unwritten_total", Help: "Records never written because the disk was full, failing or too slow.",
	})
	prunedTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "belay_index_pruned_segments_total", Help: "Segments removed, for expiry or for room.",
	}, []string{"reason"})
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
	archiveRequestsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "belay_archive_requests_total", Help: "Requests to the archive's store: read, write, list or delete.",
	}, []string{"operation"})
	archiveFailuresTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_archive_failures_total", Help: "Requests that the archive's store refused, or did not answer in time.",
	})
	archiveDamagedTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_archive_damaged_total", Help: "Archived segments found damaged, swapped or gone, which are then written again.",
	})
	turnedAwayTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "belay_index_turned_away_total", Help: "Requests for a missing block that found their lane full.",
	}, []string{"lane"})
)
