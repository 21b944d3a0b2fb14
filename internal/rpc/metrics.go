package rpc

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/meridian-network/belay/api"
)

type metrics struct {
	checks       *prometheus.CounterVec
	valid        prometheus.Counter
	checkSeconds prometheus.Histogram
	calls        *prometheus.CounterVec
	panics       *prometheus.CounterVec

	wrongCredentials, adminRequests *prometheus.CounterVec
	exposedCredentials              prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	m := &metrics{
		checks: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "belay_checks_total", Help: "Well-formed checks answered.",
		}, []string{"verdict", "reason"}),
		checkSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "belay_check_duration_seconds", Help: "Time from reading a request of checks to having its first answers.",
			Buckets: []float64{.00025, .0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1},
		}),
		calls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "belay_rpc_calls_total", Help: "Calls other than checks, by JSON-RPC error code, or 0 for a result.",
		}, []string{"method", "code"}),
		panics: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "belay_rpc_panics_total", Help: "Calls that met a bug, and got an internal error.",
		}, []string{"method"}),
		wrongCredentials: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "belay_wrong_credentials_total", Help: "Requests whose key or admin token was wrong or revoked.",
		}, []string{"listener"}),
		exposedCredentials: factory.NewCounter(prometheus.CounterOpts{
			Name: "belay_cleartext_credentials_total", Help: "Requests from other machines with a key or an admin token in the clear.",
		}),
		adminRequests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "belay_admin_requests_total", Help: "Requests that the admin listener let in.",
		}, []string{"credential"}),
	}
	m.wrongCredentials.WithLabelValues("public")
	m.wrongCredentials.WithLabelValues("admin")
	m.adminRequests.WithLabelValues(api.MainAdmin)
	m.panics.WithLabelValues(belayCheckMethod) // so that a healthy validator shows the metric too
	m.valid = m.checks.WithLabelValues(string(api.Valid), "")
	return m
}

// count counts an answer that is not valid. For a valid one it returns 1, to be added in bulk.
func (m *metrics) count(answer api.Answer) (valid int) {
	if answer.Verdict == api.Valid {
		return 1
	}
	m.checks.WithLabelValues(string(answer.Verdict), string(answer.Reason)).Inc()
	return 0
}

func (m *metrics) called(method string, refusal *api.Error) {
	code := 0
	if refusal != nil {
		code = refusal.Code
	}
	m.calls.WithLabelValues(method, strconv.Itoa(code)).Inc()
}
