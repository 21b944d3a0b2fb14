package validator

import (
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// metrics are a validator's own. Gauges of the agreed state are read when scraped.
type metrics struct {
	registry     *prometheus.Registry
	notices      *prometheus.CounterVec
	blocksUndone prometheus.Counter
}

func newMetrics(v *Validator) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(stateCollector{v})
	auto := promauto.With(registry)
	m := &metrics{
		registry:     registry,
		notices:      auto.NewCounterVec(prometheus.CounterOpts{Name: "belay_notices_total", Help: "Notices issued."}, []string{"cause"}),
		blocksUndone: auto.NewCounter(prometheus.CounterOpts{Name: "belay_blocks_undone_total", Help: "Blocks that notices replaced."}),
	}
	// Prometheus sees no increase in a counter that first appears at 1.
	for _, cause := range []api.Cause{
		api.CauseRollback, api.CauseInvalidMessage, api.CauseCycle, api.CauseSettlementConflict, api.CauseSettlementReorg,
	} {
		m.notices.WithLabelValues(string(cause))
	}
	return m
}

func (m *metrics) countNotice(notice api.Notice) {
	m.notices.WithLabelValues(string(notice.Cause)).Inc()
	m.blocksUndone.Add(float64(notice.BlocksReplaced()))
}

var (
	headDesc    = prometheus.NewDesc("belay_head", "Number of a chain's agreed head at a level.", []string{"chain", "level"}, nil)
	silentDesc  = prometheus.NewDesc("belay_chain_silent", "1 if this validator cannot hear a chain's head endpoint.", []string{"chain"}, nil)
	owedDesc    = prometheus.NewDesc("belay_rebuild_owed", "1 if a chain has yet to obey a notice.", []string{"chain"}, nil)
	haltsDesc   = prometheus.NewDesc("belay_halts_in_force", "Halts not yet resumed.", nil, nil)
	appliedDesc = prometheus.NewDesc("belay_applied_index", "How far the agreed log is applied.", nil, nil)
	readyDesc   = prometheus.NewDesc("belay_ready", "1 if this validator can confirm its state with a quorum.", nil, nil)
	divergeDesc = prometheus.NewDesc("belay_diverged", "1 if this validator's state differs from its peers'.", nil, nil)
	leaderDesc  = prometheus.NewDesc("belay_leader", "1 if this validator leads the agreed log.", nil, nil)
	aliveDesc   = prometheus.NewDesc("belay_member_alive", "1 if this validator hears a member.", []string{"member", "voter"}, nil)
	fillDesc    = prometheus.NewDesc("belay_backfill_ratio", "Part of a chain's history that is indexed; 1 once there is no more to fetch.", []string{"chain"}, nil)
	defiantDesc = prometheus.NewDesc("belay_consumed_while_halted", "Messages in blocks, not yet final, that a chain sealed against a halt in force.", []string{"chain"}, nil)
)

type stateCollector struct{ *Validator }

// Describe sends nothing, as the set of chains can grow.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

func (v stateCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(desc *prometheus.Desc, value uint64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...)
	}
	flag := func(desc *prometheus.Desc, set bool, labels ...string) {
		gauge(desc, map[bool]uint64{true: 1}[set], labels...)
	}
	node := v.Node()
	flag(readyDesc, node.Ready)
	flag(leaderDesc, node.Leader == node.Name)
	for _, member := range node.Members {
		flag(aliveDesc, member.Alive, member.Name, strconv.FormatBool(member.Voter))
	}
	for _, p := range v.backfill() {
		if p.Done {
			p.Share = 1
		}
		out <- prometheus.MustNewConstMetric(fillDesc, prometheus.GaugeValue, p.Share, p.Chain.String())
	}
	flag(divergeDesc, v.health.Diverged())
	f := v.following.Load()
	if f == nil {
		return
	}
	chains := f.chains()
	snapshot := v.replica.Load()
	gauge(appliedDesc, snapshot.Index)
	gauge(haltsDesc, uint64(len(snapshot.HaltsInForce())))
	flag(silentDesc, v.silent(f.settlement), "settlement")
	for i, chain := range chains {
		c := snapshot.Chain(i)
		id := c.ID().String()
		for _, level := range api.Levels {
			gauge(headDesc, c.Height(level), id, level.String())
		}
		flag(silentDesc, v.silent(chain.Watcher), id)
		flag(owedDesc, c.Owed() != nil, id)
		gauge(defiantDesc, consumedWhileHalted(c, snapshot.HaltsInForce()), id)
	}
}

// consumedWhileHalted counts the messages that a chain consumed later than a halt allows: one
// block time after it began, and a little for the clocks. The state does not say
// where a block's messages came from, so another chain's halt is not held against it.
func consumedWhileHalted(c safety.Chain, inForce []api.Halt) (messages uint64) {
	const slackSeconds = 2
	k := slices.IndexFunc(inForce, func(h api.Halt) bool { return h.ChainID == c.ID() || h.ChainID == message.ChainID{} })
	if k < 0 {
		return 0
	}
	began := uint64(inForce[k].At.Unix()) + slackSeconds
	for n := c.Top(); n > c.Height(api.Finalized); n-- {
		if c.At(n-1).Time > began {
			messages += c.At(n).Messages
		}
	}
	return messages
}
