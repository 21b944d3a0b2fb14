package diagnosis

import (
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestTheWayOutOfAWaitForLostLogsIsOneThatItsChainAllows(t *testing.T) {
	problem := api.Problem{Kind: api.ProblemAwaitsDisk, Block: &api.Block{Number: 1}}
	for derived, c := range map[bool]struct{ want, never string }{
		false: {"`belay chains abandon 1 ", "retire"}, true: {"`belay chains retire 1 ", "abandon"},
	} {
		advice := cannotFollow(message.ChainID.String, message.ChainIDFromUint64(1), api.Source{}, problem, outlook{derived: derived}).Advice
		if !strings.Contains(advice, c.want) || strings.Contains(advice, c.never) {
			t.Errorf("with derived %t, the advice is %q", derived, advice)
		}
	}
}
