package e2e

import (
	"encoding/json"
	"errors"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

// batchInbox is where the user's first transaction on settlement puts the reference inbox.
var batchInbox = crypto.CreateAddress(user, 0)

type compiledContract struct {
	ABI      abi.ABI
	Bytecode hexutil.Bytes
}

var compiledInbox = sync.OnceValue(func() (compiled compiledContract) {
	sure(os.Stat(moduleRoot + "/contracts/BatchInbox.sol")) // So go test knows that a cached result depends on it.
	cmd := exec.Command("node", moduleRoot+"/contracts/compile.js")
	cmd.Stderr = os.Stderr
	sure(0, json.Unmarshal(sure(cmd.Output()), &compiled))
	return compiled
})

func inboxCall(method string, args ...any) call {
	return call{&batchInbox, sure(compiledInbox().ABI.Pack(method, args...))}
}

// deployInbox creates the inbox, with the user as its owner and as the batcher of some chains.
func deployInbox(chains ...int64) []call {
	calls := []call{{nil, slices.Concat(compiledInbox().Bytecode, sure(compiledInbox().ABI.Pack("", user)))}}
	for _, id := range chains {
		calls = append(calls, inboxCall("setBatcher", big.NewInt(id), user))
	}
	return calls
}

func post(chain *geth, parent api.Block, blocks ...block) call {
	var hashes []common.Hash
	for _, b := range blocks {
		hashes = append(hashes, b.Hash)
	}
	return inboxCall("postBatch", new(big.Int).SetBytes(chain.id[:]), parent.Number+1, parent.Hash, hashes)
}

// wantRevert tries a call without sending it. With no reason, it must succeed.
func (g *geth) wantRevert(reason string, from common.Address, c call) {
	g.t.Helper()
	got := ""
	_, err := g.CallContract(g.t.Context(), ethereum.CallMsg{From: from, To: c.to, Data: c.input}, nil)
	if revert, ok := errors.AsType[rpc.DataError](err); ok {
		contract := compiledInbox().ABI
		got = sure(contract.ErrorByID([4]byte(common.FromHex(revert.ErrorData().(string))))).Name
	} else {
		must(g.t, err)
	}
	if got != reason {
		g.t.Errorf("the call reverted with %q, want %q", got, reason)
	}
}

func TestTheReferenceInboxLetsOnlyAChainsBatcherPost(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	l1, stranger := n.settlement, common.Address{1}
	batch := post(n.one, n.one.genesis, n.seal(n.one))
	l1.wantRevert("", user, batch)
	l1.wantRevert("NotBatcher", stranger, batch)
	l1.wantRevert("EmptyBatch", user, post(n.one, n.one.genesis))

	replace := inboxCall("setBatcher", big.NewInt(901), stranger)
	l1.wantRevert("NotOwner", stranger, replace)
	n.seal(l1, replace)
	l1.wantRevert("", stranger, batch)
	l1.wantRevert("NotBatcher", user, batch)
	l1.wantRevert("NotBatcher", stranger, post(n.two, n.two.genesis, n.seal(n.two)))

	l1.wantRevert("NotOwner", stranger, inboxCall("transferOwnership", stranger))
	l1.wantRevert("NotPendingOwner", stranger, inboxCall("acceptOwnership"))
	n.seal(l1, inboxCall("transferOwnership", stranger))
	l1.wantRevert("", stranger, inboxCall("acceptOwnership"))
}

func TestDoctorFailsAWrongInboxAndANodeWithoutReceipts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	// This node's proxy, like Hardhat 2, knows neither method for receipts. Its chain has only empty blocks.
	proxy := withoutMethods(t, n.two.httpURL(), "debug_getRawReceipts", "eth_getBlockReceipts")
	initWith := func(inbox common.Address) error {
		_, err := run(n.program("belay", "init", n.dir, "--no-archive", "--inbox", inbox, "--settlement", n.settlement.wsURL(), "--chain", n.one.wsURL()+","+proxy))
		return err
	}
	wrong := common.Address{1}
	if err := initWith(wrong); err == nil || !strings.Contains(err.Error(), "there is no contract at") {
		t.Fatalf("init with a wrong inbox gave %v", err)
	}
	// So it gets into the file only by an edit.
	err := initWith(batchInbox)
	if err == nil {
		cfg := sure(config.Load(n.config(0)))
		cfg.Network.Settlement.Inbox = wrong
		err = config.ReplaceFile(n.config(0), sure(cfg.Marshal()))
	}
	if err != nil {
		t.Fatal(err)
	}
	n.command(exitAttention, "failed inbox there is no contract at … chain 901 at … it offers receipts … failed chain 902 at … it serves no usable receipts", "doctor")
}

func withoutMethods(t *testing.T, node string, methods ...string) (proxyURL string) {
	proxy := httputil.NewSingleHostReverseProxy(sure(url.Parse(node)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		request := string(body)
		for _, method := range methods {
			request = strings.ReplaceAll(request, method, strings.ToLower(method))
		}
		r.Body = io.NopCloser(strings.NewReader(request))
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}
