package logindex

import (
	"errors"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

// platter has what a loss of power would leave of a folder: each file's bytes, and each folder's names, as last synced.
type platter struct {
	root    string
	failing atomic.Bool

	mu      sync.Mutex
	files   map[string][]byte
	folders map[string][]os.DirEntry
}

func newPlatter(t *testing.T) *platter {
	return &platter{root: t.TempDir(), files: map[string][]byte{}, folders: map[string][]os.DirEntry{}}
}

func (p *platter) index() string { return filepath.Join(p.root, "index") }

func (p *platter) sync(path string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	info, err := os.Stat(path)
	switch {
	case p.failing.Load():
		return errors.New("the disk fails")
	case err != nil:
	case info.IsDir():
		p.folders[path], err = os.ReadDir(path)
	default:
		p.files[path], err = os.ReadFile(path)
	}
	return err
}

// afterPowerLoss returns the index that would be found if the power failed now.
func (p *platter) afterPowerLoss(t *testing.T) (dir string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var rebuild func(from, to string) error
	rebuild = func(from, to string) (err error) {
		for _, entry := range p.folders[from] {
			from, to := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
			if entry.IsDir() {
				err = errors.Join(err, os.Mkdir(to, 0o700), rebuild(from, to))
			} else {
				err = errors.Join(err, os.WriteFile(to, p.files[from], 0o600))
			}
		}
		return err
	}
	root := t.TempDir()
	if err := rebuild(p.root, root); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(root, "index")
}

// onlyCopyCases are the two ways in which some blocks of A come to be only copies.
func onlyCopyCases(blocks []sample) map[string]Options {
	fallen := map[message.ChainID][]api.Block{}
	for _, s := range blocks {
		fallen[s.Chain] = append(fallen[s.Chain], s.header().Block())
	}
	return map[string]Options{
		"a dead chain":  deadA,
		"fallen blocks": {Fallen: func(id message.ChainID) iter.Seq[api.Block] { return slices.Values(fallen[id]) }},
	}
}

// An earlier process wrote the first blocks, and was killed. The peer's disk may go as soon as this one is ready.
func TestANewDiskIsReadyOnlyOnceItsCopiesWouldOutlastALossOfPower(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, segmentHeights+5, 3)
	for name, o := range onlyCopyCases(blocks) {
		t.Run(name, func(t *testing.T) {
			peer, disk := startNode(t, t.TempDir(), Options{}, new(fakeChain)), newPlatter(t)
			for _, s := range blocks {
				s.put(peer.index)
			}
			store(t, manual(t, disk.index(), Options{}), blocks[:segmentHeights]...)
			disk.failing.Store(true)
			o.syncPath = disk.sync
			fresh := startNode(t, disk.index(), o, new(fakeChain), peer.addr)
			if o.Unserved != nil {
				fresh.setFinal(blocks[len(blocks)-1])
			}
			if time.Sleep(4 * copyPause); !fresh.Copying(chainA) || !fresh.Lacking(chainA) {
				t.Fatal("no sync has worked, and the copying has ended")
			}
			disk.failing.Store(false)
			eventually.Holds(t, "the copying ends", func() bool { return !fresh.Copying(chainA) })
			left := manual(t, disk.afterPowerLoss(t), Options{})
			for _, s := range blocks {
				s.expect(t, left, Matches)
			}
		})
	}
}

func TestOnlyCopiesAreSyncedUnaskedAndOtherBlocksAreNot(t *testing.T) {
	t.Parallel()
	a, b := newSample(chainA, 5, 0, 3), newSample(chainB, 5, 0, 3)
	for name, o := range onlyCopyCases([]sample{a}) {
		t.Run(name, func(t *testing.T) {
			disk := newPlatter(t)
			o.syncPath = disk.sync
			x := open(t, disk.index(), o)
			defer x.Close()
			b.put(x)
			a.put(x)
			eventually.Holds(t, "the block is synced", func() bool { return a.wholeIn(disk.afterPowerLoss(t)) })
			if b.wholeIn(disk.afterPowerLoss(t)) {
				t.Error("a block that its nodes serve was synced")
			}
		})
	}
}

// The power failed while a new disk was copying. The file had grown, and the record was written, but the pages were not.
func TestARecordWhosePagesWereLostDoesNotPassForACopy(t *testing.T) {
	t.Parallel()
	block := newSample(chainA, 0, 0, 2*pageEntries)
	peer, dir := startNode(t, damagedDisk(t, block), deadA, new(fakeChain)), damagedDisk(t, block)
	overwrite(t, newIndex(dir, deadA).disk.path(block.id().segment())+pagesSuffix, make([]byte, 2*pageBytes))
	n := startNode(t, dir, deadA, new(fakeChain), peer.addr)
	n.setFinal(block)
	eventually.Holds(t, "the copying ends", func() bool { return !n.Copying(chainA) })
	if !block.wholeIn(dir) {
		t.Error("the copying has ended without the block's pages")
	}
}
