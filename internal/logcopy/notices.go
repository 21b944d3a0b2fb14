package logcopy

import (
	"context"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/internal/raftlog"
)

// A cluster that is founded again has another key, and cannot read the earlier one's log. So the number of the
// latest notice is also kept as an object's name. No name is written over, so a voter that is behind lowers nothing.

const noticesFolder, countName = "notices", "%d-%d"

func nameOf(count raftlog.Count) string {
	return fmt.Sprintf(noticesFolder+"/"+countName, count.From, count.Latest)
}

// Counts returns how far the cluster's notices are known to have gone.
func (s *Store) Counts(ctx context.Context) (counts []raftlog.Count, _ error) {
	names, err := s.list(ctx, noticesFolder)
	for _, name := range names {
		var count raftlog.Count
		if _, err := fmt.Sscanf(name, countName, &count.From, &count.Latest); err == nil {
			counts = append(counts, count)
		}
	}
	return counts, err
}

// dropCountsBelow deletes the counts that one in the store has passed.
func (s *Store) dropCountsBelow(ctx context.Context, stored raftlog.Count) error {
	counts, err := s.Counts(ctx)
	stays := func(c raftlog.Count) bool { return c.From != stored.From || c.Latest >= stored.Latest }
	for _, count := range slices.DeleteFunc(counts, stays) {
		if err := s.delete(ctx, nameOf(count)); err != nil {
			return err
		}
	}
	return err
}
