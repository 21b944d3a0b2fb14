package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/validator"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// machine is what a validator runs on. Its exported methods are called by the stand-ins in build/_standins.
type machine struct {
	*world
	name   string
	voter  bool
	config config.Config
	nodes  map[string]*node // by URL

	disk      disk
	oldDisks  []disk
	writeTime time.Duration
	linkDelay time.Duration
	// cutTo counts the faults that drop what it sends to another.
	cutTo   map[*machine]int
	cutFrom map[*node]bool
	// isolatedSince is never unless it is cut off from all the others.
	isolatedSince time.Duration

	life
}

// life is what a crash ends.
type life struct {
	process   *sched.Process // nil while it is down
	validator *validator.Validator
	requests  http.Handler
	messages  func(peer.Channel) *peer.Handler
	writing   *protocol.Write
	// heard is when each node last told it a head, by its own clock.
	heard map[*node]time.Duration

	diverge func()
	// divergedAt is zero unless its state has been spoiled.
	divergedAt time.Duration
}

func (w *world) foundCluster() {
	voters, marked := pick(w, 3, 3, 3, 3, 3, 3, 5, 1), !w.oneIn(4)
	network := config.Network{ExpiryWindow: time.Hour, Settlement: config.Settlement{Chain: w.settlement.config(false)}}
	nodes := map[string]*node{}
	for _, c := range w.all() {
		if c != w.settlement {
			network.Chains = append(network.Chains, c.config(marked))
		}
		for _, n := range c.nodes {
			nodes[n.url()] = n
		}
	}
	for k := range voters + pick(w, 0, 0, 1) {
		m := &machine{
			world: w, name: fmt.Sprint("validator-", k), voter: k < voters, nodes: nodes, writeTime: ms,
			cutTo: map[*machine]int{}, cutFrom: map[*node]bool{}, isolatedSince: never,
		}
		if w.machines = append(w.machines, m); m.voter {
			m.disk.state.Founding, w.voters = true, append(w.voters, config.Voter{Name: m.name, Peer: m.name})
		}
	}
	timeout := 500 * ms
	if w.oneIn(6) {
		timeout = raftlog.DefaultElectionTimeout // which spends half of the processor's time on heartbeats
	}
	w.note("%d of %d validators vote, with an election timeout of %v; sequencers' nodes are marked: %t", voters, len(w.machines), timeout, marked)
	for _, m := range w.machines {
		m.config = config.Config{
			Name: m.name, Listen: config.Listen{Peer: m.name}, Voters: w.voters, Network: network,
			Tuning: config.Tuning{ElectionTimeout: timeout, HeadPollsPerSecond: 500, BlockAllowance: time.Second, SupportAllowance: 8 * time.Second},
		}
		m.oldDisks = []disk{m.disk}
		m.start()
	}
}

func (w *world) named(name string) *machine {
	return w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.name == name })]
}

func (m *machine) start() {
	if m.process != nil {
		return
	}
	m.note("%s starts", m.name)
	m.process = &sched.Process{Host: m, Panicked: func(report string) { m.violate("recovery", "%s panics: %s", m.name, report) }}
	m.heard = map[*node]time.Duration{}
	m.process.Go(func() {
		m.violate("recovery", "%s exits: %v", m.name, validator.Serve(context.Background(), &m.config, slog.New(tracer{m: m})))
	})
}

func (m *machine) Serve(v *validator.Validator, diverge func()) {
	m.validator, m.diverge = v, diverge
	m.process.Go(m.followNotices)
}

// stop ends the process without a word. A write that is under way may be lost, or its second half.
func (m *machine) stop() {
	if m.process == nil {
		return
	}
	m.note("%s goes down", m.name)
	if w := m.writing; w != nil {
		m.count("fault: write cut short")
		m.persist(pick(m.world, &protocol.Write{}, &protocol.Write{State: w.State}, w))
	}
	m.process.Kill()
	m.life = life{}
}

// clock is the machine's own time.
func (m *machine) clock() time.Duration { return now() - m.process.Stalled() }

// disk is a value: a copy of it is an old disk.
type disk struct {
	state protocol.State
	log   *protocol.Log
}

func (d disk) copy() disk {
	if d.log != nil {
		d.log = &protocol.Log{Checkpoint: d.log.Checkpoint, Entries: slices.Clone(d.log.Entries)}
	}
	return d
}

func (d disk) last() (at protocol.Position) {
	if d.log != nil {
		at = d.log.Last()
	}
	return at
}

func (m *machine) ReadDisk() (protocol.State, *protocol.Log) { return m.disk.state, m.disk.copy().log }

func (m *machine) WriteDisk(w *protocol.Write) error {
	m.writing = w
	sched.Sleep(m.between(m.writeTime/2, m.writeTime))
	m.writing = nil
	m.persist(w)
	return nil
}

func (m *machine) persist(w *protocol.Write) {
	if w.State != nil {
		m.disk.state = *w.State
	}
	if w.Replace != nil {
		m.count("path: a checkpoint is written")
		m.disk.log = &protocol.Log{Checkpoint: w.Replace}
	}
	if len(w.Entries) > 0 {
		if err := m.disk.log.Extend(w.Entries); err != nil {
			m.violate("durability", "%s: %v", m.name, err)
		}
	}
}

// rarePaths are counted when a validator logs them.
var rarePaths = []string{
	"rejoining through", "starting the cluster", "standing for election", "handing the leadership", "gone on without", "all must stop", "lost while rejoining",
	"has diverged", "served false data", "refused a record", "cannot report a head", "could not report a trial", "could not digest a block",
}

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
			sched.At(t.m.between(0, ms), func() { t.m.askAll(t.m.chains[0].head.at(0)) })
		}
	}
	for _, path := range rarePaths {
		if strings.Contains(r.Message, path) {
			t.m.count("path: " + path)
		}
	}
	if attrs := slices.Clip(t.attrs); t.m.trace != nil && (r.Level > slog.LevelDebug || *verbose) {
		r.Attrs(func(a slog.Attr) bool { attrs = append(attrs, a); return true })
		t.m.note("  %s: %s %v", t.m.name, r.Message, attrs)
	}
	return nil
}
