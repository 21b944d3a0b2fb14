package digest

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	logsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "belay_digest_logs_total",
		Help: "Logs fetched and hashed: first; repeated, when another validator had done so; never_agreed; second_hashing; single_log; second_reading; or audit.",
	}, []string{"outcome"})
	unhashedTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_digest_second_hashing_failures_total",
		Help: "Times that a claim differed from a block's fingerprints, and no second validator could hash that block alike.",
	})
	mismatchesTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_digest_mismatches_total", Help: "Times that two readings of one block differed.",
	})
)
