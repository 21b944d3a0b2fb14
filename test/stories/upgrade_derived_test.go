package stories

import (
	"os"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// savedDerivedCluster has only derived chains. A and B have rollup nodes. Up to 12f1ce31, C has only tags.
// 659892ff abandoned it while a block of it was cross-safe, and 12f1ce31 voided its head.
// The archive's copy of the log has a halt that the backup lacks.
type savedDerivedCluster struct {
	savedVoters
	source, delivery, finalOnC *block
	fallen, orphan             *block
}

func newSavedDerivedCluster(t testing.TB, times *savedTimes) *savedDerivedCluster {
	c := &savedDerivedCluster{savedVoters: newSavedVoters(t, times)}
	c.filled = append(c.filled, c.A)
	withRollupNodes := c.rollups()
	if times.Genesis == savedGenesisTime {
		withRollupNodes = []*chain{c.A, c.B}
	}
	for _, v := range c.nodes {
		allDerived(v)
		for _, chain := range withRollupNodes {
			v.follows(chain).RollupNodes = []string{chain.ServeRollupNode(t, c.S).URL}
		}
	}
	return c
}

func (c *savedDerivedCluster) live(then func(step func(v *node))) {
	then(func(*node) { start(c.nodes...) })
	c.source, c.delivery = c.pair()
	c.finalOnC = c.C.Add(hello)
	credit := c.derive(c.source, c.delivery, c.finalOnC)
	then(func(v *node) { v.shows("cross-safe", c.delivery) })
	c.S.Finalize(credit)
	c.C.Finalize(c.finalOnC)
	then(func(v *node) { v.shows("finalized", c.delivery, c.finalOnC) })

	var dropped *block
	dropped, c.fallen = c.pair()
	then(func(v *node) { v.shows("cross-unsafe", c.fallen); saved(c.nodes, dropped, c.fallen) })
	drop(dropped)
	then(func(v *node) { v.shows("invalid", c.fallen) })
	drop(c.fallen)

	safeOnC := c.C.Add(hello)
	c.derive(safeOnC)
	c.orphan = c.B.Add(consume(c.C.Add(hello).Message(0)))
	then(func(v *node) {
		v.shows("cross-unsafe", c.orphan)
		_, err := v.admin.VoidBlock(c.t.Context(), api.VoidRequest{ChainID: c.C.ID, Hash: c.C.Head().Hash, Reason: "a story"})
		must(c.t, err)
		v.shows("invalid", c.orphan)
		c.saveAnswers(c.answersOf(v))
		v.saveBackup(c.backup())
		_, err = v.admin.Halt(c.t.Context(), api.HaltRequest{Reason: "in force", Key: "after the backup", ChainID: c.C.ID})
		must(c.t, err)
		time.Sleep(3 * time.Second) // The copy of the log is written in the background.
	})
}

type savedDerivedAnswers struct {
	Notices []api.Notice
	Undone  api.UndonePage
}

func (c *savedDerivedCluster) answersOf(v *node) (a savedDerivedAnswers) {
	waitFor(c.t, v.config.Name+"'s answers", func() bool {
		var err error
		if a.Notices, err = v.client.Notices(c.t.Context(), 0); err == nil {
			a.Undone, err = v.client.Undone(c.t.Context(), 1, nil)
		}
		return err == nil && !a.Undone.Incomplete
	})
	return a
}

func TestUpgradeInPlaceKeepsWhatWasKnownOfDerivedChains(t *testing.T) {
	forEachSaved(t, "testdata/releases/derived", newSavedDerivedCluster, func(t *testing.T, c *savedDerivedCluster) {
		var saved savedDerivedAnswers
		c.loadAnswers(&saved)
		c.install(c.nodes...)
		for _, v := range c.nodes {
			refusesAll(v.endpoints[c.C])
		}
		defer c.keepProducing(c.S, 300*time.Millisecond)()
		for range 2 { // The second start replays records of both releases.
			start(c.nodes...)
			for _, v := range c.nodes {
				wantSame(t, v.config.Name+"'s answers", c.answersOf(v), saved)
				v.shows("finalized", c.delivery, c.finalOnC)
				v.shows("invalid", c.fallen, c.orphan)
				v.owes(c.B, "B2'")
				c.comesToLatestRules(v)
			}
			killAll(c.nodes...)
		}
		start(c.nodes...)
		next := c.A.Add(hello)
		c.derive(next)
		c.nodes[1].shows("cross-safe", next)
	})
}

func TestUpgradeRestoresFromAReleasesCopyOfTheLog(t *testing.T) {
	forEachSaved(t, "testdata/releases/derived", newSavedDerivedCluster, func(t *testing.T, c *savedDerivedCluster) {
		defer c.keepProducing(c.S, 300*time.Millisecond)()
		for _, v := range c.nodes {
			must(t, os.RemoveAll(v.config.DataDir))
		}
		c.nodes[1].restoreFromRelease(c.backup())
		start(c.nodes...)
		v := c.nodes[2]
		v.confirm()
		if !v.hasHalt("after the backup") {
			t.Error("the halt that only the copy had is lost")
		}
		v.shows("invalid", c.fallen, c.orphan)
	})
}
