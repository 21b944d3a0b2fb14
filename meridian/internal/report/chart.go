package report

import (
	"fmt"
	"strings"
)

// The chart's geometry, in SVG units. Time runs from plotLeft to plotRight.
const (
	chartWidth = 1240
	plotLeft   = 76
	plotRight  = 1170
	// letterWidth is about one letter of a label.
	letterWidth = 6.2
)

// chart is panels stacked on one time axis, as shapes that the template writes
// out and the style sheet colours.
type chart struct {
	Width, Height float64
	Paths         []path
	Labels        []label

	spanS float64
}

type path struct{ Class, D, Tip string }

type label struct {
	Class, Text string
	X, Y        float64
}

func (c *chart) x(atS float64) float64 {
	return plotLeft + (plotRight-plotLeft)*min(max(atS/c.spanS, 0), 1)
}

// row claims the next stretch of the chart's height.
func (c *chart) row(height float64) (top, bottom float64) {
	top = c.Height
	c.Height += height
	return top, c.Height
}

func (c *chart) path(class, tip, format string, args ...any) {
	c.Paths = append(c.Paths, path{class, fmt.Sprintf(format, args...), tip})
}

func (c *chart) box(class, tip string, left, top, right, bottom float64) {
	c.path(class, tip, "M%.1f %.1fH%.1fV%.1fH%.1fZ", left, top, right, bottom, left)
}

func (c *chart) rule(class string, y float64) {
	c.path(class, "", "M%d %.1fH%d", plotLeft, y, plotRight)
}

func (c *chart) label(class string, x, y float64, text string) {
	c.Labels = append(c.Labels, label{class, text, x, y})
}

// heading opens a panel. Each key is a class and its meaning.
func (c *chart) heading(title string, keys ...[2]string) {
	_, bottom := c.row(40)
	y := bottom - 14
	c.label("title", plotLeft, y, title)
	x := float64(plotRight)
	for i := range keys {
		class, meaning := keys[len(keys)-1-i][0], keys[len(keys)-1-i][1]
		x -= letterWidth * float64(len([]rune(meaning)))
		c.label("", x, y, meaning)
		if strings.HasPrefix(class, "line") {
			c.path(class, "", "M%.1f %.1fh18", x-23, y)
		} else {
			c.box(class, "", x-17, y-5, x-5, y+5)
		}
		x -= 36
	}
}

// steps is an outline whose value holds until the next one.
type steps struct{ strings.Builder }

func (s *steps) to(x, y float64) {
	if s.Len() == 0 {
		fmt.Fprintf(s, "M%.1f %.1f", x, y)
	} else {
		fmt.Fprintf(s, "H%.1fV%.1f", x, y)
	}
}

// shelves keeps labels from overlapping. It holds where each shelf's last label ends.
type shelves []float64

// place returns the first shelf with room from left on, and fills it to right.
func (s *shelves) place(left, right float64) int {
	for i, end := range *s {
		if end < left {
			(*s)[i] = right
			return i
		}
	}
	*s = append(*s, right)
	return len(*s) - 1
}
