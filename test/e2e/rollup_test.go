package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/optest"
)

// rollup is a chain with no code for Belay: go-ethereum, and fakes of the OP Stack's other programs.
type rollup struct {
	*geth
	pool      *optest.Pool
	engineAPI string
	node      *optest.Node
	batcher   *optest.Batcher
}

// newRollupNode gives a node its op-node. That of a sequencer goes through the agent, as do its pool and its batcher.
func (n *network) newRollupNode(g *geth, sequences bool, replicas ...*optest.Node) *rollup {
	t, agent := n.t, "http://"+g.host
	r := &rollup{geth: g, pool: optest.NewPool(t, agent+":9658")}
	r.engineAPI = optest.ServeBeforeGeth(t, g.engine, g.Client.Client(), r.pool).URL
	url := r.engineAPI
	if sequences {
		url = agent + ":9659"
	}
	id, _ := g.id.Uint64()
	token := engine.Authenticate(sure(client.ReadSecret(g.secretFile)))
	r.node = optest.NewNode(t, id, g.genesis, optest.Dial(t, url, token), func() (head api.Block) {
		_ = n.settlement.engine.Call(&head, "eth_getBlockByNumber", "latest", false)
		return head
	})
	r.node.Replicas = replicas
	r.node.SetActive(sequences)
	r.batcher = optest.NewBatcher(t, agent+":9656", agent+":9656", append([]*optest.Node{r.node}, replicas...)...)
	return r
}

// dialGuard connects to the Engine API of an agent on the node's host.
func (g *geth) dialGuard() *rpc.Client {
	return optest.Dial(g.t, "http://"+g.host+":9659", engine.Authenticate(sure(client.ReadSecret(g.secretFile))))
}

// onItsHost serves the op-node on its execution node's host too, by which init tells which node it drives.
func (r *rollup) onItsHost() string {
	listener := sure(net.Listen("tcp", r.host+":9545"))
	server := &httptest.Server{
		Listener: listener,
		Config:   &http.Server{Handler: httputil.NewSingleHostReverseProxy(sure(url.Parse(r.node.URL)))},
	}
	server.Start()
	r.t.Cleanup(server.Close)
	return server.URL
}

// startAgent edits a file that init wrote, tests it, and runs it. Each pair of edits is an old text and a new one.
func (n *network) startAgent(r *rollup, folder string, edits ...string) {
	file := filepath.Join(n.dir, folder, "agent.yaml")
	text := strings.NewReplacer(append(edits, "dry_run: true", "dry_run: false")...).
		Replace(string(sure(os.ReadFile(file))))
	must(n.t, os.WriteFile(file, []byte(text), 0o600))
	must(n.t, os.WriteFile(filepath.Join(n.dir, folder, "engine.jwt"), sure(os.ReadFile(r.secretFile)), 0o600))
	n.until(func() error { _, err := run(n.program("belay", "doctor", "agent", "--config", file)); return err })
	start(n.t, n.program("belay", "agent", "--config", file)).says(n.t, "obeying Belay")
}

func (n *network) issueKey(chain *geth) (key string) {
	name := fmt.Sprint("agent-", chain.host)
	n.until(func() error {
		issued, err := n.program("belay", "keys", "issue", name, "--chain", chain.id, "--config", n.config(0)).Output()
		key = strings.TrimSpace(string(issued))
		return err
	})
	return key
}

func (n *network) startSequencersAgent(r *rollup, edits ...string) {
	n.startAgent(r, fmt.Sprint("agent-", r.id), append(edits,
		"belay:", "belay:\n  key: "+n.issueKey(r.geth),
		"batcher:", "batcher:\n  hold: 1ms",
		"dry_run: true", "batch_wait: 100ms\n  batcher: "+r.batcher.URL)...)
}

// sealNext has the sequencer make its next block, unless it is stopped, or its agent is about to stop it.
func (r *rollup) sealNext(timestamp uint64) (optest.Sealed, bool) {
	sealed, err := r.node.Seal(timestamp)
	if !errors.Is(err, optest.ErrStopped) && !strings.Contains(fmt.Sprint(err), "the chain is being rebuilt") {
		must(r.t, err)
	}
	r.pool.Forget(sealed.Transactions)
	return sealed, err == nil
}

// signNaming signs the user's next transaction, with some entries for the inbox in its access list.
func (g *geth) signNaming(c call, entries []common.Hash) *types.Transaction {
	return types.MustSignNewTx(userKey, types.LatestSignerForChainID(new(big.Int).SetBytes(g.id[:])), &types.AccessListTx{
		Nonce: sure(
			g.NonceAt(g.t.Context(), user, nil),
		),
		To:         c.to,
		Data:       c.input,
		Gas:        200_000,
		GasPrice:   big.NewInt(100e9),
		AccessList: types.AccessList{{Address: message.Inbox, StorageKeys: entries}},
	})
}

// offer gives the pool a transaction. Its access list names the message that it consumes, if any.
func (r *rollup) offer(now uint64, c call, consumed ...message.Message) (*types.Transaction, error) {
	var claims []message.Claim
	for _, m := range consumed {
		claims = append(claims, m.Claim())
	}
	entries := message.AccessList(claims...)
	tx := r.signNaming(c, entries)
	return tx, r.pool.Offer(sure(tx.MarshalBinary()), entries, now)
}

// transact offers a transaction again and again, as a relayer would, until it is in a block. It has one log.
func (n *network) transact(r *rollup, c call, consumed ...message.Message) (b block) {
	n.t.Helper()
	var tx *types.Transaction
	var receipt *types.Receipt
	n.until(func() (err error) {
		if tx != nil {
			if receipt, err = r.TransactionReceipt(n.t.Context(), tx.Hash()); err == nil {
				return nil
			}
		}
		isSealed := tx != nil && sure(r.NonceAt(n.t.Context(), user, nil)) > tx.Nonce()
		if len(r.pool.Pending()) == 0 && !isSealed {
			tx, err = r.offer(n.now, c, consumed...)
		}
		return errors.Join(fmt.Errorf("chain %v has not sealed the transaction", r.id), err)
	})
	b.Block = api.Block{Number: receipt.BlockNumber.Uint64(), Hash: receipt.BlockHash}
	b.messages = []message.Message{r.messageOf(receipt.Logs[0], r.wholeBlock(b.Number).Time())}
	return b
}

// runRollups makes every chain seal blocks while the test waits. After each round it calls batch for each chain.
func (n *network) runRollups(rollups []*rollup, batch func(*rollup)) {
	n.meanwhile = every(time.Second, func() {
		n.now = max(n.now+1, uint64(time.Now().Unix()))
		for _, r := range rollups {
			r.pool.Poll()
			r.sealNext(n.now)
			batch(r)
		}
	})
}

// keepPolling has each pool poll once a second, as op-reth's does however long its node takes over a block. To the agent,
// a pool that polls only in rounds that run late has lost the replies, so its failsafe stays up for 30 more polls.
func (n *network) keepPolling(rollups []*rollup) (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var polling sync.WaitGroup
	for _, r := range rollups {
		polling.Go(func() {
			for tick := time.Tick(time.Second); ; {
				select {
				case <-tick:
					r.pool.Poll()
				case <-ctx.Done():
					return
				}
			}
		})
	}
	stop = func() { cancel(); polling.Wait() }
	n.t.Cleanup(stop)
	return stop
}
