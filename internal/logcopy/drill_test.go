package logcopy

import (
	"testing"

	"github.com/meridian-network/belay/test/s3test"
)

// The drill's log has all of the real cluster's, which does not grow meanwhile. Only their restores tell them apart.
func TestADrillDeletesNoCopyOfAClusterThatIsIdle(t *testing.T) {
	server := s3test.Start(t)
	v, drill := newVoter(t, server, 0, 1).agrees(2).begins(), newVoter(t, server, 7, 2, 1).agrees(2)
	for range 3 {
		drill.agrees(1).writesTail().writesWhole()
	}
	v.agrees(1).writesTail().finds(v, drill)
}
