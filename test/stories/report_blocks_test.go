package stories

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// The core forgets final blocks, so a node is asked which number a hash has.
func TestReport_AFinalizedBlockIsNotCalledUnknownWhileItsNodeIsDown(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 2)
	n.S.Finalize(n.S.Add(post(a...)))
	v.shows("finalized", a...)
	v.stop()
	v.endpoints[n.A].Tamper(chaintest.Everything, func(string) string { return "" })
	v.start().shows("finalized", a[1])
	report, err := v.client.BlockByHash(t.Context(), n.A.ID, a[0].Hash)
	if failure, ok := errors.AsType[*api.Error](err); report.Level != api.Finalized && (!ok || failure.Code != api.CodeRetry) {
		t.Errorf("finalized A1 is %q, with error %v", report.Standing, err)
	}
}

// A's node has lost its disk. It says that it has no such block, and no such transaction.
func TestReport_AFinalizedBlockIsNotCalledUnknownByANodeThatIsBehindIt(t *testing.T) {
	n, v := alone(t)
	a := n.finalize(2, hello)
	v.shows("finalized", a[1])
	v.stop()
	v.endpoints[n.A].Lag(a[0].Parent)
	v.start().hears(n.A)
	if report, err := v.client.BlockByHash(t.Context(), n.A.ID, a[0].Hash); !isRetry(err) {
		t.Errorf("finalized A1 is %q, with error %v", report.Standing, err)
	}
	if report, err := v.client.Transaction(t.Context(), n.A.ID, a[0].Hash, 0); !isRetry(err) {
		t.Errorf("its transaction is %q, with error %v", report.Standing, err)
	}
}

// Callers ask about a block without a pause, so that some call is under way at the moment when it falls.
func TestReport_ABlockIsNeverReportedFallenWithoutItsNotice(t *testing.T) {
	n, voters := threeVoters(t)
	v := voters[0]
	var asked atomic.Pointer[block]
	b := n.A.Add(hello)
	asked.Store(b)
	ctx, stop := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	defer asking.Wait()
	defer stop()
	for range 8 {
		asking.Go(func() {
			for ctx.Err() == nil {
				b := asked.Load()
				if report, err := v.client.BlockByHash(ctx, n.A.ID, b.Hash); err == nil && report.Standing == api.InvalidBlock && report.Notice == 0 {
					t.Errorf("%v is invalid, by no notice", b)
					return
				}
			}
		})
	}
	for range 20 {
		v.shows("cross-unsafe", b)
		asked.Store(b)
		waitFor(t, "the void", func() bool {
			_, _ = voters[1].admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: b.Hash, Reason: "a drill"})
			return v.standing(b) == "invalid"
		})
		b = replace(b)
	}
}

// Of A's three nodes one has lost its old blocks, and the other two are out of order.
func TestReport_OneNodeOfThreeCannotCallAFinalizedBlockUnknown(t *testing.T) {
	n, v, nodes := replicated(t)
	a := grow(n.A, 2)
	n.S.Finalize(n.S.Add(post(a...)))
	v.shows("finalized", a...)
	v.stop()
	nodes[0].Tamper(chaintest.Calls(a[0].Hash.Hex()), withoutResult)
	for _, node := range nodes[1:] {
		node.Tamper(chaintest.Everything, func(string) string { return "" })
	}
	v.start().shows("finalized", a[1])
	report, err := v.client.BlockByHash(t.Context(), n.A.ID, a[0].Hash)
	if failure, ok := errors.AsType[*api.Error](err); report.Level != api.Finalized && (!ok || failure.Code != api.CodeRetry) {
		t.Errorf("finalized A1 is %q, with error %v", report.Standing, err)
	}

	nodes[1].Heal()
	waitFor(t, "the word of two nodes on a block that was never published", func() bool {
		report, err := v.client.BlockByHash(t.Context(), n.A.ID, a[1].Child().Hash)
		return err == nil && report.Standing == api.Unknown
	})
}

func withoutResult(reply string) string {
	id := reply[strings.Index(reply, `"id"`):]
	return `{` + id[:strings.Index(id, ",")] + `,"result":null}`
}

