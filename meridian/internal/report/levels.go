package report

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/judge"
)

const finalized = len(api.Levels) - 1 // its index in a point's heads

// levels draws a lane for each chain. Heights above the finalized head are drawn
// rather than block numbers: four rising lines cannot be told apart in a thin
// lane, whereas a stall makes a band swell.
func (c *chart) levels(r *judge.Report) {
	chains := r.Timeline.Levels
	deepest := uint64(1)
	for _, points := range chains {
		for _, p := range points {
			deepest = max(deepest, above(p, 0))
		}
	}
	c.heading(fmt.Sprintf("Levels: blocks above the finalized head (a full lane is %d)", deepest),
		[2]string{"cross-safe", "cross-safe"}, [2]string{"cross-unsafe", "cross-unsafe"},
		[2]string{"local-unsafe", "local-unsafe"}, [2]string{"line fell", "blocks fell (◆ first)"})
	c.label("", plotRight+6, c.Height-14, "last head")
	height := min(max(600/float64(max(len(chains), 1)), 14), 80)
	for chain, points := range chains {
		top, bottom := c.row(height)
		middle := (top + bottom) / 2
		c.label("end", plotLeft-6, middle, fmt.Sprintf("chain %d", chain))
		c.rule("grid", bottom)
		if len(points) > 0 {
			c.bands(points, bottom, (height-2)/float64(deepest))
			c.label("", plotRight+6, middle, grouped(int64(points[len(points)-1].Heads[0])))
		}
		c.falls(r.Cascades, chain, top+1, bottom)
	}
}

// above counts the blocks between the finalized head and the head at an index.
func above(p judge.LevelPoint, level int) uint64 {
	return max(p.Heads[level], p.Heads[finalized]) - p.Heads[finalized]
}

// bands paints the levels from the lowest, each over the one before.
func (c *chart) bands(points []judge.LevelPoint, bottom, perBlock float64) {
	for i, level := range api.Levels[:finalized] {
		var outline steps
		outline.to(c.x(points[0].AtS), bottom)
		var last uint64
		for _, p := range points {
			if blocks := above(p, i); blocks != last {
				outline.to(c.x(p.AtS), bottom-perBlock*float64(blocks))
				last = blocks
			}
		}
		outline.to(plotRight, bottom)
		c.path(level.String(), "", "%sZ", outline.String())
	}
}

// falls marks the cascades that reached a chain, with a diamond where one began.
func (c *chart) falls(cascades []judge.CascadeReport, chain int, top, bottom float64) {
	for _, k := range cascades {
		if k.Chain == chain || slices.Contains(k.Chains, chain) {
			c.path("line fell", describe(k), "M%.1f %.1fV%.1f", c.x(k.AtS), top, bottom)
		}
		if k.Chain == chain {
			c.path("fallen origin", describe(k), "M%.1f %.1fl6 6l-6 6l-6 -6Z", c.x(k.AtS), (top+bottom)/2-6)
		}
	}
}
