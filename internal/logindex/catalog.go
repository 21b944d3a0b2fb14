package logindex

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/meridian-network/belay/internal/base/absent"
	"github.com/meridian-network/belay/message"
)

const formatPrefix = "format-"

// catalog knows which segments exist, and their sizes.
type catalog struct {
	// complete is set once the files from before the start have been listed.
	complete   atomic.Bool
	totalBytes atomic.Int64

	mu    sync.RWMutex
	sizes map[message.ChainID]map[uint64]int64 // by chain and first number
	// sealed has the segments with a seal, likewise. Their sizes leave it out.
	sealed map[message.ChainID]map[uint64]bool
	// synced has the size that each segment had when this process last synced it.
	synced sync.Map
}

// IsComplete reports whether the files from before the start have been listed.
func (c *catalog) IsComplete() bool { return c.complete.Load() }

// SizeBytes returns the size of all the files.
func (c *catalog) SizeBytes() int64 { return c.totalBytes.Load() }

func (c *catalog) mayHold(id SegmentID) bool {
	if !c.complete.Load() {
		return true
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, ok := c.sizes[id.Chain][id.First]
	return ok
}

func (c *catalog) MayBeSealed(id SegmentID) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.sealed[id.Chain][id.First] || !c.complete.Load()
}

func (c *catalog) setSealed(id SegmentID, sealed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.sealed[id.Chain][id.First] == sealed:
	case sealed:
		ofChain(&c.sealed, id.Chain)[id.First] = true
		diskBytes.Set(float64(c.totalBytes.Add(SealBytes)))
	default:
		delete(c.sealed[id.Chain], id.First)
		diskBytes.Set(float64(c.totalBytes.Add(-SealBytes)))
	}
}

// ofChain returns a chain's part of a table, and makes either if need be.
func ofChain[V any](table *map[message.ChainID]map[uint64]V, chain message.ChainID) map[uint64]V {
	if *table == nil {
		*table = map[message.ChainID]map[uint64]V{}
	}
	if (*table)[chain] == nil {
		(*table)[chain] = map[uint64]V{}
	}
	return (*table)[chain]
}

// grow notes that a segment has at least this size.
func (c *catalog) grow(id SegmentID, sizeBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := ofChain(&c.sizes, id.Chain)[id.First]
	c.sizes[id.Chain][id.First] = max(before, sizeBytes)
	diskBytes.Set(float64(c.totalBytes.Add(max(sizeBytes-before, 0))))
}

func (c *catalog) forget(id SegmentID) {
	c.setSealed(id, false)
	c.mu.Lock()
	defer c.mu.Unlock()
	diskBytes.Set(float64(c.totalBytes.Add(-c.sizes[id.Chain][id.First])))
	delete(c.sizes[id.Chain], id.First)
	c.synced.Delete(id)
}

func (c *catalog) chains() []message.ChainID {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Collect(maps.Keys(c.sizes))
}

// sizesOf returns the size of each of a chain's segments, by its first number.
func (c *catalog) sizesOf(chain message.ChainID) map[uint64]int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return maps.Clone(c.sizes[chain])
}

// Firsts returns the first number of each of a chain's segments, in order.
func (c *catalog) Firsts(chain message.ChainID) []uint64 {
	c.mu.RLock()
	firsts := slices.Collect(maps.Keys(c.sizes[chain]))
	c.mu.RUnlock()
	slices.Sort(firsts)
	return firsts
}

// ListSealed returns the segments that have a seal.
func (c *catalog) ListSealed() SealedList {
	list := SealedList{}
	for _, chain := range c.chains() {
		c.mu.RLock()
		list[chain] = slices.Collect(maps.Keys(c.sealed[chain]))
		c.mu.RUnlock()
		slices.Sort(list[chain])
	}
	return list
}

// Survey completes the catalog. It leaves the files of other formats and keys, which may be a dead chain's only logs.
// If it fails, the catalog stays incomplete.
func (d *Disk) Survey(ctx context.Context) error {
	chains, err := os.ReadDir(d.root)
	failure := absent.Ignore(err)
	for _, folder := range chains {
		if chain, err := message.ParseChainID(folder.Name()); err == nil && ctx.Err() == nil {
			failure = errors.Join(failure, d.surveyChain(chain, filepath.Join(d.root, folder.Name())))
		}
	}
	failure = cmp.Or(ctx.Err(), failure)
	d.Catalog.complete.Store(failure == nil)
	return failure
}

func (d *Disk) surveyChain(chain message.ChainID, dir string) error {
	sizes := map[uint64]int64{}
	files, err := os.ReadDir(dir)
	failure := absent.Ignore(err)
	for _, file := range files {
		name, _, _ := strings.Cut(file.Name(), ".")
		first, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			continue
		}
		if strings.HasSuffix(file.Name(), SealSuffix) {
			d.Catalog.setSealed(SegmentOf(chain, first), true)
			sizes[first] += 0 // Even a seal that has lost its segment must expire.
		} else if info, err := file.Info(); err == nil {
			sizes[first] += info.Size()
		} else {
			failure = cmp.Or(failure, absent.Ignore(err))
		}
	}
	for first, sizeBytes := range sizes {
		d.Catalog.grow(SegmentOf(chain, first), sizeBytes)
	}
	return failure
}

// SealedList has the first numbers of a disk's sealed segments, by chain and in order.
type SealedList map[message.ChainID][]uint64

var ErrUnlisted = errors.New("the log index has yet to list its files")

// HeldBelow returns the end of the highest segment that the disk has below a height, but no more than that height. It is zero if there is none.
func (x *Index) HeldBelow(at Height) (end uint64, _ error) {
	if !x.Disk.Catalog.IsComplete() {
		return 0, ErrUnlisted
	}
	c := &x.Disk.Catalog
	if at.Number > 0 && c.mayHold(SegmentOf(at.Chain, at.Number-1)) {
		return at.Number, nil
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	for first := range c.sizes[at.Chain] {
		if first < at.Number {
			end = max(end, first+SegmentHeights)
		}
	}
	return min(end, at.Number), nil
}
