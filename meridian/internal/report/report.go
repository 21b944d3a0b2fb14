// Package report renders the judge's report as one HTML page that needs no
// network and no script: the verdict, the figures, and a timeline of events,
// cascades, check latency and each chain's levels.
package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"strconv"
	"strings"

	"github.com/meridian-network/belay/meridian/internal/judge"
)

var (
	//go:embed report.html
	pageText string
	//go:embed report.css
	styleText string

	pageTemplate = template.Must(template.New("report").Funcs(template.FuncMap{
		"ms":      milliseconds,
		"grouped": grouped,
		"percent": func(share float64) string { return fmt.Sprintf("%.2f%%", 100*share) },
		"whole":   func(x float64) string { return grouped(int64(x + 0.5)) },
		"style":   func() template.CSS { return template.CSS(styleText) },
	}).Parse(pageText))
)

// Write renders report.html.
func Write(w io.Writer, r *judge.Report) error {
	page := struct {
		*judge.Report
		Order      []judge.Promise
		Broken     int64
		Unexamined []judge.Promise
		Chart      *chart
	}{Report: r, Order: judge.Promises[:], Chart: drawTimeline(r)}
	for _, promise := range judge.Promises {
		page.Broken += r.Promises[promise].Violations
		if r.Promises[promise].Examined == 0 {
			page.Unexamined = append(page.Unexamined, promise)
		}
	}
	return pageTemplate.Execute(w, page)
}

// milliseconds writes a delay to about three figures.
func milliseconds(ms float64) string {
	switch {
	case ms >= 1000:
		return fmt.Sprintf("%.2f s", ms/1000)
	case ms >= 100:
		return fmt.Sprintf("%.0f ms", ms)
	}
	return fmt.Sprintf("%.3g ms", ms)
}

// grouped writes a count with commas between its thousands.
func grouped(n int64) string {
	digits := strconv.FormatInt(n, 10)
	var text strings.Builder
	for i, digit := range digits {
		if i > 0 && (len(digits)-i)%3 == 0 {
			text.WriteByte(',')
		}
		text.WriteRune(digit)
	}
	return text.String()
}
