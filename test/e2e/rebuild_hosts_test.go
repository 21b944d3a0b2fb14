package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/optest"
)

// conducted is chain two with two sequencers, of which three conductors choose one. Its nodes, agents and validators
// are real processes. Its op-nodes, conductors and batcher are fakes, and run by themselves.
type conducted struct {
	*network
	hosts          [2]*host
	withConductors bool
	witness        *optest.Conductor
	batcher        *optest.Batcher
	// batchers is the way to the batcher.
	batchers *link
	// see is shown each call that an agent makes, before that is passed on.
	see func(call string)
	// deriving keeps a node from deriving a batch just after that was dropped.
	deriving sync.RWMutex

	mu sync.Mutex
	// sealed has every block that a sequencer has published, in order. highest is what conductors would record.
	sealed  []optest.Sealed
	highest uint64
	clock   uint64
	// posted is the first new block of the last rebuild, once the batcher has been flushed, unless batches are late.
	posted         api.Block
	batchesAreLate bool
}

// host has one sequencer's programs, and the ways to three of them.
type host struct {
	*geth
	rollup                     *optest.Node
	conductor                  *optest.Conductor
	nodes, rollups, conductors *link
	file                       string
	agent                      *os.Process
}

// link stands before a program. While that is paused it holds each call, and while it is killed it drops them.
type link struct{ signal atomic.Int32 }

func (l *link) up() bool { return l.signal.Load() == 0 }

func (c *conducted) through(l *link, url string) string {
	return tap(c.t, url, func(call string) {
		for c.see(call); l.signal.Load() == int32(syscall.SIGSTOP) && c.t.Context().Err() == nil; {
			time.Sleep(10 * time.Millisecond)
		}
		if !l.up() {
			panic(http.ErrAbortHandler)
		}
	})
}

// conduct can leave the conductors out. Only an operator then chooses the sequencer.
func (n *network) conduct(see func(string), withConductors bool) *conducted {
	c := &conducted{network: n, see: see, withConductors: withConductors, batchers: new(link), clock: n.now - 2000} // It runs fast.
	var derived atomic.Uint64
	settlement := func() api.Block { return api.Block{Number: 1000 + derived.Add(1), Hash: common.Hash{1}} }
	var conductors []string
	for i, g := range []*geth{n.two, startGeth(n.t, 902, n.subnet+"112", "eth")} {
		h := &host{geth: g, nodes: new(link), rollups: new(link), conductors: new(link)}
		h.rollup = optest.NewNode(n.t, 902, g.genesis, g.dialGuard(), settlement)
		h.rollup.Commit = c.publish
		h.rollup.SetLeader(i == 0 || !withConductors)
		h.rollup.SetActive(i == 0)
		h.conductor = optest.NewConductor(n.t, h.rollup)
		c.hosts[i], conductors = h, append(conductors, c.through(h.conductors, h.conductor.URL))
	}
	c.witness = optest.NewConductor(n.t, optest.NewNode(n.t, 902, n.two.genesis, nil, nil))
	c.batcher = optest.NewBatcher(n.t, c.hosts[0].rollup.URL, n.two.httpURL())
	c.batcher.Flushed = c.postFirstNewBlock
	conductors = append(conductors, c.through(new(link), c.witness.URL))

	n.startCluster("--settlement", n.settlement.wsURL(), "--chain", n.one.wsURL(), "--chain", c.hosts[0].wsURL()+","+c.hosts[1].wsURL())
	batcher := c.through(c.batchers, c.batcher.URL)
	for _, h := range c.hosts {
		text := fmt.Sprintf("chain: 902\nblock_time: 1s\nnode: %s\nrollup_node: %s\n",
			c.through(h.nodes, h.httpURL()), c.through(h.rollups, h.rollup.URL))
		text += fmt.Sprintf("engine: {url: %q, jwt_secret_file: %q, plain_geth: true, listen: \"%s:9659\"}\n",
			c.through(h.nodes, h.engineURL()), h.secretFile, h.host)
		text += fmt.Sprintf("obey:\n  batcher: %s\n  batch_wait: 200ms\n", batcher)
		if withConductors {
			text += "  conductors:\n    - " + strings.Join(conductors, "\n    - ") + "\n"
		}
		text += fmt.Sprintf("belay:\n  key: %s\n  urls:\n", n.issueKey(h.geth))
		for i := range n.each {
			text += fmt.Sprintf("    - %s\n", c.through(new(link), "http://"+n.validator(i)))
		}
		h.file = filepath.Join(n.t.TempDir(), "agent.yaml")
		must(n.t, os.WriteFile(h.file, []byte(text), 0o600))
		c.startAgentOf(h)
	}
	var running sync.WaitGroup
	for _, h := range c.hosts {
		running.Go(func() { c.run(h) })
	}
	n.t.Cleanup(running.Wait)
	return c
}

