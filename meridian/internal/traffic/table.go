package traffic

import (
	"sync"
	"sync/atomic"
)

const (
	tablePiece = 256
	// maxTabled bounds a table. It is ten times the logs of any standard workload's block.
	maxTabled = 1 << 22
)

// Table has a value for each log index. It makes them a few at a time, as they are first needed, so it grows to the
// size of the largest block. It is safe for concurrent use.
type Table[T any] struct {
	fill   func(index int, value *T)
	pieces [maxTabled / tablePiece]atomic.Pointer[[tablePiece]T]
	// filling keeps the many chains that reach a piece together from each making it.
	filling [64]sync.Mutex
}

// At returns the value for an index. It must not be changed.
func (t *Table[T]) At(index int) *T {
	if index < maxTabled {
		if piece := t.pieces[index/tablePiece].Load(); piece != nil {
			return &piece[index%tablePiece]
		}
	}
	return t.make(index)
}

func (t *Table[T]) make(index int) *T {
	if index >= maxTabled {
		value := new(T)
		t.fill(index, value)
		return value
	}
	k := index / tablePiece
	t.filling[k%len(t.filling)].Lock()
	defer t.filling[k%len(t.filling)].Unlock()
	if t.pieces[k].Load() == nil {
		piece := new([tablePiece]T)
		for i := range piece {
			t.fill(k*tablePiece+i, &piece[i])
		}
		t.pieces[k].Store(piece)
	}
	return &t.pieces[k].Load()[index%tablePiece]
}

// tableKey is all that a table's values follow from: their type, and what [Plan.Expand] takes from the workload.
type tableKey[T any] struct {
	seed  uint64
	users int
	skew  float64
}

var tables sync.Map

// TableOf returns the process's table of some type, which all its nodes share. fill may use only the plan's plain logs.
func TableOf[T any](p *Plan, fill func(index int, value *T)) *Table[T] {
	key := tableKey[T]{p.Workload.Seed, p.Workload.Network.Users, p.Workload.Traffic.UserSkew}
	table, ok := tables.Load(key)
	if !ok {
		table, _ = tables.LoadOrStore(key, &Table[T]{fill: fill})
	}
	return table.(*Table[T])
}
