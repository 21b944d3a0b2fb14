package logcopy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/internal/base/sleep"
)

// Voters that a confirmation has given up may start again, long after their copy was deleted. So the confirmation
// leaves a small object for each cluster that it gives up, apart from the restores' folders. The cluster's key seals it.

var errGivenUp = errors.New("another restore has been confirmed since, and has given this one up; restore again")

func (s *Store) givenUpFolder(key [32]byte) *folder {
	f := s.folderOf(key)
	f.name = "given-up/" + f.name
	return f
}

// giveUp marks the cluster that was founded, and each in a listing, but for one restore. All go by their notice bases.
func (s *Store) giveUp(ctx context.Context, key [32]byte, l listing, heir uint64) error {
	restores := []uint64{0}
	for _, one := range l.without(heir).series {
		restores = append(restores, one[0].restore)
	}
	slices.Sort(restores)
	var writing errgroup.Group
	writing.SetLimit(deletesAtOnce)
	for _, restore := range slices.Compact(restores) {
		writing.Go(func() error { return s.givenUpFolder(key).write(ctx, strconv.FormatUint(restore, 10), heir) })
	}
	return writing.Wait()
}

// IsGivenUp reports whether a confirmation has given up the cluster with a notice base.
func (s *Store) IsGivenUp(ctx context.Context, key [32]byte, restore uint64) (bool, error) {
	f, name := s.givenUpFolder(key), strconv.FormatUint(restore, 10)
	if names, err := s.list(ctx, f.name); err != nil || !slices.Contains(names, name) {
		return false, err
	}
	if err := f.read(ctx, name, new(uint64)); err != nil {
		return false, fmt.Errorf("%s/%s may say that a restore has given this cluster up: %w", f.name, name, err)
	}
	return true, nil
}

// keepAuditingHeirs sets [Writer.GivenUp]. It is apart from the copy's audit, for which a reply may wait.
func (w *Writer) keepAuditingHeirs(ctx context.Context) {
	for sleep.For(ctx, auditPace) {
		if w.tailFails() {
			continue
		}
		if err := w.unlessHung(w.auditHeirs)(ctx); err != nil && ctx.Err() == nil {
			w.logger.Warn("cannot ask the archive whether a restore has given this cluster up", "error", err)
		}
	}
}

func (w *Writer) auditHeirs(ctx context.Context) error {
	owner := w.owner()
	if owner == nil {
		return nil
	}
	givenUp, err := w.store.IsGivenUp(ctx, owner.Key, owner.Restore)
	if givenUp {
		w.GivenUp.Store(&owner.Restore)
	}
	return err
}