func (c *conducted) startAgentOf(h *host) {
	cmd := c.program("belay", "agent", "--config", h.file)
	start(c.t, cmd)
	h.agent = cmd.Process
}

func (c *conducted) leader() (leader, standby *host) {
	if first := c.hosts[0].rollup; first.Leads() && (c.withConductors || first.Active()) {
		return c.hosts[0], c.hosts[1]
	}
	return c.hosts[1], c.hosts[0]
}

// run is a host's op-node and conductor. A conductor that is at work runs its sequencer only if it leads, and only at
// the highest block that any has recorded.
func (c *conducted) run(h *host) {
	seal := every(300*time.Millisecond, func() { c.sealOn(h) })
	for ; c.t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
		if !h.rollups.up() {
			continue
		}
		unsafe := h.rollup.Progress()
		if c.withConductors && h.conductors.up() {
			c.mu.Lock()
			mayStart := unsafe.Number >= c.highest
			c.mu.Unlock()
			h.conductor.Conduct(mayStart)
		}
		_, _ = h.rollup.CatchUp(), c.derive(h) // After an error it tries again.
		seal()
	}
}

func (c *conducted) postFirstNewBlock() {
	record, _ := c.belay.RebuildRecord(c.t.Context(), c.two.id) // After an error the agent flushes again.
	c.mu.Lock()
	defer c.mu.Unlock()
	if record.Stage == api.StageRunning && !c.batchesAreLate {
		c.posted = record.Replacement
	}
}

func (c *conducted) derive(h *host) error {
	c.deriving.RLock()
	defer c.deriving.RUnlock()
	c.mu.Lock()
	posted := c.posted
	c.mu.Unlock()
	return h.rollup.DeriveIfHeld(posted)
}

// dropBatches has settlement reorganize, so that no block is posted.
func (c *conducted) dropBatches() {
	c.deriving.Lock()
	defer c.deriving.Unlock()
	c.mu.Lock()
	c.posted = api.Block{}
	c.mu.Unlock()
	for _, h := range c.hosts {
		c.until(func() error { return h.rollup.Derive(h.genesis) })
	}
}

func (c *conducted) sealOn(h *host) {
	c.mu.Lock()
	c.clock++
	timestamp := c.clock
	c.mu.Unlock()
	_, _ = h.rollup.Seal(timestamp) // After an error it tries again.
}

func (c *conducted) publish(block optest.Sealed) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sealed, c.highest = append(c.sealed, block), max(c.highest, uint64(block.Number))
	for _, each := range c.hosts {
		each.rollup.Hear(block)
	}
}

func (c *conducted) published() []optest.Sealed {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.sealed)
}

// killNode returns a way to start it again. It then syncs what it has lost of its op-node's branch, from a copy that
// was made before the kill, or from a peer. saved is the height at which it last stopped cleanly.
func (h *host) killNode(saved uint64, peer *geth) (restart func()) {
	h.nodes.signal.Store(int32(syscall.SIGKILL))
	copied := map[common.Hash]*types.Block{}
	branchFrom := func(node *geth) (branch []*types.Block) {
		for at := h.rollup.Progress(); at.Number > saved; {
			if copied[at.Hash] == nil {
				copied[at.Hash] = sure(node.BlockByHash(h.t.Context(), at.Hash))
			}
			branch = slices.Insert(branch, 0, copied[at.Hash])
			at = api.Block{Number: at.Number - 1, Hash: branch[0].ParentHash()}
		}
		return branch
	}
	branchFrom(h.geth) // A call that is under way may yet add a block.
	sure(0, h.process.Kill())
	return func() {
		sure(h.process.Wait())
		h.start()
		h.take(branchFrom(peer)...)
		h.nodes.signal.Store(0)
	}
}
