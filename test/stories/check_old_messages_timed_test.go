//go:build timed

package stories

import (
	"os"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// answersAtOnce asks once about each block, with no wait.
func (v *node) answersAtOnce(blocks []*block) {
	v.t.Helper()
	for _, b := range blocks {
		if got := v.ask(checkOf(b.Message(0), api.Finalized)); got != "valid finalized" {
			v.t.Errorf("of %v it says %s", b, got)
		}
	}
}

func TestCheck_AValidatorThatIsReadyAnswersForOldMessages(t *testing.T) {
	for name, hanging := range map[string]int{"every-node-is-healthy": 0, "two-of-five-hang": 2} {
		t.Run(name, func(t *testing.T) {
			v, oldest := coldStart(t, hanging)
			v.answersAtOnce(oldest[:20])
		})
	}
}

// Its own node serves no receipts.
func TestCheck_AValidatorWithAnEmptyDiskAnswersForOldMessagesFromItsPeers(t *testing.T) {
	n, voters := threeVoters(t)
	past := voters[0].finalizesInLots(3000)
	for _, v := range voters {
		v.shows("finalized", past[len(past)-1])
		v.hasFilled()
	}
	v := voters[2]
	v.stop()
	must(t, os.RemoveAll(v.config.DataDir))
	v.endpoints[n.A].Tamper(chaintest.Receipts, half)
	v.start().says(past[len(past)-1].Message(0), "valid finalized")
	v.answersAtOnce(past[:200])
}
