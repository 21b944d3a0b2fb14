package logindex

import (
	"maps"
	"sync"

	"github.com/meridian-network/belay/internal/base/latest"
)

// maxSuspects bounds the second readings that wait to be compared with the archive.
const maxSuspects = 16

// shelf is what a chain's archiver shares with the rest of the validator.
type shelf struct {
	wake     latest.Prompt // the archiver has work
	relisted latest.Prompt // there may be objects to read back
	status   latest.Value[archiveStatus]

	mu sync.Mutex
	// listed has the segments that the bucket held when it was last listed, and damaged those of them that failed a read.
	listed, damaged map[uint64]bool
	// suspects are blocks that were read again, and may be wrong in the archive.
	suspects []*packed
}

// archiveStatus is how a chain's archive stood after the archiver's last round.
type archiveStatus struct {
	// The newest run of segments without a gap is from lowest to just below top. All are zero if there is none.
	lowest, top, oldestTime, newestTime uint64
	// complete is set if nothing was missing below end.
	complete bool
	end      uint64
	err      error
}

// holds reports whether the bucket had a segment when it was last listed, and that has not been found damaged.
func (s *shelf) holds(first uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listed[first] && !s.damaged[first]
}

func (s *shelf) unlisted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listed == nil
}

// lacks reports whether a segment was missing from the last listing, if there has been one, or has been found damaged.
func (s *shelf) lacks(first uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return (s.listed != nil && !s.listed[first]) || s.damaged[first]
}

func (s *shelf) reportDamage(first uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.listed[first] {
		s.noteDamage(first)
	}
}

// distrust is reportDamage for an object that is known to exist. It counts even before the bucket has been listed.
func (s *shelf) distrust(first uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteDamage(first)
}

func (s *shelf) noteDamage(first uint64) {
	if !s.damaged[first] {
		s.damaged[first] = true
		archiveDamagedTotal.Inc()
		s.wake.Send()
	}
}

func (s *shelf) repaired(first uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.damaged, first)
}

// relist takes a new listing, forgets damage below the floor, and returns the segments that are still damaged.
func (s *shelf) relist(listed map[uint64]bool, floor uint64) (damaged map[uint64]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listed = maps.Clone(listed)
	maps.DeleteFunc(s.damaged, func(first uint64, _ bool) bool { return first < floor })
	return maps.Clone(s.damaged)
}

func (s *shelf) suspect(p *packed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.suspects) < maxSuspects || p.corrects {
		s.suspects = append(s.suspects, p)
		s.wake.Send()
	}
}

func (s *shelf) takeSuspects() (suspects []*packed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	suspects, s.suspects = s.suspects, nil
	return suspects
}
