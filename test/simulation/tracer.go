package main

import (
	"context"
	"log/slog"
	"regexp"
	"slices"
	"strings"

	"github.com/meridian-network/belay/test/simulation/sched"
)

var validatorNames = regexp.MustCompile(`validator-\d(, validator-\d)*`)

// tracer puts what a validator logs in the trace.
type tracer struct {
	m     *machine
	attrs []slog.Attr
}

func (tracer) Enabled(context.Context, slog.Level) bool { return true }

func (t tracer) WithGroup(string) slog.Handler { return t }

func (t tracer) WithAttrs(attrs []slog.Attr) slog.Handler { return tracer{t.m, attrs} }

func (t tracer) Handle(_ context.Context, r slog.Record) error {
	// The real clock decides how often that one is logged.
	if !sched.Alive() || r.Message == "cannot fetch a checkpoint yet" {
		return nil
	}
	if strings.Contains(r.Message, "serving as a voter") {
		for range 3 {
			sched.At(t.m.between(0, ms), func() { t.m.askAll(t.m.chains[0].anchor) })
		}
	}
	if r.Level > slog.LevelDebug {
		t.m.count("logged: " + validatorNames.ReplaceAllString(r.Message, "N"))
	}
	if attrs := slices.Clip(t.attrs); t.m.trace != nil && (r.Level > slog.LevelDebug || *verbose) {
		r.Attrs(func(a slog.Attr) bool { attrs = append(attrs, a); return true })
		t.m.note("  %s: %s %v", t.m.name, r.Message, attrs)
	}
	return nil
}
