package fill

import (
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/test/eventually"
)

// trio is three voters that have the same sealed segments. Only the first is short of room.
type trio struct {
	node
	peers  [2]node
	blocks []sample
	// spare is a block of the first voter's lowest spare copy.
	spare sample
}

// startTrio holds back the first voter's own rounds of eviction, until the test has called [trio.evicts].
func startTrio(t *testing.T, o logindex.Options) *trio {
	r, voters, dir := &trio{blocks: slowPast(8)}, among(3, 0), t.TempDir()
	last := r.blocks[len(r.blocks)-1]
	for k := range r.peers {
		dir := t.TempDir()
		sealedIn(t, dir, r.blocks)
		r.peers[k] = startNode(t, dir, logindex.Options{}, new(fakeChain))
		r.peers[k].setFinal(last)
		eventually.Holds(t, "a holder has listed its files", r.peers[k].index.Disk.Catalog.IsComplete)
		eventually.Holds(t, "its marks count", func() bool { return r.peers[k].Progress()[0].Done })
		voters[k+1].Peer = r.peers[k].addr
	}
	sealedIn(t, dir, r.blocks)
	o.Voters = func() []logindex.Voter { return slices.Clone(voters) }
	r.node = startNodeWith(t, dir, o, new(fakeChain), func(f *Filler) { f.index.Pledge() }, voters[1].Peer, voters[2].Peer)
	r.setFinal(last)
	eventually.Holds(t, "the files are listed", r.index.Disk.Catalog.IsComplete)
	r.spare = r.blocks[slices.IndexFunc(r.blocks, func(s sample) bool {
		return r.index.Format.OthersHold(s.ID().Segment(), r.index.ListVoters())
	})]
	return r
}

func (r *trio) evicts() {
	r.askWhatIsSealed()
	r.index.WithdrawPledge()
	r.makeRoom(r.evictions())
}

func TestTheBudgetEvictsOldSpareCopiesAndNothingElse(t *testing.T) {
	t.Parallel()
	r := startTrio(t, logindex.Options{BudgetBytes: 1})
	r.evicts()
	expectOnDisk(t, r.index, false, r.spare)
	expectShareOnDisk(t, r.index, r.blocks)
	expectOnDisk(t, r.index, true, r.blocks[len(r.blocks)-240:]...) // the last hour
}

func TestADeadChainsSegmentIsNeverSpare(t *testing.T) {
	t.Parallel()
	r := startTrio(t, logindex.Options{BudgetBytes: 1, Unserved: chainAIsDead})
	r.evicts()
	expectOnDisk(t, r.index, true, r.blocks...)
}

// Each holder has listed the segment as sealed.
func TestASpareCopyStaysUnlessBothHoldersHaveJustReadTheirs(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(node, sample){
		"damaged": func(holder node, s sample) { damagePages(t, holder.index, s, 0) },
		"deleted": func(holder node, s sample) { holder.removeSegmentOf(t, s) },
		"cut short": func(holder node, s sample) {
			if err := os.Truncate(holder.index.Disk.Path(s.ID().Segment())+logindex.PagesSuffix, 10); err != nil {
				t.Fatal(err)
			}
		},
	} {
		r := startTrio(t, logindex.Options{BudgetBytes: 1})
		r.askWhatIsSealed()
		fault(r.peers[1], r.spare)
		if r.evicts(); r.index.Disk.ReadBlock(r.spare.ID()) == nil {
			t.Errorf("it has gone, though a holder's is %s", name)
		}
	}
}

func TestAHolderThatCannotSyncASegmentDoesNotVouchForIt(t *testing.T) {
	t.Parallel()
	blocks, dir := slowPast(1), t.TempDir()
	sealedIn(t, dir, blocks)
	var fails atomic.Bool
	holder := startNode(t, dir, logindex.Options{SyncPath: func(string) error {
		if fails.Load() {
			return os.ErrInvalid
		}
		return nil
	}}, new(fakeChain))
	holder.setFinal(blocks[len(blocks)-1])
	ask := func() error { return holder.askForProof(holder.addr, logindex.SegmentOf(chainA, 0)) }
	eventually.Holds(t, "it vouches", func() bool { return ask() == nil })
	if fails.Store(true); !errors.Is(ask(), logindex.ErrNotHeld) {
		t.Error("it still does")
	}
}

// The holder has the segment open, and so has its records in memory. A seal is never synced.
func TestWhatAHolderHasVouchedForOutlastsALossOfPower(t *testing.T) {
	t.Parallel()
	blocks, disk := slowPast(1), newPlatter(t)
	sealedIn(t, disk.Index(), blocks)
	holder := startNode(t, disk.Index(), logindex.Options{SyncPath: disk.Sync, Unserved: chainAIsDead}, new(fakeChain))
	holder.setFinal(blocks[len(blocks)-1])
	id := logindex.SegmentOf(chainA, 0)
	vouches := func() bool { return holder.askForProof(holder.addr, id) == nil }
	eventually.Holds(t, "it vouches", vouches)
	records := holder.index.Disk.Path(id) + logindex.RecordsSuffix
	overwrite(t, records, make([]byte, len(contentOf(t, records))))
	eventually.Holds(t, "it vouches again", vouches)
	if !blocks[0].WholeIn(disk.AfterPowerLoss(t)) {
		t.Error("the block is not whole")
	}
}

// Records that are appended to a file which cannot be read would be of no use to a restart.
func TestAHolderThatCannotReadItsRecordsDoesNotVouchForThem(t *testing.T) {
	t.Parallel()
	blocks, dir := slowPast(1), t.TempDir()
	sealedIn(t, dir, blocks)
	holder := startNode(t, dir, logindex.Options{Unserved: chainAIsDead}, new(fakeChain))
	holder.setFinal(blocks[len(blocks)-1])
	id := logindex.SegmentOf(chainA, 0)
	eventually.Holds(t, "it vouches", func() bool { return holder.askForProof(holder.addr, id) == nil })
	records := holder.index.Disk.Path(id) + logindex.RecordsSuffix
	if err := errors.Join(os.Remove(records), os.Mkdir(records, 0o700)); err != nil {
		t.Fatal(err)
	}
	if err := holder.askForProof(holder.addr, id); !errors.Is(err, logindex.ErrNotHeld) {
		t.Errorf("it says %v", err)
	}
}

func TestALowDiskEvictsSecondCopiesAndSaysThatItLacksItsShare(t *testing.T) {
	t.Parallel()
	r := startTrio(t, logindex.Options{CapacityBytes: 1})
	r.evicts()
	for k := 0; k < len(r.blocks)-1; k += logindex.SegmentHeights {
		ranksFirst := len(r.index.Format.RankedHigher(r.blocks[k].ID().Segment(), r.index.ListVoters())) == 0
		expectOnDisk(t, r.index, ranksFirst, r.blocks[k])
	}
	if r.Progress()[0].Done || r.ShareOf(chainA, "") != ShareRefused {
		t.Error("it passes for complete")
	}
}

// The voter on whose word it would evict may be removed next.
func TestADiskThatHasSaidWhatItHoldsEvictsNothingOnAVotersWord(t *testing.T) {
	t.Parallel()
	r := startTrio(t, logindex.Options{BudgetBytes: 1})
	r.askWhatIsSealed()
	grounds := r.evictions()
	prove := grounds[0].prove
	grounds[0].prove = func(id logindex.SegmentID) error {
		defer func() { _, _ = r.Holdings() }() // Only the asking matters.
		return prove(id)
	}
	r.index.WithdrawPledge()
	r.makeRoom(grounds)
	expectOnDisk(t, r.index, true, r.blocks...)
}
