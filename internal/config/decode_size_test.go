package config

import (
	"runtime"
	"strings"
	"testing"
)

// The bytes that are allocated stand for the work, as they do not depend on the machine.
func TestDecodingGrowsInStepWithTheChains(t *testing.T) {
	work := func(chains int) uint64 {
		text := "network:\n  chains:\n" + strings.Repeat("  - id: 901\n    block_time: 2s\n", chains)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if c, err := decode[Config]([]byte(text)); err != nil || len(c.Network.Chains) != chains {
			t.Fatalf("%d chains were not read: %v", chains, err)
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := work(50), work(500); many > 30*few {
		t.Errorf("ten times the chains take %d times the work", many/few)
	}
}
