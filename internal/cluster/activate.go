package cluster

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/safety"
)

// Validators are upgraded one at a time, and one that meets later rules than it supports must stop. So each heartbeat
// says which rules its sender supports, and new ones are activated only once every voter and every running reader does.

const (
	activatePace = time.Second
	// Every member must have supported the rules for this long. So a reader counts though it restarts,
	// or though this validator has only just started and has yet to hear it.
	supportedFor = 10 * time.Second
)

// keepActivating raises the cluster's rules as far as its members support, until ctx ends.
func (p *Health) keepActivating(ctx context.Context) {
	var s support
	for sleep.For(ctx, activatePace) {
		rules := s.observe(p.supportedByAll(), time.Now())
		if rules <= p.Replica.Load().Rules() {
			continue
		}
		proposing, cancel := context.WithTimeout(ctx, supportedFor)
		if _, err := p.Replica.Propose(proposing, &safety.Activate{Rules: rules}); err != nil {
			p.Logger.Debug("could not activate new rules", "rules", rules, "error", err)
		}
		cancel()
	}
}

// supportedByAll returns the latest rules that every member supports, or zero while a voter is not heard.
func (p *Health) supportedByAll() safety.Rules {
	rules := safety.LatestRules
	for _, member := range p.Members() {
		l := p.link(member.Name)
		switch {
		case member.Name == p.Name:
		case l != nil && l.heard.Load().alive():
			rules = min(rules, l.heard.Load().Rules)
		case member.Voter:
			return 0
		}
	}
	return rules
}

// support is which rules all members support, and since when.
type support struct {
	rules safety.Rules
	since time.Time
}

// observe returns the rules that have been supported for long enough, or zero.
func (s *support) observe(rules safety.Rules, now time.Time) safety.Rules {
	if rules != s.rules {
		*s = support{rules, now}
	}
	if now.Sub(s.since) < supportedFor {
		return 0
	}
	return rules
}
