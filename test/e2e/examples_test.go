package e2e

import (
	"errors"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

// example starts a program of examples/viem.
func (n *network) example(name string, args ...any) daemon {
	return start(n.t, n.exampleCommand(name, args...))
}

func (n *network) exampleCommand(name string, args ...any) *exec.Cmd {
	cmd := exec.Command("node", moduleRoot+"/examples/viem/"+name)
	for _, arg := range args {
		cmd.Args = append(cmd.Args, fmt.Sprint(arg))
	}
	validators := fmt.Sprintf("BELAY=http://%s,http://%s,http://%s", n.validator(0), n.validator(1), n.validator(2))
	cmd.Env = append(os.Environ(), validators, "PRIVATE_KEY="+hexutil.Encode(crypto.FromECDSA(userKey)))
	return cmd
}

func (d daemon) crash() {
	d.process.Kill()
	d.stop()
}

// replace rolls a chain back to a block, and proves that with a rival and its child. The rival is returned.
func (n *network) replace(chain *geth, to api.Block, calls ...call) block {
	chain.rewind(to)
	rival := n.seal(chain, calls...)
	n.seal(chain)
	return rival
}

// deployToken creates a contract that logs an ERC-20 transfer from its caller. Its input is the receiver and the amount.
func (n *network) deployToken(chain *geth) common.Address {
	code := slices.Concat(
		[]byte{0x60, 0x20, 0x35, 0x5f, 0x52}, // PUSH1 32 CALLDATALOAD PUSH0 MSTORE: the amount
		[]byte{0x5f, 0x35, 0x33},             // PUSH0 CALLDATALOAD CALLER: the last two topics
		[]byte{0x7f}, crypto.Keccak256([]byte("Transfer(address,address,uint256)")),
		[]byte{0x60, 0x20, 0x5f, 0xa3}, // PUSH1 32 PUSH0 LOG3
	)
	create := []byte{0x60, byte(len(code)), 0x80, 0x60, 0x09, 0x5f, 0x39, 0x5f, 0xf3} // It returns what follows it.
	nonce := sure(chain.NonceAt(n.t.Context(), user, nil))
	n.seal(chain, call{nil, append(create, code...)})
	return crypto.CreateAddress(user, nonce)
}

func TestTheDepositWatcherFollowsARollbackAndItsOwnRestart(t *testing.T) {
	t.Parallel()
	n := startChains(t)
	n.startValidators()
	token, exchange := n.deployToken(n.one), common.Address{0xee}
	pay := func(to common.Address, amount int64) call {
		return call{&token, slices.Concat(common.LeftPadBytes(to[:], 32), common.BigToHash(big.NewInt(amount)).Bytes())}
	}
	n.reaches(api.CrossUnsafe, n.seal(n.one, pay(common.Address{0xff}, 1)).messages[0])
	ledger := filepath.Join(t.TempDir(), "ledger.json")
	watch := func() daemon {
		return n.example("deposits.js", n.one.httpURL(), token, exchange, api.CrossUnsafe, ledger)
	}

	watcher := watch()
	watcher.says(t, "the total is 0")
	kept := n.seal(n.one, pay(exchange, 1), pay(common.Address{0xff}, 5000))
	n.seal(n.one, pay(exchange, 10))
	watcher.says(t, "the total is 11 at")
	rival := n.replace(n.one, kept.Block, pay(exchange, 100))
	watcher.says(t, "notice 1 withdrew 10 of … the total is 1 at … the total is 101 at")

	t.Log("while the watcher is dead, a credited deposit falls and two more come")
	watcher.crash()
	n.replace(n.one, kept.Block, pay(exchange, 1000))
	n.notice(2)
	n.reaches(api.CrossUnsafe, n.seal(n.one, pay(exchange, 10000)).messages[0])
	watch().says(t, "the total is 101 at … notice 2 withdrew 100 of "+rival.transactions[0].Hex()+" … the total is 11001 at")

	t.Log("the Go client gives the same, from the cursor that fell")
	request := client.LogsRequest{
		BlocksRequest: api.BlocksRequest{ChainID: n.one.id, MinLevel: api.CrossUnsafe, After: rival.Block},
		Node:          n.one.Client, Addresses: []common.Address{token},
	}
	var got []string
	enough := errors.New("both deposits have come")
	err := n.client("http://"+n.validator(0)).FollowLogs(t.Context(), request, func(event client.LogsEvent) error {
		if event.Type == api.Undo {
			got = append(got, fmt.Sprint("undo by ", uint64(event.Notice)))
		}
		for _, log := range event.Logs {
			got = append(got, new(big.Int).SetBytes(log.Data).String())
		}
		if len(got) < 3 {
			return nil
		}
		return enough
	})
	if !errors.Is(err, enough) || !slices.Equal(got, []string{"undo by 2", "1000", "10000"}) {
		t.Errorf("it got %v, and then %v", got, err)
	}
}

func TestTheRelayerDeliversWhatStandsThroughRollbacksAndItsOwnRestart(t *testing.T) {
	t.Parallel()
	n := startChains(t)
	n.startValidators()
	n.reaches(api.CrossUnsafe, n.seal(n.one, send(n.three, "before the relayer")).messages[0])
	ledger := filepath.Join(t.TempDir(), "ledger.json")
	relay := func() daemon {
		return n.example("relayer.js", n.one.httpURL(), emitter.address, n.two.httpURL(), ledger)
	}
	// delivers seals the relayer's next delivery, which must be of a block's last log.
	delivers := func(relayer daemon, count int, of block) block {
		m := of.messages[len(of.messages)-1]
		deliveries := regexp.MustCompile(`delivering log \d+ of block \d+ in (0x\w{64})`)
		relayer.says(t, strings.Repeat("delivering … ", count-1)+fmt.Sprintf("delivering log %d of block %d in", m.Identifier.LogIndex, of.Number))
		delivery := n.include(n.two, deliveries.FindAllStringSubmatch(relayer.output(), -1)[count-1][1])
		n.reaches(api.CrossUnsafe, delivery.messages[0]) // So the message was right.
		return delivery
	}

	// The pool holds a dear transaction with the first nonce, as it does once several deliveries have fallen in turn.
	dear := func(fee *big.Int, err error) *big.Int { return new(big.Int).Mul(sure(fee, err), big.NewInt(8)) }
	stale := &types.DynamicFeeTx{
		Nonce: sure(n.two.NonceAt(t.Context(), user, nil)), To: &user, Gas: 21_000,
		GasFeeCap: dear(n.two.SuggestGasPrice(t.Context())), GasTipCap: dear(n.two.SuggestGasTipCap(t.Context())),
	}
	signer := types.LatestSignerForChainID(sure(n.two.ChainID(t.Context())))
	must(t, n.two.SendTransaction(t.Context(), types.MustSignNewTx(userKey, signer, stale)))

	relayer := relay()
	relayer.says(t, "relaying from")
	first := n.seal(n.one, send(n.three, "for another chain"), send(n.two, "ten coins"))
	delivers(relayer, 1, first)
	relayer.says(t, "saw the delivery")

	t.Log("the destination rolls back while the source stands, and the relayer is dead")
	relayer.crash()
	n.replace(n.two, n.two.genesis, send(n.three, "this spends the delivery's nonce"))
	n.notice(1)
	relayer = relay()
	relayer.says(t, "notice 1 undid the delivery of log 1")
	kept := delivers(relayer, 1, first)
	relayer.says(t, "saw the delivery")

	t.Log("a message is sent while the relayer is dead")
	relayer.crash()
	lost := n.seal(n.one, send(n.two, "five coins"))
	relayer = relay()
	delivers(relayer, 1, lost)

	t.Log("its source rolls back, and the destination rebuilds")
	second := n.replace(n.one, first.Block, send(n.three, "for another chain"), send(n.two, "six coins"))
	relayer.says(t, "notice 2 undid the sending of log 0")
	relayer.says(t, "notice 2 undid the delivery of log 0")
	relayer.crash()
	n.replace(n.two, kept.Block, send(n.three, "this spends the delivery's nonce"))
	n.reaches(api.CrossUnsafe, n.seal(n.two, send(n.three, "the rebuild is agreed")).messages[0])
	relayer = relay()
	delivers(relayer, 1, second)

	posting := n.seal(n.settlement, n.postAll(n.one), n.postAll(n.two))
	n.settlement.finalize(posting.Block)
	relayer.says(t, fmt.Sprintf("the transfer of log 1 of block %d is final", first.Number))
	relayer.says(t, fmt.Sprintf("the transfer of log 1 of block %d is final", second.Number))
	if said := relayer.output(); strings.Count(said, "delivering") != 1 {
		t.Errorf("the relayer delivered more than once:\n%s", said)
	}
}

// postAll posts every block of a chain.
func (n *network) postAll(chain *geth) call {
	var blocks []block
	for number := range chain.blockAt("latest").Number {
		blocks = append(blocks, block{Block: chain.blockAt(hexutil.Uint64(number + 1))})
	}
	return post(chain, chain.genesis, blocks...)
}
