package logindex

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/meridian-network/belay/message"
)

const formatPrefix = "format-"

// catalog knows which segments exist, and their sizes.
type catalog struct {
	// complete is set once the files from before Open have been listed.
	complete   atomic.Bool
	totalBytes atomic.Int64

	mu    sync.RWMutex
	sizes map[message.ChainID]map[uint64]int64 // by chain and first number
	// sealed has the segments with a seal, likewise. Their sizes leave it out.
	sealed map[message.ChainID]map[uint64]bool
	// synced has the size that each segment had when this process last synced it.
	synced sync.Map
}

func (c *catalog) mayHold(id segmentID) bool {
	if !c.complete.Load() {
		return true
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, ok := c.sizes[id.chain][id.first]
	return ok
}

func (c *catalog) mayBeSealed(id segmentID) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.sealed[id.chain][id.first] || !c.complete.Load()
}

func (c *catalog) setSealed(id segmentID, sealed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.sealed[id.chain][id.first] == sealed:
	case sealed:
		ofChain(&c.sealed, id.chain)[id.first] = true
		diskBytes.Set(float64(c.totalBytes.Add(sealBytes)))
	default:
		delete(c.sealed[id.chain], id.first)
		diskBytes.Set(float64(c.totalBytes.Add(-sealBytes)))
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
func (c *catalog) grow(id segmentID, sizeBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := ofChain(&c.sizes, id.chain)[id.first]
	c.sizes[id.chain][id.first] = max(before, sizeBytes)
	diskBytes.Set(float64(c.totalBytes.Add(max(sizeBytes-before, 0))))
}

func (c *catalog) forget(id segmentID) {
	c.setSealed(id, false)
	c.mu.Lock()
	defer c.mu.Unlock()
	diskBytes.Set(float64(c.totalBytes.Add(-c.sizes[id.chain][id.first])))
	delete(c.sizes[id.chain], id.first)
	c.synced.Delete(id)
}

func (c *catalog) chains() []message.ChainID {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Collect(maps.Keys(c.sizes))
}

func (c *catalog) bytesOf(chain message.ChainID) (total int64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, sizeBytes := range c.sizes[chain] {
		total += sizeBytes
	}
	return total + int64(len(c.sealed[chain]))*sealBytes
}

// sizesOf returns the size of each of a chain's segments, by its first number.
func (c *catalog) sizesOf(chain message.ChainID) map[uint64]int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return maps.Clone(c.sizes[chain])
}

// firsts returns the first number of each of a chain's segments, in order.
func (c *catalog) firsts(chain message.ChainID) []uint64 {
	c.mu.RLock()
	firsts := slices.Collect(maps.Keys(c.sizes[chain]))
	c.mu.RUnlock()
	slices.Sort(firsts)
	return firsts
}

// listSealed returns the segments that have a seal.
func (c *catalog) listSealed() sealedList {
	list := sealedList{}
	for _, chain := range c.chains() {
		c.mu.RLock()
		list[chain] = slices.Collect(maps.Keys(c.sealed[chain]))
		c.mu.RUnlock()
		slices.Sort(list[chain])
	}
	return list
}

// survey completes the catalog. It leaves the files of other formats and keys, which may be a dead chain's only logs.
// A folder that cannot be listed counts as empty.
func (d *disk) survey(cancel <-chan struct{}) {
	chains, _ := os.ReadDir(d.root)
	for _, folder := range chains {
		select {
		case <-cancel:
			return
		default:
		}
		if chain, err := message.ParseChainID(folder.Name()); err == nil {
			d.surveyChain(chain, filepath.Join(d.root, folder.Name()))
		}
	}
	d.catalog.complete.Store(true)
}

func (d *disk) surveyChain(chain message.ChainID, dir string) {
	sizes := map[uint64]int64{}
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		name, _, _ := strings.Cut(file.Name(), ".")
		first, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			continue
		}
		if strings.HasSuffix(file.Name(), sealSuffix) {
			d.catalog.setSealed(segmentID{chain, first}, true)
			sizes[first] += 0 // Even a seal that has lost its segment must expire.
		} else if info, err := file.Info(); err == nil {
			sizes[first] += info.Size()
		}
	}
	for first, sizeBytes := range sizes {
		d.catalog.grow(segmentID{chain, first}, sizeBytes)
	}
}
