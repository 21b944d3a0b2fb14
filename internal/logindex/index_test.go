package logindex

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

var chainA, chainB = message.ChainIDFromUint64(10), message.ChainID{0xff, 31: 10}

// sample is a made-up block. Its logs follow from its hash.
type sample struct {
	Block
	logs int
}

func blockHash(chain message.ChainID, number uint64, branch int) common.Hash {
	return sha256.Sum256(fmt.Append(nil, chain, number, branch))
}

func newSample(chain message.ChainID, number uint64, branch, logs int) sample {
	return sample{Block{
		Chain: chain, Number: number, Time: 1000 + 2*number,
		Hash: blockHash(chain, number, branch), Parent: blockHash(chain, number-1, branch),
	}, logs}
}

func (s sample) logHash(i int) common.Hash {
	hash := s.Hash
	binary.BigEndian.PutUint32(hash[:], uint32(i))
	return hash
}

func (s sample) logHashes() []common.Hash {
	hashes := make([]common.Hash, s.logs)
	for i := range hashes {
		hashes[i] = s.logHash(i)
	}
	return hashes
}

func (s sample) claim(i int) message.Claim {
	at := message.Position{ChainID: s.Chain, BlockNumber: s.Number, Timestamp: s.Time, LogIndex: uint32(i)}
	return message.Claim{Position: at, Checksum: at.Checksum(s.logHash(i))}
}

// put adds a block, unless it is in memory.
func (x *Index) put(b Block, logHashes []common.Hash) { x.add(x.format.pack(b, logHashes)) }

func (s sample) put(x *Index) sample {
	x.put(s.Block, s.logHashes())
	return s
}

func (s sample) in(x *Index) bool { return x.Has(s.Chain, s.Number, s.Hash) }

// expect fails unless every log of the block gets the result.
func (s sample) expect(t testing.TB, x *Index, want Result) {
	t.Helper()
	for i := range s.logs {
		if got := x.Match(s.Hash, s.claim(i)); got != want {
			t.Fatalf("block %d, log %d: %v, want %v", s.Number, i, got, want)
		}
	}
}

var quiet = slog.New(slog.DiscardHandler)

func open(t testing.TB, dir string, o Options) *Index {
	t.Helper()
	o.Logger = quiet
	x, err := Open(dir, o)
	if err != nil {
		t.Fatal(err)
	}
	return x
}

// manual returns an index without a writer: the test calls flush and prune.
func manual(t testing.TB, dir string, o Options) *Index {
	o.Logger = quiet
	x := newIndex(dir, o)
	x.disk.survey(nil)
	t.Cleanup(x.disk.close)
	return x
}

// store puts blocks, and writes each.
func store(t testing.TB, x *Index, samples ...sample) {
	t.Helper()
	for _, s := range samples {
		s.put(x)
		if err := x.flush(); err != nil {
			t.Fatal(err)
		}
	}
}

func run(chain message.ChainID, from, to uint64, logs int) []sample {
	var samples []sample
	for n := from; n < to; n++ {
		samples = append(samples, newSample(chain, n, 0, logs))
	}
	return samples
}

