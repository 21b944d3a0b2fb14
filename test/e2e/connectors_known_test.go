package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/optest"
)

func TestTheExchangeCreditsNoRevertedTransaction(t *testing.T) {
	if known.Bug(t, "bridge-credits-wrongly", `a reverted transaction is credited`) {
		return
	}
	project, n := newProject(t), newNetwork(t)
	n.startCluster("--settlement", n.settlement.wsURL(), "--chain", n.one.wsURL(), "--chain", n.two.wsURL())
	reverts := n.one.sign(0, call{nil, []byte{0xfe}})
	attributes := optest.Attributes{Timestamp: hexutil.Uint64(n.now), Withdrawals: []any{}}
	signed := []hexutil.Bytes{sure(reverts.MarshalBinary())}
	must(t, n.one.Client.Client().Call(nil, "testing_commitBlockV1", attributes, signed, nil))
	cmd := exec.Command("node", filepath.Join(project, "exchange.js"), "901", reverts.Hash().Hex(), "cross-unsafe")
	cmd.Env = append(os.Environ(), "BELAY=http://"+n.validator(0))
	exchange := start(t, cmd)
	eventually.Holds(t, "the exchange decides", func() bool { return exchange.output() != "" })
	if strings.Contains(exchange.output(), "credited") {
		t.Error("a reverted transaction is credited")
	}
}
