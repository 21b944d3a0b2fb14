package chainspec

import (
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

func TestOnlyAnAnchorThatWasAgreedWithNoTimestampTakesAnother(t *testing.T) {
	anchoredAt := func(timestamp uint64) config.Network {
		return config.Network{Chains: []config.Chain{{ID: message.ChainID{1}, Anchor: config.Anchor{Number: 5, Timestamp: timestamp}}}}
	}
	for agreed, same := range map[uint64]bool{0: true, 50: true, 51: false} {
		network := NewNetwork(anchoredAt(agreed))
		if err := SameNetwork(anchoredAt(50), network); (err == nil) != same {
			t.Errorf("with an agreed timestamp of %d, that of 50 gives %v", agreed, err)
		}
	}
}
