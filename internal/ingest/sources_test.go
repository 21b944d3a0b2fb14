package ingest

import (
	"slices"
	"testing"

	"github.com/meridian-network/belay/internal/ingest/digest"
	"github.com/meridian-network/belay/internal/ingest/watch"
)

// It is asked for once for each chain, twenty times a second.
func TestTheListOfWatchersIsNotMadeAgainForEachCaller(t *testing.T) {
	want := []*watch.Watcher{new(watch.Watcher), new(watch.Watcher), new(watch.Watcher)}
	s := &Sources{Settlement: want[0]}
	s.Add(digest.Chain{Watcher: want[1]})
	earlier := s.Watchers()
	s.Add(digest.Chain{Watcher: want[2]})
	if !slices.Equal(earlier, want[:2]) || !slices.Equal(s.Watchers(), want) {
		t.Errorf("the watchers were %v, and are %v", earlier, s.Watchers())
	}
	if one, other := s.Watchers(), s.Watchers(); &one[0] != &other[0] {
		t.Error("each caller gets a list of its own")
	}
}
