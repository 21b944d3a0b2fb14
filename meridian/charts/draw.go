package main

import (
	"bytes"
	"fmt"
	"math"
)

// A panel's size, and the edges of its plot, in pixels.
const (
	width, height            = 460, 330
	left, right, top, bottom = 64, 436, 56, 280
)

const blue, orange, grey = "#1f6fb2", "#d9730d", "#777"

type point struct{ x, y float64 }

type series struct {
	name, color string
	dashed      bool
	dots, line  []point
}

type panel struct {
	title  string
	x, y   axis
	series []series
}

// axis runs from its first tick to its last.
type axis struct {
	name  string
	ticks []float64
	log   bool
}

// linear returns an axis from zero to at least most, with round ticks.
func linear(name string, most float64) axis {
	step := math.Pow(10, math.Floor(math.Log10(most/6)))
	for _, factor := range []float64{2, 2.5, 2} {
		if most/step > 6 {
			step *= factor
		}
	}
	a := axis{name: name}
	for i := range int(math.Ceil(most/step)) + 1 {
		a.ticks = append(a.ticks, float64(i)*step)
	}
	return a
}

func (a axis) last() float64 { return a.ticks[len(a.ticks)-1] }

func (a axis) place(v, from, to float64) float64 {
	share := v / a.last()
	if a.log {
		share = math.Log(v/a.ticks[0]) / math.Log(a.last()/a.ticks[0])
	}
	return from + max(share, 0)*(to-from)
}

func label(v float64) string {
	switch {
	case v >= 1e6:
		return fmt.Sprintf("%gM", v/1e6)
	case v >= 1e3:
		return fmt.Sprintf("%gk", v/1e3)
	}
	return fmt.Sprint(v)
}

// draw returns an SVG with the panels side by side.
func draw(panels []panel) []byte {
	var b bytes.Buffer
	put := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	put(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12" fill="#222">`, width*len(panels), height)
	put(`<rect width="100%%" height="100%%" fill="#fff"/>`)
	for i, p := range panels {
		put(`<g transform="translate(%d)">`, i*width)
		p.drawFrame(put)
		p.drawSeries(put)
		put(`</g>`)
	}
	put(`</svg>`)
	return b.Bytes()
}

func (p panel) drawFrame(put func(string, ...any)) {
	put(`<text x="%d" y="22" font-size="14" font-weight="bold">%s</text>`, left, p.title)
	put(`<text x="%d" y="%d" text-anchor="middle">%s</text>`, (left+right)/2, height-12, p.x.name)
	put(`<text transform="translate(16 %d) rotate(-90)" text-anchor="middle">%s</text>`, (top+bottom)/2, p.y.name)
	for _, tick := range p.x.ticks {
		x := p.x.place(tick, left, right)
		put(`<path d="M%.1f %dV%d" stroke="#e4e4e4"/><text x="%.1f" y="%d" text-anchor="middle">%s</text>`, x, top, bottom, x, bottom+17, label(tick))
	}
	for _, tick := range p.y.ticks {
		y := p.y.place(tick, bottom, top)
		put(`<path d="M%d %.1fH%d" stroke="#e4e4e4"/><text x="%d" y="%.1f" text-anchor="end">%s</text>`, left, y, right, left-6, y+4, label(tick))
	}
}

func (p panel) drawSeries(put func(string, ...any)) {
	for i, s := range p.series {
		mark, dashes, line := "●", "none", ""
		if s.dashed {
			mark, dashes = "- -", "5 4"
		}
		put(`<text x="%d" y="43" fill="%s">%s %s</text>`, left+i*100, s.color, mark, s.name)
		for _, at := range s.line {
			line += fmt.Sprintf("%.1f,%.1f ", p.x.place(at.x, left, right), p.y.place(at.y, bottom, top))
		}
		put(`<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5" stroke-dasharray="%s"/>`, line, s.color, dashes)
		for _, at := range s.dots {
			put(`<circle cx="%.1f" cy="%.1f" r="3" fill="%s" opacity=".7"/>`, p.x.place(at.x, left, right), p.y.place(at.y, bottom, top), s.color)
		}
	}
}
