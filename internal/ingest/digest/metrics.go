package digest

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	logsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "belay_digest_logs_total",
		Help: "Logs fetched and hashed: first; repeated, when another validator had done so; never_agreed; second_reading; or audit.",
	}, []string{"outcome"})
	mismatchesTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_digest_mismatches_total", Help: "Times that two readings of one block differed.",
	})
)
