package report

import (
	"fmt"
	"math"
	"slices"

	"github.com/meridian-network/belay/meridian/internal/judge"
)

const (
	shelfHeight = 17
	// captionLetters cuts short the likes of a partition, which names every node.
	captionLetters = 44
	// promisedP99Ms is the promised bound on check latency.
	promisedP99Ms = 50
)

func drawTimeline(r *judge.Report) *chart {
	c := &chart{Width: chartWidth, spanS: max(r.EndS, r.DurationS, 1)}
	c.axis()
	top := c.Height
	c.events(r)
	c.cascades(r.Cascades)
	c.latency(r.Timeline.Checks)
	c.answered(r.Timeline.Checks)
	c.rates(r.Timeline.Checks)
	c.levels(r)
	c.backdrop(r, top)
	c.axis()
	return c
}

func (c *chart) ticks() []float64 {
	step := 3600.0
	for _, s := range []float64{1800, 600, 300, 120, 60, 30, 20, 10, 5, 2, 1} {
		if c.spanS/s <= 16 {
			step = s
		}
	}
	var ticks []float64
	for at := 0.0; at <= c.spanS; at += step {
		ticks = append(ticks, at)
	}
	return ticks
}

func (c *chart) axis() {
	top, _ := c.row(22)
	for _, at := range c.ticks() {
		c.label("middle", c.x(at), top+12, fmt.Sprintf("%.0f s", at))
	}
}

// backdrop carries the ticks, faults and halts down behind every panel, so that
// a spike can be read against its cause.
func (c *chart) backdrop(r *judge.Report, top float64) {
	panels := c.Paths
	c.Paths = nil
	if r.EndS > r.DurationS {
		c.box("recovery", "recovery period", c.x(r.DurationS), top, plotRight, c.Height)
		c.label("", c.x(r.DurationS)+4, top+9, "recovery")
	}
	for _, e := range r.Events {
		if class := eventClass(e); class != "other" {
			c.box("wash "+class, e.Label, c.x(e.StartS), top, c.x(max(e.EndS, e.StartS)), c.Height)
		}
	}
	for _, at := range c.ticks() {
		c.path("grid", "", "M%.1f %.1fV%.1f", c.x(at), top, c.Height)
	}
	c.Paths = append(c.Paths, panels...)
}

func eventClass(e judge.EventReport) string {
	switch {
	case e.Fault:
		return "fault"
	case e.Do == "halt":
		return "halt"
	}
	return "other"
}

// mark is a stretch of time with a caption.
type mark struct {
	class, caption, tip string
	fromS, toS          float64
}

// marks draws each as a bar with its caption after it, or before it near the edge.
func (c *chart) marks(marks []mark) {
	var placed shelves
	for _, m := range marks {
		left := c.x(m.fromS)
		right := max(c.x(m.toS), left+3)
		width := letterWidth*float64(len([]rune(m.caption))) + 8
		from, to, align, x := left, right+width, "ink", right+4
		if to > chartWidth {
			from, to, align, x = left-width, right, "ink end", left-4
		}
		top := c.Height + shelfHeight*float64(placed.place(from, to))
		c.box(m.class, m.tip, left, top+2, right, top+shelfHeight-3)
		c.label(align, x, top+shelfHeight/2, m.caption)
	}
	c.row(shelfHeight * float64(len(placed)))
}

func (c *chart) events(r *judge.Report) {
	c.heading("Events", [2]string{"fault", "fault"}, [2]string{"halt", "halt"}, [2]string{"other", "other"})
	var marks []mark
	for _, e := range r.Events {
		caption := e.Label
		if letters := []rune(caption); len(letters) > captionLetters {
			caption = string(letters[:captionLetters]) + "…"
		}
		if !e.TookEffect {
			caption += " (no effect)"
		}
		marks = append(marks, mark{eventClass(e), caption, fmt.Sprintf("%.3f s: %s. %s", e.StartS, e.Label, e.Detail), e.StartS, e.EndS})
	}
	c.marks(marks)
	if len(r.Violations) == 0 {
		return
	}
	c.heading("Violations: the first of each rule")
	marks = nil
	for _, v := range r.Violations {
		caption := fmt.Sprintf("%s/%s", v.Promise, v.Rule)
		if !slices.ContainsFunc(marks, func(m mark) bool { return m.caption == caption }) {
			marks = append(marks, mark{"fallen", caption, v.String(), v.AtS, v.AtS})
		}
	}
	c.marks(marks)
}

func (c *chart) cascades(cascades []judge.CascadeReport) {
	c.heading("Cascades: from the cause until every chain is told and nothing stale is valid")
	var marks []mark
	for _, k := range cascades {
		caption := fmt.Sprintf("%s, %d blocks", milliseconds(k.Ms), k.Blocks)
		if len(k.Notices) == 0 {
			caption = fmt.Sprintf("no notice, %d blocks", k.Blocks)
		}
		marks = append(marks, mark{"fallen", caption, describe(k), k.AtS, k.AtS + k.Ms/1000})
	}
	c.marks(marks)
}

