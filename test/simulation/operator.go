package main

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// admin calls one of the methods that the validator adds to its admin listener.
func (m *machine) admin(method string, param any) error {
	params, _ := json.Marshal([]any{param}) // Every request has an encoding.
	_, err := m.methods[method](context.Background(), params)
	return err
}

// insist puts a request to one voter after another, until one acknowledges it.
func (w *world) insist(request func(*machine) error, then func()) {
	done := false
	var try func()
	try = func() {
		if done {
			return
		}
		sched.At(time.Second, try)
		w.anyVoter().client(func(m *machine) {
			if err := request(m); err == nil && !done {
				done = true
				sched.At(0, then)
			}
		})
	}
	try()
}

// halt has an operator halt every chain, and resume a little later.
func (w *world) halt() bool {
	w.anyVoter().client(func(m *machine) {
		number, err := m.validator.Halt(context.Background(), api.HaltRequest{Reason: "a drill"})
		if err != nil {
			return
		}
		w.note("%s acknowledges halt %d", m.name, number)
		w.count("path: a halt is acknowledged")
		w.judge.noteHalt(number)
		w.askAll(w.chains[0].anchor)
		w.aftershock()
		sched.At(w.between(100*ms, time.Second), func() { w.resume(number) })
	})
	return true
}

func (w *world) resume(halt uint64) {
	if slices.Contains(w.judge.resumed, halt) {
		return
	}
	w.judge.noteResume(halt)
	w.insist(func(m *machine) error {
		return m.validator.Resume(context.Background(), api.ResumeRequest{Halt: hexutil.Uint64(halt)})
	}, func() {})
}

// abandon has an operator try to abandon a chain. Belay must refuse unless it is silent.
func (w *world) abandon(c *chain) {
	w.anyVoter().client(func(m *machine) {
		c.askedToAbandon = true
		_, err := m.validator.Abandon(context.Background(), api.AbandonRequest{ChainID: c.id, Reason: "it seems dead"})
		w.note("an operator abandons %s at %s: %v", c.name, m.name, err)
	})
}

func (w *world) abandonAny() bool {
	w.abandon(pick(w, w.chains...))
	return true
}

// addChain has an operator add a chain that has been running since the start.
func (w *world) addChain(c *chain) {
	configured := c.config()
	request := api.ChainRequest{
		ChainID: c.id, Endpoints: configured.Nodes, Sequencer: configured.Sequencer, BlockTimeMS: hexutil.Uint64(configured.BlockTime / ms),
		Anchor: c.anchor.Block(), AnchorTimestamp: hexutil.Uint64(c.anchor.Time),
	}
	w.note("an operator adds %s", c.name)
	w.insist(func(m *machine) error { return m.admin("admin_addChain", request) }, func() {
		w.note("%s has been added", c.name)
		w.count("path: a chain is added")
		c.followed, w.storm.endsAt = true, max(w.storm.endsAt, now())
	})
}

// changeVoters has an operator make a voter of a reader, or remove a voter and stop it for good.
func (w *world) changeVoters() bool {
	m := w.anyMachine()
	if w.changing != nil || m.retired || m.voter && len(w.voters()) == 1 || slices.ContainsFunc(w.machines, func(m *machine) bool { return m.isolatedSince != never || m.divergedAt > 0 }) {
		return false
	}
	w.note("an operator changes %s; it is a voter: %t", m.name, m.voter)
	w.changing = m
	w.insist(func(at *machine) error {
		if at == m || w.changing != m {
			return errRefused
		}
		return at.changeVoter(m)
	}, func() { w.finishChange(m) })
	return true
}

func (m *machine) changeVoter(other *machine) error {
	if _, err := m.validator.Halts(context.Background()); err != nil {
		return err
	}
	// An earlier try may have made the change.
	votes := slices.ContainsFunc(m.validator.Node().Members, func(member api.Member) bool { return member.Name == other.name && member.Voter })
	switch {
	case votes != other.voter && m.changeSeenAt != 0 && now() > m.changeSeenAt+2*time.Second:
		return nil
	case votes != other.voter:
		m.changeSeenAt = cmp.Or(m.changeSeenAt, now())
		return errRefused
	case other.voter:
		return m.admin("admin_removeMember", other.name)
	}
	return m.admin("admin_addVoter", api.VoterRequest{Name: other.name})
}

func (w *world) finishChange(m *machine) {
	w.note("the change of %s is made", m.name)
	w.count("path: the voters change")
	if m.voter = !m.voter; !m.voter {
		m.retired = true
		m.stop()
	}
	for _, other := range w.machines {
		other.changeSeenAt = 0
	}
	w.changing, w.storm.endsAt = nil, max(w.storm.endsAt, now())
	w.storm.clusterTroubledUntil = max(w.storm.clusterTroubledUntil, now())
}
