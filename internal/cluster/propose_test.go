package cluster

import (
	"errors"
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

// RLP writes a missing struct as an empty list, and does not read that back. The replica has no log, so nothing is appended.
func TestARecordThatCannotBeReadBackIsNotAppended(t *testing.T) {
	_, err := NewReplica(nil, quiet, nil).Propose(t.Context(), (*safety.Head)(nil))
	if !errors.Is(err, safety.ErrInvalidRecord) {
		t.Errorf("got %v", err)
	}
}
