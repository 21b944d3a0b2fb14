package safety_test

import (
	"fmt"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// TestLongRing winds one path through all 100,000 logs of a ring of 10 chains. That
// is too deep for the model, so the core is on its own.
func TestLongRing(t *testing.T) {
	const chains, logs = 10, 10_000
	for _, circular := range []bool{false, true} {
		s := newScript(t, chains)
		ring := make([]*block, chains)
		for i := range ring {
			ring[i] = s.block(fmt.Sprintf("%c1", 'A'+i))
			s.run("head " + ring[i].name)
		}
		for i, b := range ring {
			source := ring[(i+chains-1)%chains]
			d := s.observeLogs(b, skipNone).record.(*safety.Digest)
			d.Links = []safety.Link{{Chain: uint32(source.chain), Block: source.ref()}}
			for log := range uint32(logs) {
				// Each log consumes the same one of the chain before, but the first chain
				// lags a lap. In the circular ring, its very last log does not.
				edge := safety.Edge{Log: log, Source: uint32(source.chain), SourceLog: log}
				if i == 0 && (!circular || log < logs-1) {
					edge.SourceLog--
				}
				if i > 0 || log > 0 {
					d.Edges = append(d.Edges, edge)
				}
			}
			if err := s.apply(d); err != nil {
				t.Fatal(err)
			}
		}
		for _, b := range ring {
			report := s.state.Explain(b.chain, b.ref())
			if circular && report.Cause != api.CauseCycle || !circular && report.Level != api.CrossUnsafe {
				t.Errorf("circular %v: %s", circular, describeReport(report))
			}
		}
	}
}

// TestWhatIsFinalIsForgotten runs for longer than anything is kept, with a rollback at every height.
func TestWhatIsFinalIsForgotten(t *testing.T) {
	t.Parallel()
	l := newLoad(t, 2, 0)
	var sizes []int
	for round := 1; round <= 4900; round++ {
		l.round()
		l.apply(l.rollback(0, 1))
		l.rebuild()
		if round%7 == 0 {
			l.settle(true)
		}
		if round == 4200 || round == 4900 {
			sizes = append(sizes, len(l.state.Checkpoint()))
		}
	}
	if sizes[1] > sizes[0]*101/100 {
		t.Errorf("checkpoints grew from %d to %d bytes", sizes[0], sizes[1])
	}
}

func TestInvalidIsForEverHoweverManySiblingsFollow(t *testing.T) {
	t.Parallel()
	l := newLoad(t, 2, 0)
	l.consume(0, 1)
	invalid := l.state.Chain(1).At(1)
	l.apply(l.rollback(0, 1))
	show := func(headers ...safety.Header) {
		l.apply(&safety.Head{Chain: 1, Revision: l.state.Chain(1).Revision(), Headers: headers})
	}
	for range 3000 {
		show(safety.Header{Hash: l.newHash(), Time: invalid.Time})
		l.apply(l.rollback(1, 1))
	}
	l.state = mustApply(t, l.state, &safety.Halt{Key: "a restart"})
	show(safety.Header{Hash: invalid.Hash, Time: invalid.Time}, safety.Header{Hash: l.newHash(), Time: invalid.Time})
	if c := l.state.Chain(1); c.Top() != 2 || c.Height(api.LocalUnsafe) != 0 || c.Owed() == nil || c.Owed().FirstReplaced != invalid.Block {
		t.Errorf("back on the invalid block, the chain has %q", describeChain(c))
	}
}

func TestNoticeCursors(t *testing.T) {
	t.Parallel()
	l := newLoad(t, 1, 0)
	if notices, kept := l.state.Notices(0); len(notices) > 0 || !kept || l.state.OldestNotice() != 1 {
		t.Fatalf("before any notice: %v, kept %v, oldest %d", notices, kept, l.state.OldestNotice())
	}
	const count = 4200
	for range count {
		l.round()
		l.apply(l.rollback(0, 1))
	}
	restored, err := safety.Restore(l.state.Checkpoint())
	if err != nil {
		t.Fatal(err)
	}
	for _, state := range []*safety.State{l.state, restored} {
		oldest := state.OldestNotice()
		if state.LatestNotice() != count || oldest <= 1 || oldest > count-1000 {
			t.Fatalf("notices %d to %d are kept", oldest, state.LatestNotice())
		}
		for _, after := range []uint64{0, oldest - 2, oldest - 1, count - 1, count, count + 1} {
			notices, kept := state.Notices(after)
			if kept != (after >= oldest-1) || kept && uint64(len(notices)) != count-min(after, count) {
				t.Errorf("after %d: %d notices, kept %v", after, len(notices), kept)
			}
			for k, notice := range notices {
				if uint64(notice.Number) != after+1+uint64(k) {
					t.Fatalf("after %d: notice %d is in place %d", after, notice.Number, k)
				}
			}
		}
	}
}

func TestFindGivesBlocksOnTheBranchOrGone(t *testing.T) {
	s := newScript(t, 1)
	s.run("head A2", "head A2'")
	for name, known := range map[string]bool{"A0": true, "A2": true, "A2'": true, "A3": false} {
		want := s.block(name).ref()
		if got, found := s.state.Chain(0).Find(want.Hash); found != known || found && got != want {
			t.Errorf("%s: got %v, %v", name, got, found)
		}
	}
}
