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
		Name: "belay_index_damaged_total", Help: "Failures to read back a record, its pages, or a whole file.",
	})
	unwrittenTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_index_unwritten_total", Help: "Records never written because the disk was full, failing or too slow.",
	})
	prunedTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "belay_index_pruned_segments_total", Help: "Segments removed, for expiry or for room.",
	}, []string{"reason"})
)
