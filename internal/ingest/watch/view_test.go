package watch

import (
	"log/slog"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/chaintest"
)

// fixture is a chain, and a reader of it.
type fixture struct {
	*testing.T
	genesis  *chaintest.Block
	endpoint *chaintest.Endpoint
	source   *ethrpc.Chain
}

func newFixture(t *testing.T) fixture {
	chain := chaintest.New("A", 1, 1000)
	f := fixture{T: t, genesis: chain.Head(), endpoint: chain.Serve(t)}
	f.source = ethrpc.New(config.Chain{ID: chain.ID, RPC: f.endpoint.URL}, slog.New(slog.DiscardHandler))
	t.Cleanup(f.source.Close)
	return f
}

// grow returns a block and some descendants.
func grow(from *chaintest.Block, count int) []*chaintest.Block {
	blocks := []*chaintest.Block{from}
	for range count {
		blocks = append(blocks, blocks[len(blocks)-1].Child())
	}
	return blocks
}

// agreed is the branch whose first block is final.
func agreed(blocks ...*chaintest.Block) branch {
	final := blocks[0].Number
	return branch{final: final, top: blocks[len(blocks)-1].Number, at: func(number uint64) safety.Header {
		return safety.Header{Hash: blocks[number-final].Hash, Time: blocks[number-final].Time}
	}}
}

func (f fixture) move(from *View, head *chaintest.Block, on branch) *View {
	f.Helper()
	head.Chain.Move(head)
	header := ethrpc.Header{Number: head.Number, Hash: head.Hash, Time: head.Time}
	if head.Parent != nil {
		header.Parent = head.Parent.Hash
	}
	view, err := from.moveTo(f.Context(), f.source, header, on)
	if err != nil {
		f.Fatal(err)
	}
	view.succeed(from, time.Now(), on)
	f.shows(view, head, on)
	return view
}

// shows demands that a view is exactly the branch of a head, down to the finalized height.
func (f fixture) shows(view *View, head *chaintest.Block, on branch) {
	f.Helper()
	if view.Head() != head.Block {
		f.Fatalf("the head is %v, and not %v", view.Head(), head)
	}
	for b := head; b != nil && b.Number >= on.final; b = b.Parent {
		if !view.Has(b.Block) || view.Replaces(b.Block) {
			f.Fatalf("the view of %v lacks %v", head, b)
		}
	}
}

func TestAnEmptyViewConfirmsNothing(t *testing.T) {
	if view, zero := new(View), new(View).Head(); view.Has(zero) || view.Replaces(zero) || !view.Began.IsZero() {
		t.Error("it does")
	}
}

func TestAViewWalksDownAnyDistanceToTheAgreedBranch(t *testing.T) {
	f := newFixture(t)
	a := grow(f.genesis, 2*maxAncestors)
	view := f.move(new(View), a[len(a)-1], agreed(a[:3]...))
	if base := view.base(agreed(a[:3]...)); base != a[2].Block {
		t.Errorf("the base is %v", base)
	}
}

func TestARollbackNeedsNoFetchAndLeavesOlderViewsAlone(t *testing.T) {
	f := newFixture(t)
	a, on := grow(f.genesis, 5), agreed(f.genesis)
	old := f.move(new(View), a[5], on)

	f.endpoint.Tamper(chaintest.Everything, func(string) string { return "" })
	rival := a[2].Child()
	view := f.move(f.move(old, a[2], on), rival, on)
	f.shows(old, a[5], on)
	if view.Has(a[3].Block) || !view.Replaces(a[3].Block) || view.Replaces(a[4].Block) {
		t.Error("the view should replace A3, and know nothing of A4")
	}
	if base := view.base(agreed(a...)); base != a[2].Block {
		t.Errorf("the base is %v", base)
	}
}

func TestAViewFollowsANodeBehindFinalityOrAgainstIt(t *testing.T) {
	f := newFixture(t)
	a := grow(f.genesis, 6)
	on, rival := agreed(a[4:]...), grow(a[1], 5)
	view := new(View)
	for _, step := range []struct{ head, base *chaintest.Block }{{a[2], a[2]}, {a[6], a[6]}, {rival[5], rival[3]}, {a[5], a[5]}} {
		if view = f.move(view, step.head, on); view.base(on) != step.base.Block {
			t.Errorf("with the head at %v, the base is %v and not %v", step.head, view.base(on), step.base)
		}
	}
}

func TestAViewForgetsWhatIsLongFinal(t *testing.T) {
	f := newFixture(t)
	a, view := grow(f.genesis, 3*viewSlackBlocks), new(View)
	for n := 1; n < len(a); n++ {
		view = f.move(view, a[n], agreed(a[n-1]))
	}
	if len(view.headers) > viewSlackBlocks+2 {
		t.Errorf("it holds %d headers", len(view.headers))
	}
}

func TestAMissingAncestorGivesNoView(t *testing.T) {
	f := newFixture(t)
	a := grow(f.genesis, 3)
	f.genesis.Chain.Forget(a[1])
	head := ethrpc.Header{Number: 3, Hash: a[3].Hash, Parent: a[2].Hash}
	if view, err := new(View).moveTo(t.Context(), f.source, head, agreed(a[0])); view != nil || err == nil {
		t.Errorf("got %v, %v", view, err)
	}
}

func TestOnlyAnEndpointThatNeverShowedMoreIsLagging(t *testing.T) {
	f := newFixture(t)
	a, view := grow(f.genesis, 4), new(View)
	for k, step := range []struct {
		head         *chaintest.Block
		top          int
		lagging      bool
		whatHappened string
	}{
		{a[1], 3, true, "it starts behind"},
		{a[2], 3, true, "it trails"},
		{a[2].Child(), 3, false, "it shows a rival"},
		{a[3], 3, false, "it agrees"},
		{a[2], 3, false, "it comes down"},
		{a[2], 3, false, "it stays down"},
		{a[2], 2, false, "the rollback is agreed"},
		{a[2], 4, true, "another node is ahead again"},
	} {
		if view = f.move(view, step.head, agreed(a[:step.top+1]...)); view.lagging != step.lagging {
			t.Errorf("step %d, %s: lagging is %t", k, step.whatHappened, view.lagging)
		}
	}
}
