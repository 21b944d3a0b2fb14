package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// A voter heard the first chain 2 s ago, has said so, and has stopped. It never heard the second.
func TestASilenceIsNoLongerThanSinceAVoterThatHasStoppedHeardTheChain(t *testing.T) {
	f, now := new(following), time.Now()
	never := time.Since(time.Time{})
	f.noteHeard([]time.Duration{0, 2 * time.Second, never}, now)
	f.noteHeard([]time.Duration{never, never, never}, now)
	lasted := []time.Duration{0, time.Minute, time.Minute}
	if f.heardByPeers.shorten(lasted, now.Add(time.Second)); !slices.Equal(lasted, []time.Duration{0, 3 * time.Second, time.Minute}) {
		t.Errorf("the silences are %v", lasted)
	}
}

// The second voter has yet to apply the record that added the second chain.
func TestAChainIsNotSilentToAVoterThatIsAboutToFollowIt(t *testing.T) {
	silent := hearing{Silent: true}
	for chain, want := range []bool{true, false} {
		hearings := [][]hearing{{{}, silent, silent}, {{}, silent}, nil}
		if err := silentToAll(make([]config.Voter, 3), hearings, make([]error, 3), chain, message.ChainID{}, 0); (err == nil) != want {
			t.Errorf("that chain %d is silent should be %v: %v", chain, want, err)
		}
	}
}

func TestAChainThatWasAddedIsNotSilentUntilItsNodesHaveHadTimeToAnswer(t *testing.T) {
	s, now := new(silences), time.Now()
	listen := func(silent ...bool) {
		for range verdict.MaxLag / hearingPace {
			now = now.Add(hearingPace)
			s = s.next(silent, now)
		}
	}
	listen(false)
	listen(false)
	if listen(false, true); s.listenedTo(1, now) || !s.listenedTo(0, now) {
		t.Error("it is silent at once, or the others are not listened to")
	}
	if listen(false, true); !s.listenedTo(1, now) {
		t.Error("it is never silent")
	}
}
