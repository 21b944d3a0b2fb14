package safety_test

import (
	"testing"

	"github.com/meridian-network/belay/api"
)

// afterADeadSource restores the state as it is, with no node of A left, and has the cluster read what it can of B1.
func (s *script) afterADeadSource(batches string) {
	s.run("restore", "confirm", "post-final "+batches, "head B1 C1", "digest C1")
	ofA := func(msg *consumed) bool { return msg.from.chain == 0 }
	s.sendIfNews(s.observeLogs(s.block("B1"), ofA))
}

func TestARestoreKeepsWhatItsBackupHadComparedWithADeadChain(t *testing.T) {
	for what, c := range map[string]struct {
		steps   []string
		batches string
		final   bool
	}{
		"B1 waited only for C":          {[]string{"see A1 B1"}, "A1 B1 C1", true},
		"and it was restored before":    {[]string{"see A1 B1", "restore", "confirm", "head B1", "digest B1"}, "A1 B1 C1", true},
		"B1 waited for A too":           {[]string{"see B1", "head A1", "digest A1"}, "A1 B1 C1", false},
		"another A1 is final":           {[]string{"see A1 B1", "restore", "confirm", "settlement", "head A1'", "digest A1'"}, "A1' B1 C1", false},
		"the log of C was never posted": {[]string{"see A1 B1"}, "A1 B1", false},
	} {
		s := newScript(t, 3)
		s.run("block B1 A1.0 C1.0")
		s.run(c.steps...)
		if s.afterADeadSource(c.batches); s.state.Chain(1).Height(api.Finalized) == 1 != c.final {
			t.Errorf("%s: %q", what, describeChains(s.state))
		}
	}
}

// The backup's comparison is set aside while A1 stands. Only then is it displaced, by a block that nobody can compare B1 with.
func TestABackupsComparisonLapsesWithItsSource(t *testing.T) {
	s := newScript(t, 3)
	s.run("block B1 A1.0 C1.0", "see A1 B1", "restore", "confirm", "settlement", "head A1' B1 C1", "digest A1'", "digest C1", "post-final A1' B1 C1")
	s.sendIfNews(s.observeLogs(s.block("B1"), func(msg *consumed) bool { return msg.from.chain == 0 }))
	if s.state.Chain(0).Height(api.Finalized) != 1 || s.state.Chain(1).Height(api.CrossUnsafe) != 0 {
		t.Errorf("A1' should be final, and B1 should wait: %q", describeChains(s.state))
	}
}

// A1 had matched C1, which had no digest yet. So neither A1 nor its consumer was cross-unsafe.
func TestARestoreKeepsADeadChainsWholeDigestThatWaitedForItsSourceToRise(t *testing.T) {
	s := newScript(t, 3)
	s.run("block A1 C1.0", "block B1 A1.0", "head A1 B1 C1", "digest A1", "digest B1")
	if s.afterADeadSource("A1 B1 C1"); s.state.Chain(1).Height(api.Finalized) != 1 || s.state.Chain(1).Behind() {
		t.Errorf("B1 is not finalized again: %q", describeChains(s.state))
	}
}
