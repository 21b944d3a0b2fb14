package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/optest"
)

func TestTheExchangeCreditsOnlyWhatStands(t *testing.T) {
	t.Parallel()
	project, n := newProject(t), startChains(t)
	n.startValidators()
	exchange := func(deposit common.Hash, level api.Level) daemon {
		cmd := exec.Command("node", filepath.Join(project, "exchange.js"), "901", deposit.Hex(), level.String(), n.one.httpURL())
		cmd.Env = append(os.Environ(), "BELAY=http://"+n.validator(0))
		return start(t, cmd)
	}
	reverts, pays := n.one.sign(0, call{nil, []byte{0xfe}}), n.one.sign(1, call{&common.Address{0xaa}, nil})
	n.now++
	attributes := optest.Attributes{Timestamp: hexutil.Uint64(n.now), Withdrawals: []any{}}
	signed := []hexutil.Bytes{sure(reverts.MarshalBinary()), sure(pays.MarshalBinary())}
	must(t, n.one.Client.Client().Call(nil, "testing_commitBlockV1", attributes, signed, nil))
	first := block{Block: n.one.blockAt("latest")}
	careful := exchange(pays.Hash(), api.CrossSafe)
	exchange(reverts.Hash(), api.CrossUnsafe).says(t, "the deposit reverted")
	exchange(pays.Hash(), api.CrossUnsafe).says(t, "credited")

	t.Log("a notice from before a credit does not withdraw it")
	doomed := n.seal(n.one, send(n.two, "doomed"))
	n.reaches(api.CrossUnsafe, doomed.messages[0])
	n.one.rewind(first.Block)
	n.seal(n.one)
	n.seal(n.one)
	n.notice(1)
	n.seal(n.settlement, post(n.one, n.one.genesis, first))
	careful.says(t, "credited at cross-safe")
	if time.Sleep(time.Second); strings.Contains(careful.output(), "withdrawn") {
		t.Errorf("the exchange says %s", careful.output())
	}

	t.Log("a deposit that was undone is credited when it returns")
	patient := exchange(doomed.transactions[0], api.CrossUnsafe)
	patient.says(t, "notice 1 undid the deposit")
	n.seal(n.one, send(n.two, "doomed"))
	patient.says(t, "credited at cross-unsafe")
}
