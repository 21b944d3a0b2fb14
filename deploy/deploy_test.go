package deploy_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/goccy/go-yaml"

	"github.com/meridian-network/belay/meridian/meridiantest"
	"github.com/meridian-network/belay/test/loopback"
)

type query struct {
	Alert, Expr string
	Annotations map[string]string
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path string) []byte {
	text, err := os.ReadFile(path)
	must(t, err)
	return text
}

func alerts(t *testing.T) (all []query) {
	var file struct{ Groups []struct{ Rules []query } }
	must(t, yaml.Unmarshal(read(t, "alerts.yaml"), &file))
	for _, group := range file.Groups {
		all = append(all, group.Rules...)
	}
	return all
}

func panels(t *testing.T) (all []query) {
	var file struct{ Panels []struct{ Targets []query } }
	must(t, json.Unmarshal(read(t, "dashboard.json"), &file))
	for _, panel := range file.Panels {
		all = append(all, panel.Targets...)
	}
	return all
}

func TestPromtoolAcceptsTheRules(t *testing.T) {
	for _, command := range []string{"check rules alerts.yaml", "test rules testdata/alerts_test.yaml"} {
		if out, err := exec.Command("promtool", strings.Fields(command)...).CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", command, err, out)
		}
	}
}

func TestTheRunbookHasEachAlert(t *testing.T) {
	var want, got []string
	for _, rule := range alerts(t) {
		want = append(want, rule.Alert)
		if link := rule.Annotations["runbook_url"]; !strings.HasSuffix(link, "/docs/running/runbook.md#"+strings.ToLower(rule.Alert)) {
			t.Errorf("%s links to %q", rule.Alert, link)
		}
	}
	for _, heading := range regexp.MustCompile(`(?m)^### (\w+)$`).FindAllSubmatch(read(t, "../docs/running/runbook.md"), -1) {
		got = append(got, string(heading[1]))
	}
	if len(want) == 0 || !slices.Equal(got, want) {
		t.Errorf("the runbook has %v, and the rules %v", got, want)
	}
}

func TestPrometheusWatchesARealCluster(t *testing.T) {
	network := meridiantest.Up(t, "testdata/network.yaml")
	p := scrape(t, network)
	p.await(`count(belay_ready == 1) == 3`)
	metric := regexp.MustCompile(`\b(belay|go|process)_\w+`)
	for _, rule := range alerts(t) {
		for _, name := range metric.FindAllString(rule.Expr, -1) {
			if name != "belay_trouble" { // It has no series until the halt below.
				p.await(name)
			}
		}
	}
	variables := strings.NewReplacer("$instance", ".*", "$__rate_interval", "5s")
	for _, target := range panels(t) {
		p.await(variables.Replace(target.Expr))
	}
	p.await(`sum(belay_leader) == 1 and min(belay_backfill_ratio) == 1 and on () absent(ALERTS{alertstate="firing"})`)

	network.Inject(t, "{do: forge, chain: 1}")
	p.await(`ALERTS{alertname="BelayInvalidBlock", alertstate="firing", cause="invalid-message"}`)

	// The sequencers obey a halt, so that only it is an alert.
	network.Inject(t, "{do: halt, for: 8s}")
	p.await(`count_over_time(ALERTS{alertname="BelayHalted", alertstate="firing"}[1h])`)
	p.await(`max(max_over_time(belay_consumed_while_halted[1h])) == 0`)
}

// prometheus is a real one, which scrapes a network's validators and evaluates the rules.
type prometheus struct {
	t       *testing.T
	address string
}

func scrape(t *testing.T, network *meridiantest.Network) prometheus {
	var targets []string
	for _, validator := range network.Validators {
		targets = append(targets, strings.TrimPrefix(validator.RPC, "http://"))
	}
	rules, err := filepath.Abs("alerts.yaml")
	must(t, err)
	config := filepath.Join(t.TempDir(), "prometheus.yaml")
	must(t, os.WriteFile(config, fmt.Appendf(nil, `
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{job_name: belay, static_configs: [{targets: ["%s"]}]}]`, rules, strings.Join(targets, `", "`)), 0o600))

	address := loopback.Host(t) + ":9090"
	cmd := exec.CommandContext(t.Context(), "prometheus", "--log.level=warn",
		"--config.file="+config, "--storage.tsdb.path="+t.TempDir(), "--web.listen-address="+address)
	cmd.Stderr = t.Output()
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	return prometheus{t, address}
}

// await waits until an expression has a result.
func (p prometheus) await(expr string) {
	p.t.Helper()
	var reply struct {
		Error string
		Data  struct{ Result []any }
	}
	for deadline := time.Now().Add(time.Minute); len(reply.Data.Result) == 0; time.Sleep(50 * time.Millisecond) {
		response, err := http.Get("http://" + p.address + "/api/v1/query?query=" + url.QueryEscape(expr))
		if err == nil {
			err = json.NewDecoder(response.Body).Decode(&reply)
			response.Body.Close()
		}
		if reply.Error != "" || time.Now().After(deadline) {
			p.t.Fatalf("%s has no result: %v %s", expr, err, reply.Error)
		}
	}
}
