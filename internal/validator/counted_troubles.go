package validator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/diagnosis"
)

// countersPace is how often the metrics are searched for troubles.
const countersPace = 10 * time.Second

// reportCounters lists the faults that the validator's parts only count.
func (v *Validator) reportCounters() {
	v.reportTroubles(v.diskTroubles)
	var counters diagnosis.Counters
	var found []api.Trouble
	var readAt time.Time
	v.reportTroubles(v.withOpenFiles(func() []api.Trouble {
		if now := time.Now(); now.Sub(readAt) >= countersPace {
			totals := totalsOf(prometheus.Gatherers{v.metrics.registry, prometheus.DefaultGatherer})
			found, readAt = counters.Observe(now, totals), now
		}
		return found
	}))
}

// totalsOf sums each counter and gauge over its labels.
func totalsOf(metrics prometheus.Gatherer) map[string]float64 {
	totals := map[string]float64{}
	families, _ := metrics.Gather() // After an error, it still gives all that it could.
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			totals[family.GetName()] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return totals
}