func describe(k judge.CascadeReport) string {
	return fmt.Sprintf("%.3f s: %s on chain %d at block %d; %d blocks fell, %d dependent chains",
		k.AtS, k.Cause, k.Chain, k.Block, k.Blocks, len(k.Chains))
}

// latency has a logarithmic scale, because a failover is a thousand medians.
func (c *chart) latency(points []judge.CheckPoint) {
	c.heading("Check latency, each second", [2]string{"line p50", "p50"}, [2]string{"line p99", "p99"}, [2]string{"line max", "max"},
		[2]string{"line wait", "wait p99, over all checks"})
	const lowest = -1 // decade: 0.1 ms
	highest := 2.0
	for _, p := range points {
		highest = max(highest, math.Ceil(math.Log10(max(p.Max, p.WaitP99))))
	}
	top, bottom := c.row(170)
	y := func(ms float64) float64 {
		return bottom - (bottom-top)*(max(math.Log10(ms), lowest)-lowest)/(highest-lowest)
	}
	for decade := lowest; decade <= int(highest); decade++ {
		ms := math.Pow10(decade)
		c.rule("grid", y(ms))
		if ms < 1000 {
			c.label("end", plotLeft-6, y(ms), fmt.Sprintf("%g ms", ms))
		} else {
			c.label("end", plotLeft-6, y(ms), fmt.Sprintf("%g s", ms/1000))
		}
	}
	c.rule("bound", y(promisedP99Ms))
	c.label("", plotRight+6, y(promisedP99Ms), "p99 bound")
	timed := slices.DeleteFunc(slices.Clone(points), func(p judge.CheckPoint) bool { return p.Max == 0 })
	c.series("line wait", waited(points), func(p judge.CheckPoint) float64 { return y(p.WaitP99) })
	c.series("line max", timed, func(p judge.CheckPoint) float64 { return y(p.Max) })
	c.series("line p99", timed, func(p judge.CheckPoint) float64 { return y(p.P99) })
	c.series("line p50", timed, func(p judge.CheckPoint) float64 { return y(p.P50) })
	for _, p := range points {
		c.box("hover", fmt.Sprintf("%.0f s: p50 %s, p99 %s, max %s; %s of %s answered", p.AtS, milliseconds(p.P50),
			milliseconds(p.P99), milliseconds(p.Max), grouped(p.Answered), grouped(p.Due)), c.x(p.AtS), top, c.x(p.AtS+1), bottom)
	}
}

func waited(points []judge.CheckPoint) []judge.CheckPoint {
	return slices.DeleteFunc(slices.Clone(points), func(p judge.CheckPoint) bool { return p.Waited == 0 })
}

func (c *chart) answered(points []judge.CheckPoint) {
	c.heading("Share of checks that waited at most 1 s", [2]string{"line wait", "each second"}, [2]string{"line max", "so far"})
	top, bottom := c.row(56)
	y := func(share float64) float64 { return bottom - (bottom-top)*share }
	for _, share := range []float64{0, 1} {
		c.rule("grid", y(share))
		c.label("end", plotLeft-6, y(share), fmt.Sprintf("%.0f%%", 100*share))
	}
	points = waited(points)
	c.series("line max", points, func(p judge.CheckPoint) float64 { return y(p.AnsweredShareSoFar) })
	c.series("line wait", points, func(p judge.CheckPoint) float64 { return y(float64(p.Prompt) / float64(p.Waited)) })
	for _, p := range points {
		c.box("hover", fmt.Sprintf("%.0f s: %s of %s; %.3f%% so far", p.AtS, grouped(p.Prompt), grouped(p.Waited), 100*p.AnsweredShareSoFar),
			c.x(p.AtS), top, c.x(p.AtS+1), bottom)
	}
}

func (c *chart) rates(points []judge.CheckPoint) {
	c.heading("Checks a second", [2]string{"line max", "due"}, [2]string{"line p50", "of those, answered"})
	most := int64(1)
	for _, p := range points {
		most = max(most, p.Due)
	}
	top, bottom := c.row(56)
	y := func(n int64) float64 { return bottom - (bottom-top)*float64(n)/float64(most) }
	for _, n := range []int64{0, most} {
		c.rule("grid", y(n))
		c.label("end", plotLeft-6, y(n), grouped(n))
	}
	c.series("line max", points, func(p judge.CheckPoint) float64 { return y(p.Due) })
	c.series("line p50", points, func(p judge.CheckPoint) float64 { return y(p.Answered) })
}

// series leaves a gap for each second that has no point.
func (c *chart) series(class string, points []judge.CheckPoint, y func(judge.CheckPoint) float64) {
	var line steps
	for i, p := range points {
		line.to(c.x(p.AtS), y(p))
		if i == len(points)-1 || points[i+1].AtS > p.AtS+1.5 {
			c.path(class, "", "%sH%.1f", line.String(), c.x(p.AtS+1))
			line.Reset()
		}
	}
}
