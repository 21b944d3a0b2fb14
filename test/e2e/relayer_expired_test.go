package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// The relayer has been down for longer than the expiry window.
func TestTheRelayerPassesOverAMessageThatHasExpired(t *testing.T) {
	t.Parallel()
	n := startChains(t)
	n.startValidators()
	const away = message.DefaultExpiryWindowSeconds + 3600
	n.now -= away
	expired := n.seal(n.one, send(n.two, "ten coins"))
	n.now += away
	fresh := n.seal(n.one, send(n.two, "five coins"))
	n.reaches(api.CrossUnsafe, fresh.messages[0])
	n.reaches(api.CrossUnsafe, n.seal(n.two, send(n.three, "it is alive")).messages[0])

	ledger := filepath.Join(t.TempDir(), "ledger.json")
	list := func(chain *geth) string {
		return fmt.Sprintf(`{"cursor": {"number": {"bigint": "0"}, "hash": %q}, "entries": []}`, chain.genesis.Hash.Hex())
	}
	must(t, os.WriteFile(ledger, fmt.Appendf(nil, `{"sent": %s, "delivered": %s}`, list(n.one), list(n.two)), 0o600))
	relay := func() daemon {
		return n.example("relayer.js", n.one.httpURL(), emitter.address, n.two.httpURL(), ledger)
	}
	relayer := relay()
	relayer.says(t, fmt.Sprintf("log 0 of block %d has expired … delivering log 0 of block %d in", expired.Number, fresh.Number))
	n.include(n.two, transactionHash.FindString(relayer.output())) // So it left no gap in the nonces.
	relayer.says(t, "saw the delivery")

	relayer.crash()
	relayer = relay()
	relayer.says(t, fmt.Sprintf("delivering log 0 of block %d in", n.seal(n.one, send(n.two, "one coin")).Number))
	if said := relayer.output(); strings.Contains(said, "expired") || strings.Count(said, "delivering") != 1 {
		t.Errorf("after its restart, the relayer said:\n%s", said)
	}
}
