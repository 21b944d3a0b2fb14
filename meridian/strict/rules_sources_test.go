package main

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// Chain 2 consumes from chain 1, and that from chain 0.
func TestUnpostedSourcesAreJudgedAtAnyDistance(t *testing.T) {
	for name, c := range map[string]struct {
		of                    int
		listed                []int
		posted, shown, broken bool
	}{
		"both":                          {of: 2, listed: []int{0, 1}},
		"only the nearer":               {of: 2, listed: []int{1}, broken: true},
		"its own chain":                 {of: 2, listed: []int{0, 1, 2}, broken: true},
		"its consumer":                  {of: 1, listed: []int{0, 2}, broken: true},
		"all but a posted one":          {of: 2, listed: []int{1}, posted: true},
		"one whose batch may be unread": {of: 2, listed: []int{0, 1}, posted: true},
		"one that was shown as posted":  {of: 2, listed: []int{0, 1}, posted: true, shown: true, broken: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSketch(t)
			blocks, chains := []*history.Block{s.build(0), s.build(1, 0), s.build(2, 1)}, s.run.Chains
			s.publish(1, blocks...)
			if c.posted {
				s.post(2, blocks[0])
			}
			if c.shown {
				status := api.Status{Chains: []api.ChainStatus{{ChainID: chains[0].ID, Posted: named(blocks[0])}}}
				s.out.Write(&history.Status{Sent: after(3), Received: after(3), Status: status})
			}
			report := api.BlockReport{ChainID: chains[c.of].ID, Block: *named(blocks[c.of])}
			for _, k := range c.listed {
				source := api.ChainBlock{ChainID: chains[k].ID, Block: *named(blocks[k])}
				report.UnpostedSources = append(report.UnpostedSources, source)
			}
			s.out.Write(&history.BlockReport{Sent: after(4), Received: after(4), Report: report})
			s.want(t, ruleSources, c.broken)
		})
	}
}
