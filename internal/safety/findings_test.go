package safety_test

import (
	"errors"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// findings gathers into one record what digesting some blocks gives.
func (h *harness) findings(blocks ...*block) *safety.Findings {
	findings := new(safety.Findings)
	for _, b := range blocks {
		switch record := h.observeLogs(b, skipNone).record.(type) {
		case *safety.Digest:
			findings.Digests = append(findings.Digests, *record)
		case *safety.Refutation:
			findings.Refutations = append(findings.Refutations, *record)
		}
	}
	return findings
}

func TestFindingsWithOneCauseShareANotice(t *testing.T) {
	s := newScript(t, 5)
	s.run("block B1 A1.0", "block C1 A1.0", "block D1 forged:E1.0", "see A1", "head A1' B1 C1 D1 E1")
	findings := s.findings(s.block("A1"), s.block("E1"), s.block("B1"), s.block("C1"), s.block("D1"))
	state, err := s.state.Apply(findings)
	if err != nil {
		t.Fatal(err)
	}
	notices, _ := state.Notices(1)
	s.same("the notices", describeNotices(notices), `notice 2: rollback at A1
  B: replace B1 (via A1), rebuild on B0, messages lost 1
  C: replace C1 (via A1), rebuild on C0, messages lost 1
notice 3: invalid-message at D1
  D: replace D1, rebuild on D0, messages lost 1
`)
	s.same("chain E", describeChain(state.Chain(4)), "E: E1 cross-unsafe")
	if _, err := state.Apply(findings); !errors.Is(err, safety.ErrNoNews) {
		t.Errorf("a second time: %v", err)
	}
}

// Two blocks hand 450,000 logs to and fro. The one edge that makes that circular is in the last piece.
func TestADigestOfAnySizeGoesInPieces(t *testing.T) {
	const edges, maxRecordBytes = 450_000, 1 << 20
	for _, ending := range []string{"sound", "circular", "source rolls back"} {
		s := newScript(t, 3)
		s.run("see C1", "head A1 B1")
		for i, b := range []*block{s.block("A1"), s.block("B1")} {
			other := s.model.chains[1-i].top
			d := s.observeLogs(b, skipNone).record.(*safety.Digest)
			d.Links = []safety.Link{{Chain: uint32(other.chain), Block: other.ref()}, {Chain: 2, Block: s.block("C1").ref()}}
			for log := range uint32(edges) {
				d.Edges = append(d.Edges, safety.Edge{Log: log + 1, Source: uint32(other.chain), SourceBlock: 1, SourceLog: log})
			}
			if ending == "circular" {
				d.Edges[edges-1].SourceLog++
			}
			for k, piece := range d.Pieces() {
				if size := len(safety.Encode(piece)); size > maxRecordBytes || s.state.Chain(i).Matched() > 0 {
					t.Fatalf("piece %d has %d bytes, and the block is matched to %d", k, size, s.state.Chain(i).Matched())
				}
				if err := s.apply(piece); err != nil {
					t.Fatal(err)
				}
				if ending == "source rolls back" && i == 1 {
					break
				}
			}
		}
		want := map[string]api.Cause{"circular": api.CauseCycle, "source rolls back": api.CauseRollback}[ending]
		if want == api.CauseRollback {
			s.same("the rollback's error", s.apply(s.observeRollback(s.block("C1")).record), nil)
		}
		if report := s.state.Explain(1, s.block("B1").ref()); report.Cause != want || want == "" && report.Level != api.CrossUnsafe {
			t.Errorf("%s: %s", ending, describeReport(report))
		}
	}
}
