package rules

import (
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/audit/record"
)

func TestHaltsLeapOnlyAfterARestartAndOnlySoFar(t *testing.T) {
	for _, c := range []struct {
		step     hexutil.Uint64
		restarts int
		fits     bool
	}{{1, 0, true}, {0, 1, false}, {2, 1, false}, {minLeap - 1, 1, false}, {minLeap, 1, true}, {minLeap, 0, false}, {maxLeap - 1, 1, true}, {maxLeap, 1, false}} {
		if fits, _ := haltStep(record.Halt{Number: 7 + c.step}, c.restarts)(board{last: 7}); fits != c.fits {
			t.Errorf("a step of %d after %d restarts fits: %v", c.step, c.restarts, fits)
		}
	}
}
