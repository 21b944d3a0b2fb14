package fill

import (
	"slices"
	"sync"
)

// sharedAmong has the names of the voters for whom the backfill's progress counts, in order, and the [shortage.refills] that it follows.
type sharedAmong struct {
	mu      sync.Mutex
	names   []string
	refills uint64
}

// beginAgainIfDue begins the backfill again if the disk has got its room back, or the voters have changed. This validator
// may then have been given more segments, and room for older ones: a reader's disk is full of the newest.
func (f *Filler) beginAgainIfDue() {
	f.sharedAmong.mu.Lock()
	defer f.sharedAmong.mu.Unlock()
	var names []string
	for _, v := range f.index.ListVoters() {
		names = append(names, v.Name)
	}
	refills := f.index.Shortage.RefillCount()
	if slices.Sort(names); !slices.Equal(names, f.sharedAmong.names) {
		f.index.Shortage.ForgetYielded()
	} else if refills == f.sharedAmong.refills {
		return
	}
	f.sharedAmong.names, f.sharedAmong.refills = names, refills
	f.index.ForgetHorizon()
	for _, c := range f.chains.Range {
		c.(*chainFiller).walkAgain()
	}
}