// The node has restarted behind since it last showed its head.
func TestReport_ANodeThatHasJustFallenBehindCannotCallAFinalizedBlockUnknown(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 2)
	n.S.Finalize(n.S.Add(post(a...)))
	v.shows("finalized", a...)
	v.stop() // It forgets the headers that it has read.
	v.start().hears(n.A)
	v.endpoints[n.A].Hold(chaintest.Heads)
	v.endpoints[n.A].Lag(a[0].Parent)
	report, err := v.client.BlockByHash(t.Context(), n.A.ID, a[0].Hash)
	if failure, ok := errors.AsType[*api.Error](err); report.Level != api.Finalized && (!ok || failure.Code != api.CodeRetry) {
		t.Errorf("finalized A1 is %q, with error %v", report.Standing, err)
	}
}

func TestReport_SettlementsBlocksBelowItsFinalizedHeadAreFinalized(t *testing.T) {
	n, v := alone(t)
	old, a1 := n.S.Add(), n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(a1)))
	v.shows("finalized", a1)
	for name, ask := range map[string]func() (api.BlockReport, error){
		"number": func() (api.BlockReport, error) { return v.client.BlockByNumber(t.Context(), n.S.ID, old.Number) },
		"hash":   func() (api.BlockReport, error) { return v.client.BlockByHash(t.Context(), n.S.ID, old.Hash) },
	} {
		var report api.BlockReport
		waitFor(t, "an answer by "+name, func() bool { var err error; report, err = ask(); return err == nil })
		if report.Level != api.Finalized || report.Block != (api.Block{Number: old.Number, Hash: old.Hash}) {
			t.Errorf("by %s, it says %+v", name, report)
		}
	}
	waitFor(t, "the word that a block which was never published is unknown", func() bool {
		report, err := v.client.BlockByHash(t.Context(), n.S.ID, old.Parent.Child(hello).Hash)
		return err == nil && report.Standing == api.Unknown
	})
}

// A posts the hash of its finalized A1 again, on top of its settled head, and its node does not serve that header for a while.
func TestReport_AFinalizedBlockIsNeverReportedAtAnotherPlaceOrAsInvalid(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 3)
	n.S.Finalize(n.S.Add(post(a...)))
	v.shows("finalized", a...)
	v.stop() // It remembers no header across a restart.
	v.endpoints[n.A].Tamper(chaintest.Calls(a[0].Hash.Hex()), func(reply string) string {
		id := reply[strings.Index(reply, `"id"`):]
		return `{` + id[:strings.Index(id, ",")] + `,"result":null}`
	})
	v.start()
	again := &block{Chain: n.A, Parent: a[2], Block: api.Block{Number: 4, Hash: a[0].Hash}}
	n.S.Add(post(again))
	v.hasRead(n.S.Head())
	look := func(when string) {
		var report api.BlockReport
		waitFor(t, "a report", func() (ok bool) {
			var err error
			report, err = v.client.BlockByHash(t.Context(), n.A.ID, a[0].Hash)
			return err == nil
		})
		if report.Standing != api.Unknown && (report.Block != a[0].Block || report.Level != api.Finalized) {
			t.Errorf("%s, the hash of finalized A1 is said to be block %d, and %s", when, report.Block.Number, report.Standing)
		}
	}
	look("once it is posted again")
	v.voidsAsAdvised(again)
	look("after the advised void")
	v.endpoints[n.A].Heal()
	look("once its header is served again")
}

// Each block consumes from the next chain's, before it emits the log that the previous one consumes.
func TestReport_ThePathFromAMemberOfARingFollowsItsMessages(t *testing.T) {
	n, v := alone(t)
	from := func(c *chain) chaintest.Log { return consume(n.anchors[c].Foresee(1, hello)) }
	ring := []*block{n.A.Add(from(n.B), hello), n.B.Add(from(n.C), hello), n.C.Add(from(n.A), hello)}
	v.shows("invalid", ring...)
	for _, b := range ring {
		report, err := v.client.BlockByHash(t.Context(), b.Chain.ID, b.Hash)
		must(t, err)
		for k := 1; k < len(report.Path); k++ {
			at := slices.IndexFunc(ring, func(r *block) bool { return r.Block == report.Path[k-1].Block })
			if next := report.Path[k]; next.Block != ring[(at+1)%3].Block {
				t.Errorf("the path of %v goes from %v to %s, from which that consumed nothing", b, ring[at], n.chain(next.ChainID).NameOf(next.Block))
			}
		}
	}
}
