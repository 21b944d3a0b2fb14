package validator

import (
	"context"
	"math"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/meridian-network/belay/api"
)

// metrics are a validator's own. Gauges of the agreed state are read when scraped.
type metrics struct {
	registry *prometheus.Registry
	// gauges has those of the state. They take a survey of every chain, and the validator's own readers need none.
	gauges        *prometheus.Registry
	notices       *prometheus.CounterVec
	blocksUndone  prometheus.Counter
	doubtToNotice *prometheus.HistogramVec
}

func newMetrics(v *Validator) *metrics {
	registry, ofState := prometheus.NewRegistry(), prometheus.NewRegistry()
	ofState.MustRegister(stateCollector{v})
	auto := promauto.With(registry)
	m := &metrics{
		registry:     registry,
		gauges:       ofState,
		notices:      auto.NewCounterVec(prometheus.CounterOpts{Name: "belay_notices_total", Help: "Notices issued."}, []string{"cause"}),
		blocksUndone: auto.NewCounter(prometheus.CounterOpts{Name: "belay_blocks_undone_total", Help: "Blocks that notices replaced."}),
		doubtToNotice: auto.NewHistogramVec(prometheus.HistogramOpts{
			Name: "belay_doubt_to_notice_seconds", Help: "Time from this validator's first doubt until a cascade's first notice.",
			Buckets: []float64{0.01, 0.1, 0.5, 1.5, 3, 6, 10, 20, 60},
		}, []string{"cause"}),
	}
	// Prometheus sees no increase in a counter that first appears at 1.
	for _, cause := range []api.Cause{
		api.CauseRollback, api.CauseInvalidMessage, api.CauseCycle, api.CauseSettlementConflict, api.CauseSettlementReorg, api.CauseAbandoned,
	} {
		m.notices.WithLabelValues(string(cause))
		if cause != api.CauseAbandoned {
			m.doubtToNotice.WithLabelValues(string(cause))
		}
	}
	return m
}

func (m *metrics) countNotice(notice api.Notice) {
	m.notices.WithLabelValues(string(notice.Cause)).Inc()
	m.blocksUndone.Add(float64(notice.BlocksReplaced()))
}

var (
	headDesc    = desc("belay_head", "Number of a chain's agreed head at a level.", "chain", "level")
	owedDesc    = desc("belay_rebuild_owed", "1 if a chain has yet to obey a notice.", "chain")
	haltsDesc   = desc("belay_halts_in_force", "Halts not yet resumed.")
	appliedDesc = desc("belay_applied_index", "How far the agreed log is applied.")
	readyDesc   = desc("belay_ready", "1 if this validator can confirm its state with a quorum.")
	divergeDesc = desc("belay_diverged", "1 if this validator's state differs from its peers'.")
	copyDesc    = desc("belay_log_copy_failing", "1 if this voter cannot copy the agreed log to the archive.")
	leaderDesc  = desc("belay_leader", "1 if this validator leads the agreed log.")
	expiryDesc  = desc("belay_certificate_expiry_timestamp_seconds", "When this validator's certificate, or its authority's, expires; +Inf without TLS.")
	aliveDesc   = desc("belay_member_alive", "1 if this validator hears a member.", "member", "voter")
	versionDesc = desc("belay_member_info", "1 for the version that a member last said that it runs.", "member", "version")
	slowDesc    = desc("belay_member_slow", "1 if a member digests more slowly than the others.", "member")
	fillDesc    = desc("belay_backfill_ratio", "Part of a chain's history that is indexed; 1 once there is no more to fetch.", "chain")
	defiantDesc = desc("belay_consumed_while_halted", "Messages that a chain sealed against a halt in force.", "chain")
)

type stateCollector struct{ *Validator }

// Describe sends nothing, as the set of chains can grow.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

func (v stateCollector) Collect(out chan<- prometheus.Metric) {
	g := gauges(out)
	node := v.Node()
	g.flag(readyDesc, node.Ready)
	g.flag(leaderDesc, node.Leader == node.Name)
	for _, member := range node.Members {
		g.flag(aliveDesc, member.Alive, member.Name, strconv.FormatBool(member.Voter))
		g.set(versionDesc, 1, member.Name, member.Version)
		g.flag(slowDesc, member.Slow, member.Name)
	}
	for _, p := range v.backfill() {
		if p.Done {
			p.Share = 1
		}
		out <- prometheus.MustNewConstMetric(fillDesc, prometheus.GaugeValue, p.Share, p.Chain.String())
	}
	g.flag(copyDesc, v.logCopy.Writer.Failing())
	g.flag(divergeDesc, v.health.Diverged())
	expiry := math.Inf(1)
	if at := v.transport.CertificateExpiry(); !at.IsZero() {
		expiry = float64(at.Unix())
	}
	out <- prometheus.MustNewConstMetric(expiryDesc, prometheus.GaugeValue, expiry)
	state, survey := v.survey()
	v.diagnose(state, &survey.Status)
	g.troubles(survey.Status)
	if state == nil {
		return
	}
	g.network(survey.Status)
	snapshot := v.replica.Load()
	g.routes(survey.Status.Chains, v.RoutesIn(context.Background(), snapshot.State, nil))
	g.set(appliedDesc, snapshot.Index)
	g.set(haltsDesc, uint64(len(snapshot.HaltsInForce())))
	for i, chain := range survey.Status.Chains {
		for _, level := range api.Levels {
			g.set(headDesc, chain.Heads.At(level).Number, chain.ChainID.String(), level.String())
		}
		_, messages := v.ignoredHalts.count(snapshot.State, i)
		g.set(defiantDesc, messages, chain.ChainID.String())
	}
}
