package archive

import (
	"maps"
	"sync"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/logindex"
)

// maxSuspects bounds the second readings that wait to be compared with the archive.
const maxSuspects = 16

// Shelf is what a chain's archiver shares with the rest of the validator.
type Shelf struct {
	wake     latest.Prompt // the archiver has work
	relisted latest.Prompt // there may be objects to read back
	status   latest.Value[Status]

	mu sync.Mutex
	// listed has the segments that the bucket held when it was last listed, and damaged those of them that failed a read.
	listed, damaged map[uint64]bool
	// suspects are blocks that were read again, and may be wrong in the archive.
	suspects []*logindex.Packed
}

func newShelf() *Shelf {
	return &Shelf{wake: latest.NewPrompt(), relisted: latest.NewPrompt(), damaged: map[uint64]bool{}}
}

// WakeWriter says that the chain may have segments to archive, or to delete.
func (s *Shelf) WakeWriter() { s.wake.Send() }

// SetStatus ends a round.
func (s *Shelf) SetStatus(status Status) { s.status.Store(status) }

// LastStatus returns how the chain's archive stood after the last round.
func (s *Shelf) LastStatus() Status { return s.status.Load() }

// Status is how a chain's archive stood after the archiver's last round.
type Status struct {
	// The newest run of segments without a gap is from lowest to just below top. All are zero if there is none.
	Lowest, Top, OldestTime, NewestTime uint64
	// Complete is set if nothing was missing below end.
	Complete bool
	End      uint64
	Err      error
}

// Holds reports whether the bucket had a segment when it was last listed, and that has not been found damaged.
func (s *Shelf) Holds(first uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listed[first] && !s.damaged[first]
}

// lacks reports whether a segment was missing from the last listing, if there has been one, or has been found damaged.
func (s *Shelf) lacks(first uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return (s.listed != nil && !s.listed[first]) || s.damaged[first]
}

func (s *Shelf) ReportDamage(first uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.listed[first] {
		s.noteDamage(first)
	}
}

// Distrust is reportDamage for an object that is known to exist. It counts even before the bucket has been listed.
func (s *Shelf) Distrust(first uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteDamage(first)
}

func (s *Shelf) noteDamage(first uint64) {
	if !s.damaged[first] {
		s.damaged[first] = true
		archiveDamagedTotal.Inc()
		s.wake.Send()
	}
}

func (s *Shelf) repaired(first uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.damaged, first)
}

// Relist takes a new listing, forgets damage below the floor, and returns the segments that are still damaged.
func (s *Shelf) Relist(listed map[uint64]bool, floor uint64) (damaged map[uint64]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listed = maps.Clone(listed)
	maps.DeleteFunc(s.damaged, func(first uint64, _ bool) bool { return first < floor })
	return maps.Clone(s.damaged)
}

func (s *Shelf) Suspect(p *logindex.Packed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.suspects) < maxSuspects || p.Corrects {
		s.suspects = append(s.suspects, p)
		s.wake.Send()
	}
}

func (s *Shelf) takeSuspects() (suspects []*logindex.Packed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	suspects, s.suspects = s.suspects, nil
	return suspects
}
