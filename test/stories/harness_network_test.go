package stories

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/validator"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/loopback"
	"github.com/meridian-network/belay/test/proctest"
)

const (
	// patience bounds every wait. It is there to end a failing test, and times nothing.
	patience     = 60 * time.Second
	expiryWindow = 100_000 // seconds
)

type (
	chain = chaintest.Chain
	block = chaintest.Block
)

var (
	emit, consume, post = chaintest.Emit, chaintest.Consume, chaintest.Post
	hello               = emit("hello")
)

// network is three chains and their settlement.
type network struct {
	t          testing.TB
	A, B, C, S *chain
	// anchors are the heads as they were when the first validator was configured.
	anchors map[*chain]*block
	voters  []config.Voter
	// See harness_live_test.go for these.
	goesLive      sync.Once
	countsSeconds bool
}

func newNetwork(t testing.TB) *network { return networkSince(t, genesisTime) }

// networkSince gives the chains another genesis time.
func networkSince(t testing.TB, genesisTime uint64) *network {
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	return &network{
		t: t, A: chaintest.New("A", 1, genesisTime), B: chaintest.New("B", 2, genesisTime),
		C: chaintest.New("C", 3, genesisTime), S: chaintest.New("S", 900, genesisTime),
	}
}

// heavy keeps a story from running beside the others. Their chains share this process, and one that serves megabytes starves the rest.
func heavy(t *testing.T) testing.TB {
	needsRealProcesses("the cost of heavy work")
	return struct{ testing.TB }{t}
}

// alone begins a story that needs only one validator. The options configure it.
func alone(t testing.TB, options ...func(*node)) (*network, *node) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	for _, option := range options {
		option(v)
	}
	return n, v.start()
}

// threeVoters begins a story with three voters.
func threeVoters(t testing.TB) (*network, []*node) {
	n := newNetwork(t)
	voters := n.found(3)
	start(voters...)
	return n, voters
}

// node is a validator, with an endpoint of its own for each chain.
type node struct {
	*network
	config     *config.Config
	configPath string
	endpoints  map[*chain]*chaintest.Endpoint
	client     *client.Client
	admin      *client.Admin

	// program, unless empty, is a build of belay to run in place of this one.
	program string
	process *exec.Cmd
	// inProcess takes the place of process on the fake clock.
	inProcess *inProcess
	exited    chan struct{}
	said      proctest.Transcript // through its restarts
}

// found configures the voters of a new cluster.
func (n *network) found(count int) (voters []*node) {
	for i := range count {
		v := n.configure(fmt.Sprintf("validator-%d", i))
		host, _, _ := strings.Cut(v.config.Listen.Peer, ":")
		n.voters = append(n.voters, config.Voter{Name: v.config.Name, Peer: v.config.Listen.Peer, Raft: host + ":19653", Etcd: host + ":19654"})
		voters = append(voters, v)
	}
	for _, v := range voters {
		v.config.Voters = n.voters
		if other := os.Getenv("BELAY_BIN"); other != "" { // which may keep another kind of folder
			v.writeConfig()
			must(n.t, exec.Command(other, "found", "--config", v.configPath).Run())
		} else {
			must(n.t, validator.Found(v.config))
		}
	}
	return voters
}

// configure makes a validator that is alone, or a reader once there are voters.
func (n *network) configure(name string) *node {
	if n.anchors == nil {
		n.anchors = map[*chain]*block{n.A: n.A.Head(), n.B: n.B.Head(), n.C: n.C.Head(), n.S: n.S.Head()}
	}
	dir := n.t.TempDir()
	v := &node{network: n, configPath: filepath.Join(dir, "belay.yaml"), endpoints: map[*chain]*chaintest.Endpoint{}}
	follow := func(c *chain) config.Chain {
		v.endpoints[c] = c.Serve(n.t)
		anchor := n.anchors[c]
		return config.Chain{ID: c.ID, RPC: v.endpoints[c].URL, Anchor: config.Anchor{Number: anchor.Number, Hash: anchor.Hash, Timestamp: anchor.Time}}
	}
	// On a loopback address of its own, a validator's ports stay free while it is down.
	host := loopback.Host(n.t)
	v.config = &config.Config{
		Cluster: "cases", Name: name, DataDir: filepath.Join(dir, "data"), JWTSecretFile: filepath.Join(dir, "jwt.hex"),
		Listen: config.Listen{RPC: host + ":19650", Admin: host + ":19651", Peer: host + ":19652"}, Voters: n.voters,
		Network: config.Network{
			ExpiryWindow: expiryWindow * time.Second, Chains: []config.Chain{follow(n.A), follow(n.B), follow(n.C)},
			Settlement: config.Settlement{Chain: follow(n.S), Inbox: chaintest.BatchInbox},
		},
		// The machine may be busy.
		Tuning: config.Tuning{ElectionTimeout: 500 * time.Millisecond},
	}
	v.connect()
	v.withTakeoverSecret("7a")
	n.t.Cleanup(v.bury)
	return v
}

