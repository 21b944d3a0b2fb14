//go:build crashpoints

package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/eventually"
)

func tripwired(t *testing.T, n network, voters int) *cluster {
	c := newCluster(t, load(t, n.shortFile(t)).Network, voters)
	for _, name := range c.voters {
		c.edit(name, func(cfg *config.Config) { cfg.AutoHalt.CascadeBlocks = 3 })
	}
	return c
}

// startDoomedAt starts a validator that dies as it applies a notice, before it can halt.
func (c *cluster) startDoomedAt(name string, notice int) (awaitDeath func()) {
	c.edit(name, func(*config.Config) {})
	p := launchWith(c.t, []string{fmt.Sprint("BELAY_CRASH_AT=mid-cascade:", notice)}, c.at(name, "serve")...)
	c.t.Cleanup(func() { _ = p.Process.Kill() })
	return func() {
		eventually.Succeeds(c.t, func() error {
			said := p.said.String()
			return expect(strings.Contains(said, "crash point reached"), "%s has not died:\n%s", name, said)
		})
		p.wait()
	}
}

// cascade rolls back one block of chain a, from which so many of chain b's consumed.
func (n network) cascade(c *cluster, consumers int) {
	source, m := n.a.emit()
	top := source
	for range consumers {
		top = n.b.consume(m)
	}
	c.awaitStatus("v0", func(s api.Status) bool {
		head := s.Chains[1].Heads.CrossUnsafe
		return head != nil && head.Hash == top.Hash
	})
	n.a.Move(source.Parent.Child()) // With no rival it would be only a doubt, if the machine stalled just now.
}

func TestAnAutomaticHaltIsMadeOnceThoughAValidatorDies(t *testing.T) {
	n := newNetwork(t)
	c := tripwired(t, n, 3)
	c.start("v0", "v1", "v2")
	n.awaitPolls()
	n.cascade(c, 1)
	c.awaitStatus("v0", func(s api.Status) bool { return s.Notice == 1 })
	n.b.rewind(0)
	n.b.Pause() // The notices count its blocks.
	c.kill("v2")
	awaitDeath := c.startDoomedAt("v2", 2)
	awaitVoters(t, c.path("v2"), "v0 v1 v2", 3)
	c.awaitHalts("v0")

	n.cascade(c, 2)
	awaitDeath()
	c.awaitHalts("v0", "notice 2 replaces 3 blocks")
	automatic := haltNumber(c.awaitStatus("v0", func(s api.Status) bool { return len(s.Halts) == 1 }).Halts[0].Number)
	outcome{0, "is lifted"}.of(t, c.at("v1", "resume", automatic.String())...)
	c.start("v2") // It replays the notice, and must not halt again.
	awaitVoters(t, c.path("v2"), "v0 v1 v2", 3)
	automatic.next().of(t, c.at("v2", "halt", "--reason", "the next")...)
	c.awaitHalts("v2", "the next")
}

func TestAnAutomaticHaltOutlivesTheOnlyValidator(t *testing.T) {
	n := newNetwork(t)
	c := tripwired(t, n, 1)
	awaitDeath := c.startDoomedAt("v0", 1)
	n.awaitPolls()
	n.cascade(c, 2)
	awaitDeath()
	c.start("v0")
	c.awaitHalts("v0", "notice 1 replaces 3 blocks")
}
