// Package format has the errors with which every reader refuses what another release has stored. See docs/internals/formats.md.
package format

import (
	"errors"
	"fmt"
)

var (
	// ErrLater must stop the validator or the command that meets it. To skip what it cannot read would be to diverge
	// from its peers, and to take it for damage would be to delete it.
	ErrLater = errors.New("a later release of Belay wrote this, so run that release or a newer one")
	// ErrTooOld is for what was stored before the first release whose formats are kept.
	ErrTooOld = errors.New("a version before de916af3 wrote this, so move the cluster to release de916af3 first")
)

// Later returns the [ErrLater] for a thing whose version is above the latest that this build reads.
func Later(thing string, version, latest uint64) error {
	return fmt.Errorf("%w: %s has version %d, and this build reads up to %d", ErrLater, thing, version, latest)
}
