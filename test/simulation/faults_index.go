package main

import (
	"maps"
	"slices"
	"time"
)

// From firstIndexSeed up to firstWordSeed, the log index has files, and too little room for all of them.
const firstIndexSeed = 7_500_000

var indexFaults = []fault{{"index: a file is damaged", (*world).damageIndex}}

func (w *world) indexHasFiles() bool { return firstIndexSeed <= w.seed && w.seed < firstWordSeed }

func (w *world) drawIndexFaults() {
	if !w.indexHasFiles() {
		return
	}
	for _, f := range wanted(indexFaults) {
		w.every(pick(w, 200*ms, time.Second, 10*time.Second), func() { w.begin(f) })
	}
	w.during(w.storm.lasts/2, w.emptyDisk) // Its peers must then give it whole runs of blocks.
	w.every(100*ms, func() { w.anyMachine().check(pick(w, w.blocks...)) })
}

func (m *machine) IndexFiles() map[string][]byte {
	if m.disk.index == nil && m.indexHasFiles() {
		m.disk.index = map[string][]byte{}
	}
	return m.disk.index
}

// IndexLimits leaves room for 100 or 200 blocks on the disk, and for about 50 in memory.
func (m *machine) IndexLimits() (budgetBytes, memoryBytes int64) {
	return 32 << 10 << (m.seed % 2), 32 << 10
}

func (m *machine) Count(what string) { m.count(what) }

// damageIndex flips a bit of any file, or cuts it short.
func (w *world) damageIndex() bool {
	m := w.anyMachine()
	if len(m.disk.index) == 0 {
		return false
	}
	path := pick(w, slices.Sorted(maps.Keys(m.disk.index))...)
	content := slices.Clone(m.disk.index[path])
	if len(content) == 0 {
		return false
	}
	at := w.random.IntN(len(content))
	if content[at] ^= 1 << w.random.IntN(8); w.oneIn(4) {
		content = content[:at]
	}
	w.note("%s's %s is damaged at byte %d", m.name, path, at)
	m.disk.index[path] = content
	return true
}
