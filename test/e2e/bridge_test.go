package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/api"
)

var (
	// A program's first line has the name of its file.
	bridgeProgram   = regexp.MustCompile("(?s)```ts\n(// (\\w+\\.ts).*?)```")
	transactionHash = regexp.MustCompile("0x[0-9a-f]{64}")
)

// newProject packs the TypeScript client, installs it into a new project, and compiles the programs of docs/using/bridge.md there.
func newProject(t *testing.T) (dir string) {
	dir, client := t.TempDir(), sure(filepath.Abs(moduleRoot+"/clients/typescript"))
	in := func(name string, args ...string) string {
		cmd := exec.Command(name, args...)
		cmd.Dir = dir
		output, err := run(cmd)
		must(t, err)
		return strings.TrimSpace(output)
	}
	must(t, os.WriteFile(filepath.Join(dir, "package.json"), []byte(`{"type": "module"}`), 0o600))
	in("npm", "pack", "--ignore-scripts", client) // Make has built it, and other tests are reading it.
	install := append([]string{"install", "--prefer-offline", "--no-audit", "--no-fund"}, sure(filepath.Glob(dir+"/*.tgz"))...)
	for _, name := range []string{"viem", "typescript", "@types/node"} {
		version := in("node", "-p", fmt.Sprintf("require(%q).devDependencies[%q]", client+"/package.json", name))
		install = append(install, name+"@"+version)
	}
	in("npm", install...)

	page := string(sure(os.ReadFile(moduleRoot + "/docs/using/bridge.md")))
	programs := bridgeProgram.FindAllStringSubmatch(page, -1)
	if all := strings.Count(page, "```ts"); len(programs) != all {
		t.Fatalf("%d of the page's %d programs have a name", len(programs), all)
	}
	for _, program := range programs {
		must(t, os.WriteFile(filepath.Join(dir, program[2]), []byte(program[1]), 0o600))
	}
	in("sh", "-c", regexp.MustCompile("npx tsc .*").FindString(page))
	return dir
}

func TestTheWalkThroughABridge(t *testing.T) {
	t.Parallel()
	project, n := newProject(t), startChains(t)
	n.startValidators()
	program := func(name string, args ...any) *exec.Cmd {
		cmd := exec.Command("node", filepath.Join(project, name+".js"))
		for _, arg := range args {
			cmd.Args = append(cmd.Args, fmt.Sprint(arg))
		}
		validators := fmt.Sprintf("BELAY=http://%s,http://%s,http://%s", n.validator(0), n.validator(1), n.validator(2))
		cmd.Env = append(os.Environ(), validators, "PRIVATE_KEY="+hexutil.Encode(crypto.FromECDSA(userKey)))
		return cmd
	}
	// delivers seals the latest of some number of transactions that a relayer has sent.
	delivers := func(relayer daemon, count int) block {
		relayer.says(t, strings.Repeat("the delivery is … ", count))
		return n.include(n.two, transactionHash.FindAllString(relayer.output(), -1)[count-1])
	}
	postsBatch := func(chain *geth, says string) (posting block) {
		var output string
		n.until(func() error {
			output, _ = run(program("batcher", chain.httpURL(), n.settlement.httpURL(), batchInbox))
			return shows(output, "posted up to")
		})
		if !strings.HasPrefix(output, says) {
			t.Fatalf("the batcher of chain %v said %s", chain.id, output)
		}
		return n.include(n.settlement, transactionHash.FindString(output))
	}

	sent := n.seal(n.one, send(n.three, "unread"), send(n.two, "ten coins"))
	relayer := start(t, program("relayer", 901, sent.transactions[1], n.two.httpURL()))
	first := delivers(relayer, 1)
	hasty := start(t, program("exchange", 902, first.transactions[0], api.CrossUnsafe))
	hasty.says(t, "credited at cross-unsafe")

	// The destination rolls back, and its new block spends the delivery's nonce.
	n.two.rewind(n.two.genesis)
	n.seal(n.two, send(n.three, "something else"))
	n.seal(n.two)
	hasty.says(t, "credit withdrawn by notice 1 notice 1 undid the deposit")
	relayer.says(t, "notice 1 undid the delivery")
	second := delivers(relayer, 2)
	careful := start(t, program("exchange", 902, second.transactions[0], api.CrossSafe))
	n.reaches(api.CrossUnsafe, second.messages[0])
	rival := start(t, program("relayer", 901, sent.transactions[1], n.two.httpURL()))
	rival.says(t, "the delivery is "+second.transactions[0].Hex())

	postsBatch(n.two, "the batch is at risk until chain 901 posts block 1\nposted up to block 3")
	if said := careful.output(); said != "" {
		t.Fatalf("while the source is unposted, the exchange says %s", said)
	}
	posting := postsBatch(n.one, "posted up to block 1")
	careful.says(t, "credited at cross-safe")
	n.settlement.finalize(posting.Block)
	relayer.says(t, "the transfer is final")

	// The next transfer's source is rolled back.
	lost := n.seal(n.one, send(n.two, "five coins"))
	relayer = start(t, program("relayer", 901, lost.transactions[0], n.two.httpURL()))
	third := delivers(relayer, 1)
	hasty = start(t, program("exchange", 902, third.transactions[0], api.CrossUnsafe))
	hasty.says(t, "credited at cross-unsafe")
	n.one.rewind(sent.Block)
	n.seal(n.one)
	n.seal(n.one)
	hasty.says(t, "credit withdrawn by notice 2 notice 2 undid the deposit")
	relayer.says(t, "notice 2 undid the delivery notice 2 undid the transfer")
}

// include seals a transaction that is in a node's pool.
func (n *network) include(chain *geth, hash string) block {
	transaction, _, err := chain.TransactionByHash(n.t.Context(), common.HexToHash(hash))
	must(n.t, err)
	chain.moving.Lock()
	defer chain.moving.Unlock()
	return chain.sealSigned(n.nextTimestamp(chain), []hexutil.Bytes{sure(transaction.MarshalBinary())})
}
