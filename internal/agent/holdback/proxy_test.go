package holdback

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

func TestOpBatcherGetsEachBlockOnceItIsOldEnough(t *testing.T) {
	r := newRig(t)
	batcher, blocks := &opBatcher{rig: r}, r.build(8)
	batcher.wantThrough(blocks[2])
	if held := r.status().HeldBlocks; held != 5 {
		t.Errorf("%d blocks are said to be held", held)
	}
	r.pass(hold) // The chain builds nothing more.
	batcher.wantThrough(blocks[7])
}

func TestNoCallShowsAHeldBlock(t *testing.T) {
	r := newRig(t, plainNode)
	blocks := r.build(7)
	old, young := blocks[1], blocks[2]
	for _, r.url = range []string{r.url, strings.Replace(r.url, "http", "ws", 1)} {
		for want, calls := range map[common.Hash][][]any{
			old.Hash: {{"Number", "latest"}, {"Number", "pending"}, {"Number", "0x2"}, {"Hash", old.Hash}},
			{}:       {{"Number", "0x3"}, {"Number", "0x99"}, {"Hash", young.Hash}},
		} {
			for _, call := range calls {
				block, header := r.hashFrom("eth_getBlockBy"+call[0].(string), call[1], true), r.hashFrom("eth_getHeaderBy"+call[0].(string), call[1])
				if block != want || header != want {
					t.Errorf("by %v: got the block %v and the header %v, want %v", call, block, header, want)
				}
			}
		}
	}
	var number hexutil.Uint64
	if r.must(r.call(&number, "eth_blockNumber")); uint64(number) != old.Number {
		t.Errorf("eth_blockNumber is %d", number)
	}
	if r.call(nil, "debug_getRawReceipts", young.Hash) == nil || r.call(nil, "optimism_syncStatus") == nil {
		t.Error("a call that the batcher does not need was passed on")
	}
}

func TestARivalAtAnAllowedHeightWaitsItsOwnTime(t *testing.T) {
	r := newRig(t)
	batcher, blocks := &opBatcher{rig: r}, r.build(6)
	r.pass(hold)
	batcher.wantThrough(blocks[5])
	// The proxy is not told of the new branch before the batcher asks by number.
	rival := blocks[1].Child()
	head := r.chain.Move(rival.Child().Child().Child().Child())
	if got := r.load(rival.Number); got != (common.Hash{}) {
		t.Errorf("the batcher got %v", r.chain.Find(got))
	}
	batcher.wantThrough(blocks[1])
	r.pass(hold)
	batcher.wantThrough(head)
	if r.load(rival.Number) != rival.Hash {
		t.Error("the rival is still held")
	}
}

func TestSyncStatusChangesOnlyInItsUnsafeHead(t *testing.T) {
	r := newRig(t)
	batcher, blocks := &opBatcher{rig: r}, r.build(8)
	r.safe.Store(blocks[0])
	for _, resetting := range []bool{false, true} {
		r.resetting.Store(resetting)
		want := opNode{r}.SyncStatus()
		want.UnsafeL2 = referenceTo(blocks[2])
		if !resetting {
			want.CrossL2 = want.UnsafeL2
		}
		if got := batcher.poll(); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
		var active bool
		if r.must(r.call(&active, "admin_sequencerActive")); active == resetting {
			t.Errorf("admin_sequencerActive is %v", active)
		}
	}
	r.stop()
	r.start()
	r.pass(hold)
	if err := r.call(nil, "optimism_syncStatus"); err == nil {
		t.Error("with no reference to give, the proxy gave a status")
	}
	r.resetting.Store(false)
	r.safe.Store(r.build(1)[0])
	var got opSyncStatus
	if r.must(r.call(&got, "optimism_syncStatus")); got.UnsafeL2 != got.SafeL2 {
		t.Errorf("the unsafe head is %d, and the safe one %d", got.UnsafeL2.Number, got.SafeL2.Number)
	}
	_ = r.call(nil, "admin_stopSequencer")
}

func TestOpBatcherOutlivesItsNode(t *testing.T) {
	r := newRig(t)
	batcher, blocks := &opBatcher{rig: r}, r.build(6)
	r.down.Store(true)
	batcher.poll()
	if err := r.call(nil, "eth_chainId"); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("the batcher is told: %v", err)
	}
	r.down.Store(false)
	batcher.wantThrough(blocks[0])
	if got := r.maxBlockBytes.Load(); got != 21000 {
		t.Errorf("the node is throttled to %d", got)
	}
}

func TestTheStatusSaysWhenNoBlockLasts(t *testing.T) {
	r := newRig(t)
	batcher, base := &opBatcher{rig: r}, r.chain.Head()
	r.pass(hold)
	for waited := time.Duration(0); waited < hold+stuckAfter; waited += hold / 2 {
		r.move(base.Child())
		batcher.wantThrough(base)
		r.pass(hold / 2)
	}
	r.move(base.Child())
	batcher.wantThrough(base)
	if len(r.status().Troubles) != 1 {
		t.Errorf("the troubles are %q", r.status().Troubles)
	}
	batcher.wantThrough(r.build(6)[0])
	if len(r.status().Troubles) != 0 {
		t.Errorf("the troubles are still %q", r.status().Troubles)
	}
}

func TestARivalOfEveryHeadThatWasSeenWaitsItsOwnTime(t *testing.T) {
	r := newRig(t)
	base := r.chain.Head()
	r.build(1)
	r.stop()
	r.start()
	r.pass(3 * hold)
	rival := r.move(base.Child())
	if r.load(rival.Number) != (common.Hash{}) {
		t.Error("the batcher got the rival at once")
	}
	if r.pass(hold); r.load(rival.Number) != rival.Hash {
		t.Error("the rival is still held")
	}
}

func TestARivalIsHeldJustAfterARestart(t *testing.T) {
	r := newRig(t)
	sent := r.build(2)[1]
	r.pass(hold)
	(&opBatcher{rig: r}).wantThrough(sent)
	r.stop()
	r.start()
	rival := r.move(sent.Parent.Child())
	if r.load(rival.Number) == rival.Hash {
		t.Error("the batcher gets a new rival at once")
	}
	if r.call(nil, "eth_getBlockByNumber", "latest", true) == nil {
		t.Error("the batcher is shown a head before any block has been held")
	}
	r.pass(hold)
	(&opBatcher{rig: r}).wantThrough(rival)
}

func TestARivalIsHeldThoughNoBlockHasLastedForAMinute(t *testing.T) {
	r := newRig(t)
	base := r.chain.Head()
	r.pass(hold)
	for range 4 * stuckAfter / hold {
		if rival := r.move(base.Child()); r.load(rival.Number) == rival.Hash {
			t.Fatal("the batcher gets a new rival at once")
		}
		r.pass(hold / 2)
	}
}

func TestABlockThatIsBeingReplacedIsWithheldWhateverItsAge(t *testing.T) {
	r := newRig(t)
	blocks, batcher := r.build(3), opBatcher{rig: r}
	r.pass(hold)
	r.proxy.Withhold(blocks[1].Number)
	batcher.wantThrough(blocks[0])
	if r.load(blocks[1].Number) != (common.Hash{}) {
		t.Error("a withheld block is released")
	}
	r.proxy.StopWithholding()
	batcher.wantThrough(blocks[2])
}
