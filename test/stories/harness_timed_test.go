//go:build timed || floods

package stories

import (
	"os"

	"github.com/meridian-network/belay/test/fakeclock"
)

// The promises are timed on real processes.
func init() {
	if os.Getenv(fakeclock.Variable) == "" {
		os.Setenv(fakeclock.Variable, "real")
	}
}
