package runner

import (
	"context"
	"net/http"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
)

const (
	intakeEvery = time.Second
	// intakePatience is long, as a validator that is short of CPU is slow to serve its metrics.
	intakePatience = 5 * time.Second
)

// sampleIntake records what a validator has taken in, until ctx ends. Serving metrics costs a validator some CPU, so
// only a run that starves the validators has this.
func (r *run) sampleIntake(ctx context.Context, n *node) {
	transport := &http.Transport{DisableCompression: true}
	defer transport.CloseIdleConnections()
	host := n.program.Host
	if host != nil {
		transport.DialContext = host.Dial
	}
	client := &http.Client{Transport: transport, Timeout: intakePatience}
	for due := r.Start; sleep.Until(ctx, due); due = time.Now().Truncate(intakeEvery).Add(intakeEvery) {
		metrics, err := n.metrics(ctx, client)
		if err != nil { // It is down, or paused.
			continue
		}
		logs := metrics["belay_digest_logs_total"]
		sample := history.Intake{
			At: history.Now(), Node: string(n.name),
			ReceiptBytes: sum(metrics["belay_node_receipt_bytes_total"]) + sum(metrics["belay_agent_receipt_bytes_total"]),
			Logs:         sum(logs), NeededLogs: sum(logs, "first", "second_hashing"),
		}
		if host != nil {
			received, _, _ := host.Carried() // The link lasts as long as the run.
			sample.LinkBytes = float64(received)
		}
		r.record.Write(&sample)
	}
}

func (n *node) metrics(ctx context.Context, client *http.Client) (map[string]*dto.MetricFamily, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url(adminService)+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(response.Body)
}

// sum adds up a family's counters: all, or those that have a label with one of some values.
func sum(family *dto.MetricFamily, values ...string) (total float64) {
	wanted := func(label *dto.LabelPair) bool { return slices.Contains(values, label.GetValue()) }
	for _, metric := range family.GetMetric() {
		if len(values) == 0 || slices.ContainsFunc(metric.GetLabel(), wanted) {
			total += metric.GetCounter().GetValue()
		}
	}
	return total
}