// follows returns the validator's configuration of a chain, or of settlement.
func (v *node) follows(c *chain) *config.Chain {
	for i := range v.config.Network.Chains {
		if chain := &v.config.Network.Chains[i]; chain.ID == c.ID {
			return chain
		}
	}
	return &v.config.Network.Settlement.Chain
}

// threeNodes makes some validators follow a chain through the same three nodes. On a chain
// other than settlement, the first is the sequencer's own.
func (n *network) threeNodes(c *chain, validators ...*node) []*chaintest.Endpoint {
	nodes := []*chaintest.Endpoint{c.Serve(n.t), c.Serve(n.t), c.Serve(n.t)}
	for _, v := range validators {
		chain := v.follows(c)
		chain.RPC, chain.Nodes, v.endpoints[c] = "", []string{nodes[0].URL, nodes[1].URL, nodes[2].URL}, nodes[0]
		if c != n.S {
			chain.Sequencer = nodes[0].URL
		}
	}
	return nodes
}

func (v *node) connect() {
	must(v.t, os.WriteFile(v.config.JWTSecretFile, []byte(strings.Repeat("5e", 32)), 0o600))
	secret, err := client.ReadSecret(v.config.JWTSecretFile)
	must(v.t, err)
	v.admin, err = newAdmin([]string{"http://" + v.config.Listen.Admin}, secret)
	must(v.t, err)
	v.t.Cleanup(v.admin.Close)
	v.client, err = newClient([]string{"http://" + v.config.Listen.RPC}, client.Options{Timeout: patience})
	must(v.t, err)
	v.t.Cleanup(v.client.Close)
}

func (v *node) start(env ...string) *node {
	v.t.Helper()
	v.launch(env...)
	v.ready()
	return v
}

func start(nodes ...*node) {
	for _, v := range nodes {
		v.launch()
	}
	for _, v := range nodes {
		v.ready()
	}
}

func (v *node) ready() {
	v.t.Helper()
	waitFor(v.t, v.config.Name+" to be ready", func() bool {
		select {
		case <-v.exited:
			v.t.Fatalf("%s has exited", v.config.Name)
		default:
		}
		node, err := v.client.Node(v.t.Context())
		return err == nil && node.Ready
	})
	v.seesRollupsMove()
}

func (n *network) chain(id message.ChainID) *chain {
	return map[message.ChainID]*chain{n.A.ID: n.A, n.B.ID: n.B, n.C.ID: n.C, n.S.ID: n.S}[id]
}

// pair publishes a source on A, and its consumer on B.
func (n *network) pair() (source, consumer *block) {
	source = n.A.Add(hello)
	return source, n.B.Add(consume(source.Message(0)))
}

// replace rolls a chain back, by publishing an empty rival of a block. It returns the rival.
func replace(b *block) *block { return b.Chain.Move(b.Parent.Child()) }

// replaceBranch is [replace] for a block that has had a child. A rival of that is proof only under a child of its own.
func replaceBranch(b *block) *block { return b.Chain.Move(b.Parent.Child().Child()).Parent }

// grow publishes some blocks of one log each.
func grow(c *chain, count int) (blocks []*block) {
	for range count {
		blocks = append(blocks, c.Add(hello))
	}
	return blocks
}

// forged returns a message with the place of a real one, but a payload that no log has.
func forged(m message.Message) message.Message {
	m.PayloadHash[0]++
	return m
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
