package query

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// withSiblings gives a chain more rolled-back blocks 1 than the core lists at once. They fell in the order of their hashes.
func withSiblings(t *testing.T) (q *inquiry, siblings []api.Block) {
	q = &inquiry{Evidence: new(check.Evidence)}
	q.State = new(safety.State)
	apply := func(record safety.Record) {
		var err error
		if q.State, err = q.State.Apply(record); err != nil {
			t.Fatal(err)
		}
	}
	apply(&safety.Network{Settlement: safety.ChainSpec{ID: message.ChainIDFromUint64(900)}, Chains: []safety.ChainSpec{{ID: message.ChainIDFromUint64(1)}}})
	for k := range safety.MaxSiblings + 10 {
		siblings = append(siblings, api.Block{Number: 1, Hash: sha256.Sum256(fmt.Append(nil, k))})
	}
	slices.SortFunc(siblings, func(a, b api.Block) int { return a.Hash.Cmp(b.Hash) })
	for _, b := range siblings {
		apply(&safety.Head{Revision: q.State.Chain(0).Revision(), Headers: []safety.Header{{Hash: b.Hash, Time: 1}}})
		apply(&safety.Fall{First: b, Newest: q.State.Newest()})
	}
	return q, siblings
}

func TestABlockIsReportedAmongAnyNumberOfSiblings(t *testing.T) {
	t.Parallel()
	q, siblings := withSiblings(t)
	last := siblings[len(siblings)-1]
	for _, b := range []api.Block{siblings[0], siblings[safety.MaxSiblings], last} {
		placed, _, _ := new(Explainer).placeOf(t.Context(), q.State.Chain(0), api.Block{}, nil, b.Hash)
		if report, err := q.explain(0, placed); err != nil || report.Block != b || report.Standing != api.RolledBack {
			t.Errorf("by the hash of %v, it says that %v is %s: %v", b, report.Block, report.Standing, err)
		}
	}
	report, err := q.explainNumber(0, 1)
	if err != nil || report.Block != last || uint64(report.Notice) != q.State.LatestNotice() {
		t.Errorf("by number, it gives %v of notice %d, and not %v, which last had it: %v", report.Block, report.Notice, last, err)
	}
}

// Block 2 is voided, with block 3. A second notice then voids block 1, and lists only that. At last the chain obeys.
func TestAnInvalidBlocksReportNamesTheNoticeThatListsIt(t *testing.T) {
	t.Parallel()
	q, id := &inquiry{Evidence: new(check.Evidence)}, message.ChainIDFromUint64(1)
	q.State = new(safety.State)
	apply := func(record safety.Record) {
		var err error
		if q.State, err = q.State.Apply(record); err != nil {
			t.Fatal(err)
		}
	}
	apply(&safety.Network{Settlement: safety.ChainSpec{ID: message.ChainIDFromUint64(900)}, Chains: []safety.ChainSpec{{ID: id}}})
	apply(&safety.Head{Headers: []safety.Header{{Hash: [32]byte{1}, Time: 1}, {Hash: [32]byte{2}, Time: 1}, {Hash: [32]byte{3}, Time: 1}}})
	apply(&safety.Void{ChainID: id, Hash: [32]byte{2}})
	apply(&safety.Void{ChainID: id, Hash: [32]byte{1}})
	check := func(when string) {
		for number, want := range map[uint64]uint64{1: 2, 2: 1, 3: 1} {
			report, err := q.explain(0, api.Block{Number: number, Hash: [32]byte{byte(number)}})
			if err != nil || uint64(report.Notice) != want {
				t.Errorf("%s, block %d has notice %d, and not %d: %v", when, number, report.Notice, want, err)
			}
		}
	}
	check("on the branch")
	apply(&safety.Head{Revision: q.State.Chain(0).Revision(), Headers: []safety.Header{{Hash: [32]byte{4}, Time: 1}}})
	check("off the branch")
}
