package judge

import (
	"fmt"
	"iter"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// A routeLevel is a request to give a route a level, until the next for the same route.
type routeLevel struct {
	route history.Route
	level api.Level
	span
}

func routeLevels(requests []*history.SetRoute) (levels []routeLevel) {
	for r, s := range spansOf(requests, func(r *history.SetRoute) bool { return r.MinLevel != 0 }) {
		if r.MinLevel > api.LocalUnsafe {
			levels = append(levels, routeLevel{r.Route, r.MinLevel, s})
		}
	}
	for _, r := range routeAges(requests) { // "An age implies at least cross-unsafe."
		levels = append(levels, routeLevel{r.route, api.CrossUnsafe, r.span})
	}
	return levels
}

// spansOf yields each request that gives one field, with how long it lasts: until the next of those for the same route.
func spansOf(requests []*history.SetRoute, gives func(*history.SetRoute) bool) iter.Seq2[*history.SetRoute, span] {
	return func(yield func(*history.SetRoute, span) bool) {
		for _, r := range requests {
			s := spanFrom(r.Sent, r.Acked)
			for _, other := range requests {
				if other == r || other.Route != r.Route || !gives(other) {
					continue
				}
				acked := spanFrom(other.Sent, other.Acked).sure.from
				if mayBeLater := acked >= r.Sent; mayBeLater {
					s.sure.to = min(s.sure.to, other.Sent)
				}
				if surelyLater := other.Sent > s.sure.from; surelyLater {
					s.possible.to = min(s.possible.to, acked)
				}
			}
			if gives(r) && !yield(r, s) {
				return
			}
		}
	}
}

// onRoute reports whether a message from one chain to another is on a route. A check may name no destination.
func onRoute(r history.Route, from, to int) bool {
	fromMatches := r.From == history.NoChain || r.From == from
	toMatches := r.To == history.NoChain || r.To == to || to == history.NoChain
	return fromMatches && toMatches
}

// mayNeed returns the highest level that a check's message may have needed, from some moment until the check was done.
func (t *trial) mayNeed(q *history.Check, m history.Message, w window) api.Level {
	level := q.MinLevel
	w.to = max(w.to, q.Done)
	for _, r := range t.routes {
		if r.possible.overlaps(w) && onRoute(r.route, m.Chain, q.Chain) {
			level = max(level, r.level)
		}
	}
	return level
}

// judgeRoutedCheck tests any answer about a message whose route surely had a level.
func (t *trial) judgeRoutedCheck(found *findings, q *history.Check, a *history.Attempt, w window) {
	for _, r := range t.routes {
		if !r.holdsThrough(w) {
			continue
		}
		for i, m := range q.Messages {
			if !onRoute(r.route, m.Chain, q.Chain) {
				continue
			}
			// Several messages are valid at their lowest level, which may be that of one on another route.
			kept := a.Answer.Verdict != api.Valid || a.Answer.Level >= r.level ||
				(len(q.Messages) > 1 && t.mayHaveHad(a.Validator, m, r.level, w))
			t.judgeKept(found, ruleRouteLevel, kept, window{r.sure.from, w.to}, func() (string, string) {
				return t.describe(q, a, i), fmt.Sprintf("its route has needed %v since %s", r.level, t.clock(r.sure.from))
			})
		}
	}
}

func (t *trial) mayHaveHad(validator int, m history.Message, level api.Level, w window) bool {
	seen := t.levelWindow(validator, level, w)
	b := t.bestHolder(m, level, seen, w)
	return b != nil && b.mayShow(level, seen)
}
