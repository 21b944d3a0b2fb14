package holdback

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/config"
)

func (r *rig) file() string { return filepath.Join(r.config.DataDir, releasedFile) }

// Each case leaves one of the three guards standing: the file, the node's first head, or the time of the start.
func TestARestartedAgentNeverCallsASentBlockUnsent(t *testing.T) {
	for name, c := range map[string]struct {
		file               string
		nodeLow, clockSlow bool
	}{
		"lost file, low node":    {file: "lost", nodeLow: true},
		"old file, low node":     {file: `{"format":1,"height":1}`, nodeLow: true},
		"damaged file, low node": {file: `{"form`, nodeLow: true},
		"lost file, slow clocks": {file: "lost", clockSlow: true},
		"low node, slow clocks":  {nodeLow: true, clockSlow: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			blocks := r.build(5)
			r.pass(hold)
			(&opBatcher{rig: r}).wantThrough(blocks[4])
			r.stop()
			if c.file == "lost" {
				r.must(os.Remove(r.file()))
			} else if c.file != "" {
				r.must(os.WriteFile(r.file(), []byte(c.file), 0o600))
			}
			if c.nodeLow {
				r.chain.Move(blocks[0])
			}
			if c.clockSlow {
				r.pass(-time.Minute)
			}
			r.down.Store(true)
			r.start()
			r.wantUnsent(false, blocks...)
			r.down.Store(false)
			r.move(r.chain.Head())
			r.move(blocks[4])
			r.wantUnsent(false, blocks...)
			r.pass(time.Minute)
			r.wantUnsent(true, r.build(1)...)
		})
	}
}

func TestThereIsNoWordUnlessTheAgentIsTheSoleSource(t *testing.T) {
	r := newRig(t, func(a *config.Agent) { a.Batcher.SoleSource = false })
	r.wantUnsent(false, r.build(1)...)
}

func TestABlockWaitsForItsHeightToBeSavedButNotForEver(t *testing.T) {
	r := newRig(t, plainNode)
	block := r.build(6)[0]
	r.must(os.Mkdir(r.file(), 0o700))
	if err := r.call(nil, "eth_getBlockByNumber", "0x1", true); err == nil {
		t.Error("the block was released, though its height was not saved")
	}
	r.pass(openAfter)
	if r.load(1) != block.Hash || len(r.status().Troubles) != 1 {
		t.Errorf("want the block, and one trouble among %q", r.status().Troubles)
	}
	r.wantUnsent(false, block)
	r.must(os.Remove(r.file()))
	if r.load(1); len(r.status().Troubles) != 0 {
		t.Errorf("the troubles are still %q", r.status().Troubles)
	}
}

func TestAFolderThatIsInUseOrOfALaterReleaseIsRefused(t *testing.T) {
	r := newRig(t)
	if _, err := r.open(); err == nil {
		t.Error("a second agent opened the folder")
	}
	r.stop()
	r.must(os.WriteFile(r.file(), []byte(`{"format":2,"height":[]}`), 0o600))
	if _, err := r.open(); !errors.Is(err, format.ErrLater) {
		t.Errorf("got %v", err)
	}
}

func TestABlockThatIsBeingReplacedIsWithheldWhateverItsAge(t *testing.T) {
	r := newRig(t)
	blocks, batcher := r.build(3), opBatcher{rig: r}
	r.pass(hold)
	if !r.proxy.Withhold(blocks[1].Number, blocks[1].Time) {
		t.Error("a block that nobody has asked for counts as sent")
	}
	batcher.wantThrough(blocks[0])
	if r.load(blocks[1].Number) != (common.Hash{}) || r.proxy.released.raise(blocks[1].Number) == nil {
		t.Error("a withheld block is released")
	}
	r.proxy.StopWithholding()
	batcher.wantThrough(blocks[2])
	if r.proxy.Withhold(blocks[1].Number, blocks[1].Time) {
		t.Error("a block that the batcher has had counts as unsent")
	}
}

func TestARestartDoesNotEndTheDistrustOfAFalseSoleSource(t *testing.T) {
	r := newRig(t)
	r.safe.Store(r.build(2)[1]) // The batcher has turned to another URL, and calls no more.
	r.wantUnsent(false, r.build(1)...)
	r.stop()
	r.start()
	if r.wantUnsent(false, r.build(2)[1]); len(r.status().Troubles) != 1 {
		t.Errorf("the troubles are %q", r.status().Troubles)
	}
	r.stop()
	r.must(os.Remove(filepath.Join(r.config.DataDir, "bypassed")))
	r.start()
	r.wantUnsent(true, r.build(2)[1])
}
