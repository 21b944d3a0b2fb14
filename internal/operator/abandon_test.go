package operator

import (
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/message"
)

// The second voter has yet to apply the record that added the second chain.
func TestAChainIsNotSilentToAVoterThatIsAboutToFollowIt(t *testing.T) {
	silent := watch.Heard{Silent: true}
	for chain, want := range []bool{true, false} {
		hearings := [][]watch.Heard{{{}, silent, silent}, {{}, silent}, nil}
		if err := silentToAll(make([]config.Voter, 3), hearings, make([]error, 3), chain, message.ChainID{}, 0); (err == nil) != want {
			t.Errorf("that chain %d is silent should be %v: %v", chain, want, err)
		}
	}
}
