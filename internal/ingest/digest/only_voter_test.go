package digest

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/raftlog"
)

// No peer is heard, and the node refuses. The only voter fails for the node's sake, and any other for its peer's.
func TestOnlyAClustersOneVoterMakesDoWithItsOwnSecondReading(t *testing.T) {
	for _, peerVotes := range []bool{false, true} {
		d, _ := digesterAlone(t, func(context.Context, int) {})
		d.Health.Members = func() []raftlog.Member {
			return []raftlog.Member{{Name: "alone", Voter: true}, {Name: "peer", Voter: peerVotes}}
		}
		_, err := d.reread(t.Context(), question{Block: blockOf(0, 1)}, 0)
		if strings.Contains(fmt.Sprint(err), "no other validator is heard") != peerVotes {
			t.Errorf("that the peer votes is %v, and the reading fails with: %v", peerVotes, err)
		}
	}
}
