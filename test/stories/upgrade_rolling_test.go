package stories

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

// nextReleaseVariable makes a validator play the next release, which supports one more set of rules.
const nextReleaseVariable = "BELAY_STORY_NEXT_RELEASE"

func init() {
	if os.Getenv(nextReleaseVariable) != "" {
		safety.LatestRules++
	}
}

func (v *node) startNextRelease() { v.start(nextReleaseVariable + "=1") }

// servesACascade demands that a validator answers checks, and reports a rollback.
func (v *node) servesACascade() {
	v.t.Helper()
	source, consumer := v.pair()
	v.says(source.Message(0), "valid cross-unsafe")
	v.shows("cross-unsafe", consumer)
	replace(source)
	v.shows("invalid", consumer)
	v.shows("cross-unsafe", replace(consumer))
}

func TestUpgradeOfOneValidatorAtATimeActivatesNewRulesAfterTheLast(t *testing.T) {
	n, voters := threeVoters(t)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	reader, forgotten := n.configure("reader").start(), n.configure("forgotten").start()
	forgotten.stop()
	for _, v := range voters {
		v.stop()
		reader.servesACascade()
		v.startNextRelease()
	}

	activated := activationOf(safety.LatestRules + 1)
	time.Sleep(13 * time.Second) // The voters would have activated them by now, but for the reader.
	reader.servesACascade()
	if strings.Contains(voters[0].said.String(), activated) {
		t.Fatal("new rules are active, though a running reader does not support them")
	}
	reader.stop()
	reader.startNextRelease()
	for _, v := range append(voters, reader) {
		v.logs(activated)
	}
	reader.servesACascade()

	if said, err := forgotten.serveUntilExit(); err == nil || !strings.Contains(said, laterRelease) {
		t.Errorf("a reader of the old release gave %v", err)
	}
	voters[0].stop()
	voters[0].refuses(laterRelease, voters[0].serveUntilExit)
	voters[0].startNextRelease()
	voters[0].servesACascade()
}

// The readers ask to join as the voters start, so some find that there is no network yet.
func TestUpgrade_ReadersOfALaterReleaseJoinAClusterThatIsBeingFounded(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	var readers []*node
	for _, name := range []string{"first", "second", "third"} {
		reader := n.configure(name)
		reader.launch(nextReleaseVariable + "=1")
		readers = append(readers, reader)
	}
	start(voters...)
	for _, reader := range readers {
		reader.ready()
	}
	readers[0].servesACascade()
}
