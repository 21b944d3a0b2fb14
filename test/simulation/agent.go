package main

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// agent stands between a chain's batcher and its node. Its word is always true.
type agent struct {
	// released is the highest block that the batcher has been given, or the head at the agent's start.
	released uint64
	// It refuses requests until startedAt, and leaves them waiting until pausedUntil.
	startedAt, pausedUntil time.Duration
}

func (c *chain) agentConfig() *config.ChainAgent {
	if c.agent == nil {
		return nil
	}
	return &config.ChainAgent{Address: c.name + "-agent:1", PublicKey: common.Hash{1}, Token: config.Secret(common.Hash{2}.Hex())}
}

// giveToBatcher is called before blocks can be posted.
func giveToBatcher(batch []*block) {
	for _, b := range batch {
		b.sent = true
		if a := b.chain.agent; a != nil {
			a.released = max(a.released, b.Number)
		}
	}
}

func (a *agent) status() agentlink.Status {
	return agentlink.Status{Released: &agentlink.Released{
		Process: uint64(a.startedAt), Height: a.released, Timestamp: uint64(sched.Epoch.Add(a.startedAt).Unix()),
		UptimeSeconds: int64((now() - a.startedAt) / time.Second),
	}}
}

func (m *machine) AskAgent(ctx context.Context, address string) (agentlink.Status, error) {
	listens := func(c *chain) bool { return c.agent != nil && c.agentConfig().Address == address }
	c := m.chains[slices.IndexFunc(m.chains, listens)]
	var status agentlink.Status
	var refusal error
	err := m.exchange(ctx, never, func() bool { return !m.cutFrom(c) }, func(reply func()) {
		if now() < c.agent.startedAt {
			refusal = errRefused
			reply()
			return
		}
		// A paused agent had its answer ready, which is the worst case.
		status = c.agent.status()
		sched.At(max(0, c.agent.pausedUntil-now()), reply)
	})
	if err != nil {
		return agentlink.Status{}, err
	}
	return status, refusal
}

// countAgentsWord counts the notices that came too soon to rest on anything else.
func (w *world) countAgentsWord(k claim) {
	b := k.fault
	unannounced := k.cause == api.CauseRollback && !b.undone() && b.announcedAt == 0 && b.departures == 1
	if unannounced && b.chain.agent != nil && now() < b.leftAt+healthyWithin {
		w.count("path: a block falls on its agent's word")
	}
}

// troubleAgent gives a running agent a fault, in which its chain rolls back.
func (w *world) troubleAgent(what string, begin func(c *chain, d time.Duration)) bool {
	c := w.steadyChain()
	if c == nil || c.agent == nil || now() < max(c.agent.startedAt, c.agent.pausedUntil) {
		return false
	}
	d := w.duration(pick(w, 800*ms, 3*time.Second, 15*time.Second))
	w.note("%s's agent is %s for %v", c.name, what, d)
	begin(c, d)
	last := w.dropUnposted(c)
	if w.oneIn(2) {
		w.returnAndPost(last, w.between(0, d))
	}
	return true
}

func (w *world) agentDies() bool {
	return w.troubleAgent("dead", func(c *chain, d time.Duration) {
		c.agent.startedAt = now() + d
		sched.At(d, func() { c.agent.released = max(c.agent.released, c.head.Number) })
	})
}

func (w *world) agentPauses() bool {
	return w.troubleAgent("paused", func(c *chain, d time.Duration) { c.agent.pausedUntil = now() + d })
}
