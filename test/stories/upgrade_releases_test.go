package stories

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

func wantSame(t testing.TB, what string, now, saved any) {
	t.Helper()
	got, _ := json.Marshal(now)
	want, _ := json.Marshal(saved)
	if string(got) != string(want) {
		t.Errorf("%s differ:\nnow   %s\nsaved %s", what, got, want)
	}
}

// cascade rolls back a new block of B, and waits for its consumer to fall.
func (c *savedCluster) cascade(v *node) {
	replace(c.forger)
	source := c.B.Add(hello)
	consumer := c.C.Add(consume(source.Message(0)))
	v.shows("cross-unsafe", consumer)
	replace(source)
	v.shows("invalid", consumer)
}

func TestUpgradeInPlaceGivesTheSameNoticesAndAnswers(t *testing.T) {
	forEachRelease(t, func(t *testing.T, c *savedCluster) {
		c.install(c.nodes...)
		c.nodes[0].config.Archive = nil // Only the index has the retired chain's logs for it.
		defer c.keepProducing(c.S, 300*time.Millisecond)()
		for range 2 { // The second start replays records of both releases.
			start(c.nodes...)
			for _, v := range c.nodes {
				wantSame(t, v.config.Name+"'s answers", c.answersOf(v), c.savedAnswers())
				c.comesToLatestRules(v)
			}
			killAll(c.nodes...)
		}
		start(c.nodes...)
		c.cascade(c.nodes[0])
		c.nodes[1].told("rollback B1: B0 C0", "abandoned A266:", "invalid-message C2: C1'", "rollback B3: B2 C2'")
	})
}

// goesOn demands that a restored cluster has what the release had agreed, and that it works.
func (c *savedCluster) goesOn(v *node) {
	v.confirm()
	saved := c.savedAnswers()
	halts, err := v.client.Halts(c.t.Context())
	must(c.t, err)
	own := slices.IndexFunc(halts, func(h api.Halt) bool { return h.By == "a story" })
	v.resume(api.ResumeRequest{Halt: halts[own].Number})
	wantSame(c.t, "the halts", slices.Delete(halts, own, own+1), saved.Halts)
	keys, err := v.admin.Keys(c.t.Context())
	must(c.t, err)
	wantSame(c.t, "the keys", keys, saved.Keys)

	v.shows("invalid", c.fallen, c.forger)
	if strings.HasSuffix(c.t.Name(), "de916af3") { // The withdrawal that its restore needs is final, and so is every batch.
		v.shows("finalized", c.top)
	} else {
		v.shows("cross-safe", c.top)
	}
	v.owes(c.C, "C1'")
	v.answers(c.onB(c.archived.Message(0)), "valid finalized")
	v.answers(c.onB(forged(c.archived.Message(0))), "invalid no-such-log")
	c.cascade(v)
}

// restoreFromRelease restores a release's backup, with its copy of the log. Only 659892ff did not sign that.
func (v *node) restoreFromRelease(backup string) {
	v.t.Helper()
	if strings.HasSuffix(v.t.Name(), "659892ff") {
		v.restoreUnsigned(backup)
	} else {
		v.restoreCopy(backup, "")
	}
}

// No voter has an index, so the retired chain's logs come from the release's archive.
func TestUpgradeRestoresAReleasesBackupAndReadsItsArchive(t *testing.T) {
	forEachRelease(t, func(t *testing.T, c *savedCluster) {
		defer c.keepProducing(c.S, 300*time.Millisecond)()
		for _, v := range c.nodes {
			must(t, os.RemoveAll(v.config.DataDir))
		}
		if strings.HasSuffix(t.Name(), "de916af3") { // It copied no log, and a wrong prefix would look the same.
			c.nodes[1].restoreAsksFor(c.backup(), "it has no copy")
			c.nodes[1].restoreIsRefused(c.backup(), "names no takeover secret")
			if said := c.nodes[1].replaceSecret(c.backup()); strings.Contains(said, "0x") {
				t.Fatalf("the restore was to void nothing, and said: %s", said)
			}
		} else {
			c.nodes[1].restoreFromRelease(c.backup())
		}
		start(c.nodes...)
		c.goesOn(c.nodes[2])
	})
}

func TestUpgradeRecoversFromOneOfAReleasesVoters(t *testing.T) {
	forEachRelease(t, func(t *testing.T, c *savedCluster) {
		defer c.keepProducing(c.S, 300*time.Millisecond)()
		v := c.nodes[2]
		c.install(v)
		if strings.HasSuffix(t.Name(), "de916af3") { // Its log names no takeover secret.
			v.withAnotherSecret().forgetOldSecrets(v.recoverAlone)
		} else if said, err := v.recoverAlone(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		c.goesOn(v.start())
		v.answers(c.onB(c.last.Message(0)), "valid finalized")
	})
}

// comesToLatestRules waits until a voter has activated them, unless the release had them already.
func (c *savedVoters) comesToLatestRules(v *node) {
	v.t.Helper()
	if c.times.Rules < safety.LatestRules {
		v.logs(activationOf(safety.LatestRules))
	}
}

func activationOf(rules safety.Rules) string {
	return fmt.Sprintf(`"activated new rules" rules=%d`, rules)
}

func TestUpgrade_ANewClusterHasTheLatestRulesBeforeItServes(t *testing.T) {
	_, v := alone(t)
	v.kill()
	if !strings.Contains(v.said.String(), activationOf(safety.LatestRules)) {
		t.Error("it was ready under an earlier release's rules")
	}
}
