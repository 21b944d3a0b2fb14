package raftlog

import (
	"context"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/config"
)

// election hurries raft's elections. When a quorum of the voters hear no leader,
// they stand one after another, in the order of their names.
//
// Raft has one timeout both for noticing a lost leader and for finishing an election,
// so a short one never elects anybody over a slow link. Here raft keeps a long one.
// This affects only when an election begins, never who may win it.
type election struct {
	seat   *seat
	member *member
	stop   func()

	mu    sync.Mutex
	heard map[string]hearing
	news  latest.Prompt

	orphanedAt time.Time // since when a quorum has heard no leader; zero otherwise
	stoodAt    time.Time
}

type hearing struct {
	pulse pulse
	at    time.Time
}

func (s *seat) startElection(m *member) *election {
	e := &election{seat: s, member: m, heard: map[string]hearing{}, news: latest.NewPrompt()}
	ctx, cancel := context.WithCancel(context.Background())
	var done sync.WaitGroup
	done.Go(func() { e.run(ctx) })
	e.stop = func() {
		successor := e.successor()
		cancel()
		done.Wait()
		m.handOver(successor) // under the last pulse, or the others would start an election of their own
		s.pulse.Store(pulseAbsent)
	}
	return e
}

func (e *election) run(ctx context.Context) {
	listeners := map[config.Voter]context.CancelFunc{}
	ticker := time.NewTicker(e.seat.cfg.pulseInterval())
	defer ticker.Stop()
	for {
		newLeader := e.member.server.LeaderChangedNotify()
		e.listenToSeats(ctx, listeners)
		e.step(ctx)
		select {
		case <-ticker.C:
		case <-newLeader:
		case <-e.news:
		case <-ctx.Done():
			return
		}
	}
}

func (e *election) listenToSeats(ctx context.Context, listeners map[config.Voter]context.CancelFunc) {
	seated := e.seat.seats()
	for v, cancel := range listeners {
		if now, _ := seated.find(v.Name); now != v && e.member.members().named(v.Name).ID == 0 {
			cancel()
			delete(listeners, v)
		}
	}
	for _, v := range seated.Voters {
		if listeners[v] == nil && v.Name != e.seat.cfg.Name {
			var listening context.Context
			listening, listeners[v] = context.WithCancel(ctx)
			go listen(listening, e.seat.cfg, v.Peer, func(p pulse) { e.hear(v.Name, p) }, func() { e.lose(v.Name) })
		}
	}
}

func (e *election) hear(name string, p pulse) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if last := e.heard[name].at; !last.IsZero() && time.Since(last) > e.seat.cfg.longSilence() {
		e.member.port.reset(e.member.members().named(name).ID) // the way is open again
	}
	e.note(name, hearing{p, time.Now()})
}

func (e *election) lose(name string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.note(name, hearing{pulseAbsent, e.heard[name].at})
}

func (e *election) note(name string, h hearing) {
	if e.heard[name].pulse != h.pulse {
		e.news.Send()
	}
	e.heard[name] = h
}

// pulses returns what each seat is saying now.
func (e *election) pulses() map[string]pulse {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := map[string]pulse{}
	for name, h := range e.heard {
		if time.Since(h.at) < e.seat.cfg.ElectionTimeout {
			now[name] = h.pulse
		}
	}
	return now
}

func (e *election) step(ctx context.Context) {
	self, timeout := e.seat.cfg.Name, e.seat.cfg.ElectionTimeout
	members, pulses := e.member.members(), e.pulses()
	pulses[self] = ownPulse(members.withID(e.member.id()), e.member.leads(), members, pulses)
	if e.seat.pulse.Load() != pulses[self] {
		e.seat.pulse.Store(pulses[self])
	}
	turn, due := turnToStand(self, members, pulses)
	if !due {
		e.orphanedAt = time.Time{}
		return
	}
	if e.orphanedAt.IsZero() {
		e.orphanedAt = time.Now()
	}
	// Standing once only leaves raft's own timeout the quiet that it needs, if this fails.
	first := e.stoodAt.Before(e.orphanedAt) && time.Since(e.stoodAt) > raftTimeoutFactor*timeout
	if first && time.Since(e.orphanedAt) >= time.Duration(turn)*timeout/2 && e.member.mayCampaign() {
		e.stoodAt = time.Now()
		e.seat.cfg.Logger.Info("agreed log: standing for election, as no leader is heard")
		e.member.campaign(ctx)
	}
}

// ownPulse lets a leader that has gone deaf say so, though it can still send.
func ownPulse(self memberInfo, leads bool, members memberList, others map[string]pulse) pulse {
	audible := func(m memberInfo) bool { _, ok := others[m.Name]; return ok || m == self }
	switch {
	case !self.Voter:
		return pulseAbsent
	case leads && members.quorum(audible):
		return pulseLeading
	case leads:
		return pulseAbsent
	}
	for _, p := range others {
		if p == pulseLeading {
			return pulseFollowing
		}
	}
	return pulseOrphaned
}

// turnToStand says whether an election is due, and how many voters stand before self.
func turnToStand(self string, members memberList, pulses map[string]pulse) (turn int, due bool) {
	orphaned := func(m memberInfo) bool { return pulses[m.Name] == pulseOrphaned }
	for _, m := range members {
		if m.Voter && orphaned(m) && m.Name < self {
			turn++
		}
	}
	return turn, pulses[self] == pulseOrphaned && members.quorum(orphaned)
}

// successor returns a seated member that is following the leader, or 0.
func (e *election) successor() uint64 {
	for name, p := range e.pulses() {
		if p == pulseFollowing && e.seat.seats().has(name) {
			return e.member.members().named(name).ID
		}
	}
	return 0
}
