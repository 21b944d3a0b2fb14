package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// ledgerFromGenesis writes the ledger of a relayer from chain one to chain two that has seen no block.
func ledgerFromGenesis(t *testing.T, n *network) (path string) {
	path = filepath.Join(t.TempDir(), "ledger.json")
	list := func(chain *geth) string {
		return fmt.Sprintf(`{"cursor": {"number": {"bigint": "0"}, "hash": %q}, "entries": []}`, chain.genesis.Hash.Hex())
	}
	must(t, os.WriteFile(path, fmt.Appendf(nil, `{"sent": %s, "delivered": %s}`, list(n.one), list(n.two)), 0o600))
	return path
}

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

	ledger := ledgerFromGenesis(t, n)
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

// twoHoursAtASignal moves the relayer's clock, so that a message expires just when the test wants it to.
const twoHoursAtASignal = `const now = Date.now
process.on('SIGUSR2', () => (Date.now = () => now() + 7200e3))`

func TestTheRelayerPassesOverAMessageThatExpiresInThePool(t *testing.T) {
	t.Parallel()
	n := startChains(t)
	n.startValidators()
	const age = message.DefaultExpiryWindowSeconds - 3600
	n.now -= age
	old := n.seal(n.one, send(n.two, "ten coins"))
	n.now += age
	n.reaches(api.CrossUnsafe, n.seal(n.one, send(n.three, "it is alive")).messages[0])
	n.reaches(api.CrossUnsafe, n.seal(n.two, send(n.three, "it is alive")).messages[0])

	clock := filepath.Join(t.TempDir(), "clock.cjs")
	must(t, os.WriteFile(clock, []byte(twoHoursAtASignal), 0o600))
	cmd := n.exampleCommand("relayer.js", n.one.httpURL(), emitter.address, n.two.httpURL(), ledgerFromGenesis(t, n))
	cmd.Env = append(cmd.Env, "NODE_OPTIONS=--require "+clock)
	relayer := start(t, cmd)
	relayer.says(t, fmt.Sprintf("delivering log 0 of block %d in", old.Number))
	must(t, relayer.process.Signal(syscall.SIGUSR2))
	relayer.says(t, fmt.Sprintf("log 0 of block %d has expired", old.Number))

	fresh := n.seal(n.one, send(n.two, "five coins"))
	relayer.says(t, fmt.Sprintf("delivering log 0 of block %d in", fresh.Number))
	hashes := transactionHash.FindAllString(relayer.output(), -1)
	n.include(n.two, hashes[len(hashes)-1]) // So it has taken the expired one's nonce.
	relayer.says(t, fmt.Sprintf("saw the delivery of log 0 of block %d", fresh.Number))
}
