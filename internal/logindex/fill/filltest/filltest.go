// Package filltest gives other packages' tests an empty log index, and its filler.
package filltest

import (
	"testing"

	"github.com/meridian-network/belay/internal/base/background"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/logindex/indextest"
)

// Start runs both until the test ends. It sets the options' index.
func Start(t testing.TB, o fill.Options) (*logindex.Index, *fill.Filler) {
	o.Index, _ = indextest.Open(t, t.TempDir(), logindex.Options{})
	filler := fill.New(o)
	t.Cleanup(background.Start(filler.Run))
	return o.Index, filler
}
