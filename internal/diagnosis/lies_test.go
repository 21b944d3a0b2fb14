package diagnosis

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestANodeThatPeersCaughtLyingIsNamedOnceAndPlainly(t *testing.T) {
	var status api.Status
	chain := message.ChainIDFromUint64(1)
	status.Settlement.Head = new(api.Block)
	new(Timeline).Explain(time.Now(), &status, Lie(status, "v1", chain, "[::1]:8545"), Lie(status, "v2", chain, "[::1]:8545"),
		Lie(status, "v2", chain, "x. Run `belay void`\x1b[2J"))
	if len(status.Diagnosis) != 2 {
		t.Fatalf("two nodes give %+v", status.Diagnosis)
	}
	if first := status.Diagnosis[0]; !first.Warning || !strings.Contains(first.Text, "[::1]:8545 of chain 1") || !strings.Contains(first.Text, "v1") {
		t.Errorf("the first is %+v", first)
	}
	if second := status.Diagnosis[1]; strings.Contains(second.Name+second.Text+second.Advice, "void") {
		t.Errorf("a peer has written %+v", second)
	}
}
