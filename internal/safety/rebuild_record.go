package safety

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
)

// maxVersionStep lets an agent put back a record that a restore has lost, and lets nobody use the versions up.
const maxVersionStep = 1 << 20

// SetRebuildRecord replaces what a chain's agents have agreed about its latest rebuild. The core only keeps that, and
// puts its changes in one order: of two that were made from the same version, it takes the first.
type SetRebuildRecord struct {
	Chain  uint32
	After  uint64
	Record api.RebuildRecord
}

func (r *SetRebuildRecord) apply(t *step) error {
	if t.rules < Rules4 {
		return fmt.Errorf("%w: a rebuild's record needs every validator to be upgraded", ErrInvalidRecord)
	}
	if _, err := t.chain(r.Chain); err != nil {
		return err
	}
	if err := r.Record.Check(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRecord, err)
	}
	if version := uint64(r.Record.Version); version <= r.After || version-r.After > maxVersionStep {
		return fmt.Errorf("%w: the version must rise, by %d at most", ErrInvalidRecord, maxVersionStep)
	}
	switch present := t.RebuildRecord(int(r.Chain)); {
	case bytes.Equal(mustRLP(&present), mustRLP(&r.Record)):
		return ErrNoNews
	case uint64(present.Version) != r.After:
		return fmt.Errorf("%w: the rebuild's record has changed meanwhile", ErrStale)
	}
	sameChain := func(other SetRebuildRecord) bool { return other.Chain == r.Chain }
	t.rebuildRecords = append(slices.DeleteFunc(slices.Clone(t.rebuildRecords), sameChain), *r)
	return nil
}

// RebuildRecord returns the record of a chain's latest rebuild by agents, or the zero one.
func (s *State) RebuildRecord(chain int) api.RebuildRecord {
	for k := range s.rebuildRecords {
		if set := &s.rebuildRecords[k]; int(set.Chain) == chain {
			return set.Record
		}
	}
	return api.RebuildRecord{}
}
