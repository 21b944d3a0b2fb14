package archive

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	archiveRequestsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "belay_archive_requests_total", Help: "Requests to the archive's store: read, write, list or delete.",
	}, []string{"operation"})
	archiveFailuresTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_archive_failures_total", Help: "Requests that the archive's store refused, or did not answer in time.",
	})
	archiveDamagedTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_archive_damaged_total", Help: "Archived segments found damaged, swapped or gone, which are then written again.",
	})
)
