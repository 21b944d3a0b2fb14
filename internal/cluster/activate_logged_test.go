package cluster

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// An operator waits for that line to know that an upgrade is over, and a start applies the earlier release's log again.
func TestOnlyThisReleasesRulesAreLoggedAsActivated(t *testing.T) {
	var said strings.Builder
	r := NewReplica(nil, slog.New(slog.NewTextHandler(&said, nil)), nil)
	network := &safety.Network{Chains: []safety.ChainSpec{{ID: message.ChainID{1}}}}
	opening := safety.NewRestarted(1, nil)
	opening.Rules = safety.Rules2
	r.Apply([]raftlog.Entry{{Index: 1, Data: safety.Encode(opening)}, {Index: 2, Data: safety.Encode(network)}})
	for i, rules := range []safety.Rules{safety.LatestRules - 1, safety.LatestRules} {
		r.Apply([]raftlog.Entry{{Index: uint64(3 + i), Data: safety.Encode(&safety.Activate{Rules: rules})}})
		if r.Load().Rules() != rules || strings.Contains(said.String(), "activated new rules") != (rules == safety.LatestRules) {
			t.Errorf("given rules %d, it has rules %d, and has said: %s", rules, r.Load().Rules(), &said)
		}
	}
}
