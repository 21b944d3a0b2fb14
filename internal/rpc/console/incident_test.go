package console_test

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc/console"
)

// record gives a timeline 70 minutes of 100 checks a second. In the last ten, most are slow retries.
func record(timeline *console.Timeline) {
	now := time.Now()
	registry := prometheus.NewRegistry()
	checks := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: "belay_checks_total"}, []string{"verdict", "reason"})
	seconds := promauto.With(registry).NewHistogram(prometheus.HistogramOpts{Name: "belay_check_duration_seconds", Buckets: []float64{.005, .05, 1}})
	for left := 70 * time.Minute; left >= 0; left -= 10 * time.Second {
		valid, slow := 950.0, 1
		if left < 10*time.Minute {
			valid, slow = 100, 2
		}
		checks.WithLabelValues("valid", "").Add(valid)
		checks.WithLabelValues("retry", "not-seen").Add(10)
		checks.WithLabelValues("retry", "unconfirmed").Add(990 - valid)
		for i := range 100 {
			seconds.Observe(map[bool]float64{true: .03, false: .001}[i < slow])
		}
		timeline.Sample(now.Add(-left), registry)
	}
}

func TestTheTimelineKeepsAnHourOfRatesAndLatencies(t *testing.T) {
	timeline, reply := new(console.Timeline), httptest.NewRecorder()
	record(timeline)
	timeline.ServeHTTP(reply, nil)
	var points []struct {
		PerSecond map[string]float64
		P99MS     float64
	}
	if err := json.Unmarshal(reply.Body.Bytes(), &points); err != nil || len(points) != 360 {
		t.Fatalf("got %d points, %v", len(points), err)
	}
	if got, want := fmt.Sprint(points[0], points[359]), "{map[retry:5 valid:95] 5} {map[retry:90 valid:10] 50}"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestThePageLeadsWithADiagnosisOnADeskAndOnAPhone(t *testing.T) {
	s, server := serve(t, 12)
	record(&s.timeline)
	s.cascade(func(chain int) int { return chain / 3 })
	s.change(func() {
		for i, name := range []string{"aurora", "borealis", "cirrus", "delta", "eddy", "fjord", "gale", "harbor", "isle", "jetty", "keel", "lagoon"} {
			chain := &s.status.Chains[i]
			chain.Name, chain.Agree, chain.Rebuild = name, 2, nil
			for _, host := range []string{"a", "b", "c"} {
				chain.Nodes = append(chain.Nodes, api.NodeStatus{Name: name + "-" + host + ":8546", State: api.NodeHealthy, Head: block(head)})
			}
			if i > 1 && i < 11 {
				chain.WaitsFor = &api.Wait{For: api.NeedSource, ChainID: id(11)}
			}
		}
		s.status.Chains[1].Nodes[2].State = api.NodeDissenting
		s.status.Chains[11].Problems = []api.Problem{{Kind: api.ProblemSilent, Detail: "none of its nodes answers"}}
		n := &s.notices[0]
		n.Time, n.Cause = time.Now().Add(-25*time.Minute), api.CauseCycle
		for chain := range 3 {
			n.Ring, n.Chains[chain].Via = append(n.Ring, api.ChainBlock{ChainID: id(chain), Block: *block(head - 3)}), nil
		}
	})
	p := open(t, server.URL)
	p.until(`/silent.*chain 912 \(lagoon\).*holds up 9 chains: 903 \(cirrus\).*belay chains abandon 912.*dissenting.*borealis-c/s.test(text("#diagnosis"))`)
	p.until(`text("[data-chain='905']").includes("waits for 912") && text("#unwell").includes("borealis-c:8546") && text("#summary").includes("35 of 36")`)
	p.until(`all("#cascades.old .ring circle").length === 3 && all("#cascade .ring .arc").length === 3 && all("#timeline .notice").length === 1`)
	p.screenshot("diagnosis")
	p.do(chromedp.SendKeys("#filter", "Fjord"))
	p.until(`all("[data-chain]").length === 1`)

	p.do(chromedp.EmulateViewport(375, 740), chromedp.Navigate(server.URL+"?phone#notice/1"))
	p.until(`all("#cascade .stacked .fall").length === 12 && all("#timeline .valid").length`)
	p.screenshot("phone")
	p.until(fitsTheWidth)
}

// fitsTheWidth holds if the page does not scroll sideways, and no part of a lane overprints the next.
const fitsTheWidth = `document.documentElement.scrollWidth <= innerWidth && all("[data-chain]").every(lane => {
	const parts = [lane.querySelector(".name"), ...lane.querySelectorAll(".run > *, .head, .tag")].map(e => e.getBoundingClientRect()).filter(box => box.width);
	return parts.every((box, i) => i === 0 || box.left >= parts[i - 1].right - 1);
})`
