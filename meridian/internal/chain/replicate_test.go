package chain

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/test/eventually"
)

func replicate(t *testing.T, replica *Node, primary string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() { replica.Replicate(ctx, "http://"+primary, 0) })
	stop = func() { cancel(); following.Wait() }
	t.Cleanup(stop)
	return stop
}

func awaitHead(t *testing.T, n *Node, want *Block) {
	t.Helper()
	eventually.Holds(t, "the replica has the head", func() bool { return n.Head() != nil && n.Head().Hash == want.Hash })
}

func TestAReplicaKeepsItsBranchUntilARivalArrives(t *testing.T) {
	primary, replica := open(t, t.TempDir(), testPlan), open(t, t.TempDir(), testPlan)
	old := grow(t, primary, 5)
	replicate(t, replica, serve(t, primary, Restart{}))
	awaitHead(t, replica, old)
	verify(t, dial(t, replica, "ws"), old.Hash)

	rival := must(primary.Build(t.Context(), primary.At(2).Hash, busy(testPlan, 3, 1, 10)))
	if err := primary.Move(primary.At(2).Hash, 0, nil); err != nil || primary.Store(rival) != nil {
		t.Fatal("the primary did not rewind", err)
	}
	// The rival's body follows the rewind in the journal, so by then the replica has heard of both.
	eventually.Holds(t, "the replica has the rival's body", func() bool { return replica.Find(rival.Block.Hash) != nil })
	if head, _ := replica.shown(); head.Hash != old.Hash {
		t.Errorf("the replica followed the rewind, to block %d", head.Number)
	}
	if err := primary.Move(rival.Block.Hash, 0, nil); err != nil {
		t.Fatal(err)
	}
	awaitHead(t, replica, rival.Block)
}

func TestAReplicaThatWasAwayShowsNoDeadBranch(t *testing.T) {
	primary, dir := open(t, t.TempDir(), testPlan), t.TempDir()
	replica, before := open(t, dir, testPlan), grow(t, primary, 3)
	address := serve(t, primary, Restart{})
	stop := replicate(t, replica, address)
	awaitHead(t, replica, before)
	stop()

	grow(t, primary, 5)
	if err := primary.Move(before.Hash, 0, nil); err != nil {
		t.Fatal(err)
	}
	time.Sleep(staleMove)
	newest := grow(t, primary, 4)

	replica = open(t, dir, testPlan)
	record := must(history.Create(dir, "replica"))
	defer record.Close()
	if err := replica.Appear("replica", record, Restart{}); err != nil {
		t.Fatal(err)
	}
	stop = replicate(t, replica, address)
	awaitHead(t, replica, newest)
	stop()
	var shown []string
	for view, err := range must(history.Find(history.Facts, dir))[0].Records() {
		shown = append(shown, must(view, err).(*history.View).Block.String())
	}
	if want := []string{before.Ref().String(), newest.Ref().String()}; !slices.Equal(shown, want) {
		t.Errorf("the replica showed %v, want %v", shown, want)
	}
}

func TestANodeThatRestartsBehindReturnsToTheSameBlocks(t *testing.T) {
	dir := t.TempDir()
	head := grow(t, open(t, dir, testPlan), 9)
	slow, quick := open(t, dir, testPlan), open(t, t.TempDir(), testPlan)
	serve(t, slow, Restart{Behind: 5, CatchUp: time.Hour})
	if shown, _ := slow.shown(); shown != slow.At(4) || slow.shownByHash(head.Hash) != nil {
		t.Errorf("5 blocks behind, it shows block %d, or serves block 9", shown.Number)
	}
	grow(t, quick, 9)
	serve(t, quick, Restart{Behind: 50, CatchUp: 50 * time.Millisecond})
	if err := quick.AwaitCaughtUp(t.Context()); err != nil {
		t.Fatal(err)
	}
	if shown, _ := quick.shown(); shown.Hash != head.Hash {
		t.Errorf("caught up, it shows %s, want %s", shown.Ref(), head.Ref())
	}
}
