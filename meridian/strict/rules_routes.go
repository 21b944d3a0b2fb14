package main

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// carries reports whether a route has the messages from one chain to another, or to one that a check does not name.
func carries(route history.Route, from, to int) bool {
	is := func(end, chain int) bool { return end == history.NoChain || end == chain }
	return is(route.From, from) && (is(route.To, to) || to == history.NoChain)
}

// inForce reports whether a route's level was acknowledged before an attempt, and nothing can have replaced it since.
func (j *judge) inForce(set *history.SetRoute, a history.Attempt) bool {
	mayReplace := func(other *history.SetRoute) bool {
		cameBefore := other.Acked != 0 && other.Acked < set.Sent
		return other != set && other.Route == set.Route && !cameBefore && other.Sent <= a.Received
	}
	return set.Acked != 0 && set.Acked < a.Sent && !slices.ContainsFunc(j.routes, mayReplace)
}

// judgeRoutes takes a valid answer as a claim that each of its sources has the level of its route.
func (j *judge) judgeRoutes(f findings, c *history.Check, a history.Attempt, sources []*block) {
	for _, set := range j.routes {
		if set.MinLevel == api.LocalUnsafe || !j.inForce(set, a) {
			continue
		}
		offRoute := func(b *block) bool { return !carries(set.Route, b.Chain, c.Chain) }
		routed := slices.DeleteFunc(slices.Clone(sources), offRoute)
		if len(routed) == len(sources) {
			if f.broke(ruleRoute, a.Answer.Level >= set.MinLevel) {
				f.say(ruleRoute, a.Sent, "validator %d said valid at %v, though %+v needed %v",
					a.Validator, a.Answer.Level, set.Route, set.MinLevel)
			}
			continue
		}
		for _, b := range routed { // The answer has the level of a source on another route.
			j.claim(f, "a check on a route", a.Validator, b, set.MinLevel, a.Sent, a.Received)
		}
	}
}
