// Command charts draws the charts of journal/performance-to-de916af3.md from the measurements in journal/charts/data.
//
// A file there is named MODE-*.json, and holds one run: a list with each validator's
// output of `meridian capacity --out`, as `jq -sc .` joins them.
package main

//go:generate go run -C ../../journal/charts ../../meridian/charts

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/meridian-network/belay/meridian/internal/capacity"
)

// run has each validator's steps.
type run [][]capacity.Step

func main() {
	var latency, growth []panel
	for _, mode := range []struct{ name, title string }{{"single", "Single calls"}, {"batch", "Batches of 100"}} {
		runs, err := load(mode.name)
		if err != nil {
			log.Fatal(err)
		}
		latency, growth = append(latency, latencyPanel(mode.title, runs)), append(growth, growthPanel(mode.title, runs))
	}
	if err := errors.Join(os.WriteFile("latency.svg", draw(latency), 0o644), os.WriteFile("validators.svg", draw(growth), 0o644)); err != nil {
		log.Fatal(err)
	}
}

func load(mode string) ([]run, error) {
	paths, err := filepath.Glob(filepath.Join("data", mode+"-*.json"))
	runs := make([]run, len(paths))
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err = errors.Join(err, json.Unmarshal(text, &runs[i])); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return runs, err
}

// latencyPanel shows every step of the runs with one validator.
func latencyPanel(title string, runs []run) panel {
	p50, p99 := series{name: "p50", color: blue}, series{name: "p99", color: orange}
	most := 0.0
	for _, r := range runs {
		if len(r) > 1 {
			continue
		}
		for _, s := range r[0] {
			most = max(most, s.PerSecond())
			p50.dots, p99.dots = append(p50.dots, point{s.PerSecond(), s.P50Ms}), append(p99.dots, point{s.PerSecond(), s.P99Ms})
		}
	}
	x, bound := linear("checks a second", most), float64(capacity.Bound.Milliseconds())
	limit := series{name: "50 ms", color: grey, dashed: true, line: []point{{0, bound}, {x.last(), bound}}}
	y := axis{name: "milliseconds", ticks: []float64{0.1, 1, 10, 100, 1000, 10_000}, log: true}
	return panel{title + ", one 4-core validator", x, y, []series{p50, p99, limit}}
}

// growthPanel shows every run, a line through the best, and what is in proportion to three validators.
func growthPanel(title string, runs []run) panel {
	measured, best := series{name: "each run", color: blue}, map[int]float64{}
	most := 0.0
	for _, r := range runs {
		held := capacity.Sustained(r...)
		measured.dots, best[len(r)] = append(measured.dots, point{float64(len(r)), held}), max(best[len(r)], held)
		most = max(most, held)
	}
	for _, count := range slices.Sorted(maps.Keys(best)) {
		measured.line = append(measured.line, point{float64(count), best[count]})
	}
	ideal := 4 * best[3]
	even := series{name: "in proportion to 3", color: grey, dashed: true, line: []point{{0, 0}, {12, ideal}}}
	x := axis{name: "validators of 4 cores", ticks: []float64{0, 1, 3, 6, 9, 12}}
	return panel{title + ", p99 within 50 ms", x, linear("checks a second", max(most, ideal)), []series{measured, even}}
}
