// Package format has the error with which every reader refuses what a later release has stored. See docs/formats.md.
package format

import "errors"

// ErrLater must stop the validator or the command that meets it. To skip what it cannot read would be to diverge
// from its peers, and to take it for damage would be to delete it.
var ErrLater = errors.New("a later release of Belay wrote this, so run that release or a newer one")