func folderBytes(t testing.TB, dir string) (total int64) {
	t.Helper()
	err := filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() {
			var info fs.FileInfo
			if info, err = os.Stat(path); err == nil {
				total += info.Size()
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return total
}

// inMemoryAndOnDisk runs check on the index that fill filled, and again after a restart.
func inMemoryAndOnDisk(t *testing.T, fill func(*Index), check func(*testing.T, *Index)) {
	dir := t.TempDir()
	x := open(t, dir, Options{})
	fill(x)
	t.Run("memory", func(t *testing.T) { check(t, x) })
	x.Close()
	x = open(t, dir, Options{})
	defer x.Close()
	t.Run("disk", func(t *testing.T) { check(t, x) })
}

func TestMatch(t *testing.T) {
	block, rival, empty := newSample(chainA, 7, 0, 70), newSample(chainA, 7, 1, 64), newSample(chainA, 8, 0, 0)
	inMemoryAndOnDisk(t, func(x *Index) { block.put(x); rival.put(x); empty.put(x) }, func(t *testing.T, x *Index) {
		block.expect(t, x, Matches)
		rival.expect(t, x, Matches)
		for name, c := range map[string]struct {
			edit func(*message.Claim)
			want Result
		}{
			"first byte of checksum": {func(c *message.Claim) { c.Checksum[0]++ }, Differs},
			"last byte of checksum":  {func(c *message.Claim) { c.Checksum[31]++ }, Differs},
			"another log's place":    {func(c *message.Claim) { c.LogIndex++ }, Differs},
			"the rival's log":        {func(c *message.Claim) { *c = rival.claim(3) }, Differs},
			"beyond the last log":    {func(c *message.Claim) { *c = block.claim(70) }, Differs},
			"far beyond":             {func(c *message.Claim) { c.LogIndex = 1<<32 - 1 }, Differs},
			"timestamp alone":        {func(c *message.Claim) { c.Timestamp++ }, Differs},
			"timestamp and checksum": {func(c *message.Claim) { c.Timestamp++; c.Checksum = c.Position.Checksum(block.logHash(3)) }, Differs},
			"another number":         {func(c *message.Claim) { c.BlockNumber++ }, Missing},
			"same slot":              {func(c *message.Claim) { c.BlockNumber += segmentHeights }, Missing},
			"another chain":          {func(c *message.Claim) { c.ChainID = chainB }, Missing},
		} {
			claim := block.claim(3)
			c.edit(&claim)
			if got := x.Match(block.Hash, claim); got != c.want {
				t.Errorf("%s: %v, want %v", name, got, c.want)
			}
		}
		if got := x.Match(empty.Hash, empty.claim(0)); got != Differs || !empty.in(x) {
			t.Errorf("empty block: %v, held %v", got, empty.in(x))
		}
		newSample(chainA, 7, 2, 1).expect(t, x, Missing)
	})
}

func TestFinalMayPrecedeItsBlock(t *testing.T) {
	block, head := newSample(chainB, 300, 0, 1), newSample(chainB, 302, 0, 1)
	inMemoryAndOnDisk(t, func(x *Index) {
		x.MarkFinal(chainB, 300, block.Hash)
		x.MarkFinal(chainB, 302, head.Hash)
	}, func(t *testing.T, x *Index) {
		x.link(head.id())
		if hash, ok := x.Final(chainB, 300); !ok || hash != block.Hash || block.in(x) {
			t.Errorf("final %v %v, held %v", hash, ok, block.in(x))
		}
		if _, ok := x.Final(chainB, 301); ok {
			t.Error("an unmarked number is final")
		}
	})
}

func TestChangedClosesAtTheNextPut(t *testing.T) {
	x := manual(t, t.TempDir(), Options{})
	before := x.Changed()
	newSample(chainA, 1, 0, 1).put(x)
	select {
	case <-x.Changed():
		t.Error("closed without a change")
	default:
		<-before
	}
}

func TestAnotherKeyNeitherReadsNorDeletesTheFiles(t *testing.T) {
	dir, block := t.TempDir(), newSample(chainA, 1, 0, 5)
	store(t, manual(t, dir, Options{Key: [32]byte{1}}), block)
	block.expect(t, manual(t, dir, Options{Key: [32]byte{2}}), Missing)
	block.expect(t, manual(t, dir, Options{Key: [32]byte{1}}), Matches)
}

func TestExpiryFollowsTheEarliestFinalTime(t *testing.T) {
	dir, o := t.TempDir(), Options{ExpiryWindow: 600 * time.Second}
	x := manual(t, dir, o)
	a, stopped := run(chainA, 0, 812, 1), run(chainB, 0, 10, 1)
	store(t, x, append(stopped, a...)...)
	x.expiry.setFinal(chainA, a[811].Time)
	x.expiry.setFinal(chainB, stopped[9].Time)
	x.prune()

	x = manual(t, dir, o)
	a[0].expect(t, x, Matches) // The chain that has stopped may yet show a block that consumed it.
	stopped[0].expect(t, x, Matches)
	x.expiry.setFinal(chainA, a[811].Time)
	x.expiry.setFinal(chainB, a[811].Time)
	x.prune()

	x = manual(t, dir, o)
	a[255].expect(t, x, Missing)
	a[511].expect(t, x, Matches) // exactly as old as the window
	store(t, x, newSample(chainA, 812, 0, 1))
	x.expiry.setFinal(chainA, newSample(chainA, 812, 0, 1).Time)
	x.prune()
	a[511].expect(t, x, Missing)
	a[512].expect(t, x, Matches)
}

func TestBudgetDropsTheOldestOfAnyChain(t *testing.T) {
	dir, o := t.TempDir(), Options{BudgetBytes: 4 * segmentHeights * (recordBytes + pageBytes)}
	a, b := run(chainA, 0, 1024, pageEntries), run(chainB, 0, 1024, pageEntries)
	var x *Index
	for n := range a {
		if n%300 == 0 { // the files from before a restart count too
			x = manual(t, dir, o)
		}
		store(t, x, a[n], b[n])
		if size := folderBytes(t, dir); size > o.BudgetBytes {
			t.Fatalf("%d bytes at block %d, budget %d", size, n, o.BudgetBytes)
		}
	}
	x = manual(t, dir, o)
	for _, chain := range [][]sample{a, b} {
		chain[511].expect(t, x, Missing)
		chain[512].expect(t, x, Matches)
		chain[1023].expect(t, x, Matches)
	}
}

func TestStalledDiskKeepsTheNewestInBoundedMemory(t *testing.T) {
	const limit = 1 << 20
	x := manual(t, t.TempDir(), Options{MemoryBytes: limit})
	blocks := run(chainA, 0, 2000, 200)
	for _, s := range blocks[1000:] {
		s.put(x)
	}
	for _, s := range blocks[:900] { // a flood of old blocks
		s.put(x)
	}
	var heldBytes int
	for _, s := range blocks {
		if s.in(x) {
			heldBytes += s.logs * entryBytes
		}
	}
	if heldBytes > limit {
		t.Errorf("%d bytes held", heldBytes)
	}
	for _, s := range blocks[1950:] {
		s.expect(t, x, Matches)
	}
}

func TestOpenSegmentsAreBounded(t *testing.T) {
	x := manual(t, t.TempDir(), Options{MemoryBytes: 1})
	var blocks []sample
	for i := range uint64(2*openSegmentsLimit + 50) {
		blocks = append(blocks, newSample(chainA, i*segmentHeights, 0, 1))
	}
	store(t, x, blocks...)
	for _, s := range blocks {
		s.expect(t, x, Matches)
		x.disk.sweep()
	}
	for n := range uint64(5000) {
		x.Final(chainB, n*segmentHeights)
	}
	if count := x.disk.openCount.Load(); count > openSegmentsLimit {
		t.Errorf("%d segments open", count)
	}
}

func TestReadsBesideWritingAndPruningNeverDiffer(t *testing.T) {
	x := open(t, t.TempDir(), Options{MemoryBytes: 200_000, BudgetBytes: 400_000})
	defer x.Close()
	blocks := run(chainA, 0, 3000, 40)
	var group sync.WaitGroup
	for start := range 4 {
		group.Go(func() {
			for n := start; n < len(blocks); n += 4 {
				blocks[n].put(x)
				for _, s := range []sample{blocks[n], blocks[n/2], blocks[n*9/10]} {
					if x.Match(s.Hash, s.claim(n%s.logs)) == Differs {
						t.Errorf("block %d differs", s.Number)
					}
				}
			}
		})
	}
	group.Wait()
	newSample(chainA, 3000, 0, 40).put(x).expect(t, x, Matches)
}

func TestABlockPackedOnSeveralCores(t *testing.T) {
	block := newSample(chainA, 1, 0, 3*pagesPerJob*pageEntries+5)
	inMemoryAndOnDisk(t, func(x *Index) { block.put(x) }, func(t *testing.T, x *Index) { block.expect(t, x, Matches) })
}

// The race detector moves a read's buffer to the heap, so BenchmarkMatch counts for the disk.
func TestMatchInMemoryDoesNotAllocate(t *testing.T) {
	x := manual(t, t.TempDir(), Options{})
	block := newSample(chainA, 1, 0, 40).put(x)
	claim := block.claim(39)
	if count := testing.AllocsPerRun(1000, func() { x.Match(block.Hash, claim) }); count != 0 {
		t.Errorf("%v allocations", count)
	}
}
