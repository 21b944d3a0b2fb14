package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/optest"
)

// A pool may never hear the failsafe, so only the check of each block keeps a halted message out.
func TestAPoolGetsMessagesOnlyWhileItsBlocksPassThroughTheAgent(t *testing.T) {
	t.Parallel()
	n, belay := newNetwork(t), agenttest.NewBelay(t)
	r := n.newRollupNode(n.one, true)
	file := filepath.Join(t.TempDir(), "agent.yaml")
	must(t, os.WriteFile(file, fmt.Appendf(nil, `
chain: 901
node: %s
block_time: 1m
belay: {urls: [%q]}
engine: {url: %q, jwt_secret_file: %q, listen: "%s:9659"}
filter: {listen: "%[5]s:9658"}
`, r.wsURL(), belay.URL, r.engineAPI, r.secretFile, r.host), 0o600))
	start(t, n.program("belay", "agent", "--config", file)).says(t, "for=engine")
	m := message.Message{Identifier: message.Identifier{Position: message.Position{ChainID: n.two.id, BlockNumber: 1}}}
	offer := func() error { _, err := r.offer(n.now, call{to: new(common.Address)}, m); return err }
	wantRefusal := func() {
		t.Helper()
		n.until(func() error {
			raised, err := r.pool.Poll(), offer()
			if !raised || err == nil || !strings.Contains(err.Error(), "do not pass through") {
				return fmt.Errorf("the failsafe is %t, and an offer gives %v", raised, err)
			}
			return nil
		})
	}
	sealThroughTheAgent := func() optest.Sealed {
		n.now++
		sealed, _ := r.sealNext(n.now)
		return sealed
	}
	wantRefusal()

	t.Log("once a block has passed through the agent, the pool gets messages")
	sealThroughTheAgent()
	n.until(func() error { r.pool.Poll(); return offer() })

	t.Log("the pool hears nothing of a halt, and the next block still has no message")
	belay.With(func(s *agenttest.Script) { s.Gate.Halts = []api.Halt{{Number: 1}} })
	sealed := sealThroughTheAgent()
	if len(sealed.Transactions) > 0 || len(r.pool.Pending()) != 1 {
		t.Fatalf("after the halt the block has %d transactions, and the pool %d", len(sealed.Transactions), len(r.pool.Pending()))
	}

	t.Log("a sequencer that goes round the agent gets no more")
	r.pool.Poll()
	belay.With(func(s *agenttest.Script) { s.Gate.Halts = nil })
	token := engine.Authenticate(sure(client.ReadSecret(r.secretFile)))
	direct := optest.NewNode(t, 901, sealed.Block(), optest.Dial(t, r.engineAPI, token), nil)
	direct.SetActive(true)
	for range 2 {
		n.now++
		sure(direct.Seal(n.now))
	}
	wantRefusal()
}
