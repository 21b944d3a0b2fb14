package stories

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/chaintest"
)

// has waits until the status gives a chain a problem.
func (v *node) has(c *chain, kind api.ProblemKind) {
	v.t.Helper()
	waitFor(v.t, fmt.Sprintf("%s to be %s", c.Name, kind), func() bool {
		chains := v.status().Chains
		problems := chains[slices.IndexFunc(chains, func(s api.ChainStatus) bool { return s.ChainID == c.ID })].Problems
		return slices.ContainsFunc(problems, func(p api.Problem) bool { return p.Kind == kind })
	})
}

// voidsAsAdvised waits until the diagnosis gives the command that voids a block, and then does that.
func (v *node) voidsAsAdvised(b *block) {
	v.t.Helper()
	command := fmt.Sprintf("`belay void %v %v ", b.Chain.ID, b.Hash.Hex())
	waitFor(v.t, "the advice "+command, func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool { return strings.Contains(t.Advice, command) })
	})
	_, err := v.admin.VoidBlock(v.t.Context(), api.VoidRequest{ChainID: b.Chain.ID, Hash: b.Hash, Reason: "a story"})
	must(v.t, err)
}

// misnumbered returns a batch that extends a parent with real blocks, of other heights.
func misnumbered(parent *block, real ...*block) chaintest.Log {
	blocks := make([]*block, len(real))
	for k, b := range real {
		blocks[k] = &block{Chain: parent.Chain, Parent: parent, Block: api.Block{Number: parent.Number + 1, Hash: b.Hash}}
	}
	return post(blocks...)
}

// junk returns a batch of made-up blocks on a parent.
func junk(parent *block, count int) chaintest.Log {
	blocks := make([]*block, count)
	for k := range blocks {
		blocks[k] = &block{Chain: parent.Chain, Parent: parent, Block: api.Block{Number: parent.Number + 1, Hash: common.Hash{1, byte(k >> 16), byte(k >> 8), byte(k)}}}
	}
	return post(blocks...)
}

// In these stories a node is slow at just the wrong moment, or a chain makes use of one that is.

// delay has a node take a while over some of its replies.
func delay(e *chaintest.Endpoint, calls chaintest.Calls, by time.Duration) {
	e.Tamper(calls, func(reply string) string {
		time.Sleep(by)
		return reply
	})
}

func refusesReceipts(endpoints ...*chaintest.Endpoint) {
	for _, e := range endpoints {
		e.Tamper(chaintest.Receipts, func(string) string { return "" })
	}
}

// count has an endpoint count some calls as faulted, and answer them truly.
func count(e *chaintest.Endpoint, calls chaintest.Calls) {
	e.Tamper(calls, func(reply string) string { return reply })
}

// ring publishes two blocks of one timestamp. B's consumes each of A's logs in
// turn, which takes an edge for each. A's last log consumes B's first, or B's last.
func (n *network) ring(edges int, circular bool) (a, b *block) {
	a0, b0 := n.A.Head(), n.B.Head()
	fromB := b0.Foresee(0, hello)
	if circular {
		fromB = b0.Foresee(uint32(edges+1), hello)
	}
	aLogs := append(slices.Repeat([]chaintest.Log{hello}, edges-1), consume(fromB))
	bLogs := []chaintest.Log{hello}
	for k, log := range aLogs {
		bLogs = append(bLogs, consume(a0.Foresee(uint32(k), log)))
	}
	return n.A.Move(a0.Child(aLogs...)), n.B.Move(b0.Child(append(bLogs, hello)...))
}

// In these stories real nodes and providers do ordinary things that look like a rollback. None may give a notice.

// explains waits until the diagnosis has a problem whose text or advice has some words.
func (v *node) explains(kind api.ProblemKind, words string) {
	v.t.Helper()
	waitFor(v.t, fmt.Sprintf("the problem %s, with %q", kind, words), func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool {
			return t.Kind == api.TroubleKind(kind) && strings.Contains(t.Text+t.Advice, words)
		})
	})
}

func saysSlowDown(e *chaintest.Endpoint) { saysSlowDownAfter(e, 0) }

func saysSlowDownAfter(e *chaintest.Endpoint, delay time.Duration) {
	e.Tamper(chaintest.Everything, func(string) string {
		time.Sleep(delay)
		return `{"jsonrpc":"2.0","id":null,"error":{"code":-32005,"message":"over the rate limit"}}`
	})
}

func half(reply string) string { return reply[:len(reply)/2] }

// In each of these stories B1 is sound throughout, and some evidence is only late. So B1 must never be invalid.

func refusesAll(e *chaintest.Endpoint) {
	e.Tamper(chaintest.Everything, func(string) string { return "" })
}

// outlasts lets a fault go on for a time, in which a block must not become invalid.
func (v *node) outlasts(span time.Duration, b *block) {
	v.t.Helper()
	build := v.sourcesBuild()
	for began := time.Now(); time.Since(began) < span; time.Sleep(5 * lookPace) {
		if build(); v.standing(b) == "invalid" {
			v.t.Fatalf("after %.1f s, sound %v is invalid for ever", time.Since(began).Seconds(), b)
		}
	}
}

// inBothWays runs a story once with a chain that leaves a block for a rival, and once with one that announces that.
func inBothWays(t *testing.T, story func(t *testing.T, leaving func(*node, *block) (leave func()))) {
	t.Run("a rival", func(t *testing.T) {
		story(t, func(_ *node, b *block) func() { return func() { replace(b) } })
	})
	t.Run("an announcement", func(t *testing.T) {
		story(t, func(v *node, b *block) func() {
			sequencer := v.sequencerOf(b.Chain)
			return func() { go sequencer.AnnounceRewind(t.Context(), b.Chain.ID, b.Block, b.End()) } //nolint:errcheck // It may be told to try again.
		})
	})
}

func (v *node) abandonsDead(c *chain, validators ...*node) {
	for _, other := range append(validators, v) {
		refusesAll(other.endpoints[c])
	}
	succeeds(v.t, "the abandon", func() error { return v.abandon(c) })
}

// reboot kills a validator, and leaves it no note of when the nodes moved.
func (v *node) reboot() {
	v.kill()
	must(v.t, os.RemoveAll(filepath.Join(v.config.DataDir, "moves")))
}

// announces returns once an announcement is recorded, and waits for settlement.
func (v *node) announces(first, last *block) {
	v.t.Helper()
	sequencer := v.sequencerOf(first.Chain)
	go sequencer.AnnounceRewind(v.t.Context(), first.Chain.ID, first.Block, last.End()) //nolint:errcheck // The story watches what comes of it.
	waitFor(v.t, "the announcement to be recorded", func() bool { return v.ask(checkOf(first.Message(0), api.LocalUnsafe)) == "retry not-seen" })
}

// In these stories validators are far apart, or do not all hear the same.

// startWithPair starts some validators, and waits until each vouches for a source on A and its consumer on B.
func (n *network) startWithPair(validators ...*node) (source, consumer *block) {
	start(validators...)
	source, consumer = n.pair()
	for _, v := range validators {
		v.shows("cross-unsafe", consumer)
	}
	return source, consumer
}

// invalidatesAtAll demands a notice that may never come. It allows twice the promised time, as the machine may be busy.
func (v *node) invalidatesAtAll(b *block) {
	v.t.Helper()
	build := v.awaitedSourceBuilds(b)
	for began := time.Now(); v.standing(b) != "invalid"; time.Sleep(5 * lookPace) {
		if build(); time.Since(began) > 20*time.Second {
			v.t.Fatalf("after 20 s there is no notice of %v, which is %s", b, v.standing(b))
		}
	}
}

// wouldNotAbandon waits until the preview of an abandon is refused for a reason. Unlike the abandon, it does no harm if a stall lets it through.
func (v *node) wouldNotAbandon(c *chain, why string) {
	v.t.Helper()
	eventually(v.t, "the preview of an abandon", why, func() string {
		switch _, err := v.admin.PreviewAbandon(v.t.Context(), api.AbandonRequest{ChainID: c.ID, Reason: "a story"}); {
		case err == nil:
			return "allowed"
		case !strings.Contains(err.Error(), why):
			return err.Error()
		}
		return why
	})
}

// pastWhatIsKept is more blocks than the core keeps of those that are gone, or reads of a node's branch at once.
const pastWhatIsKept = 2060

// extend builds some blocks of one log each, and publishes none.
func extend(from *block, count int) (blocks []*block) {
	for range count {
		from = from.Child(hello)
		blocks = append(blocks, from)
	}
	return blocks
}

// finalizesInLots gives A many final blocks, a hundred at a time, as the audit of invariants reads all that are not final after every record.
func (v *node) finalizesInLots(count int) (blocks []*block) {
	v.t.Helper()
	for len(blocks) < count {
		blocks = append(blocks, v.finalize(100, hello)...)
		v.shows("finalized", blocks[len(blocks)-1])
	}
	return blocks
}

// inTime waits for something for as long as a cascade may take.
func inTime(t *testing.T, what string, done func() (state string, ok bool)) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(lookPace) {
		if state, ok := done(); ok {
			return
		} else if time.Since(began) > 15*time.Second {
			t.Fatalf("after 15 s, %s: %s", what, state)
		}
	}
}

// dipLasts is how long a head must stay low to count as a rollback.
const dipLasts = 8 * time.Second

// replicated begins a story in which one validator follows A through three nodes, of which the first is the sequencer's.
func replicated(t *testing.T, options ...func(*node)) (n *network, v *node, nodes []*chaintest.Endpoint) {
	n, v = alone(t, append(options, func(v *node) { nodes = v.threeNodes(v.A, v) })...)
	return n, v, nodes
}

// sees waits until a chain's nodes have some states, and the chain some problems: "healthy frozen behind; silent".
func (v *node) sees(c *chain, want string) {
	v.t.Helper()
	eventually(v.t, "the state of "+c.Name+"'s nodes", want, func() string {
		status := v.status()
		source := status.Settlement.Source
		for _, chain := range status.Chains {
			if chain.ChainID == c.ID {
				source = chain.Source
			}
		}
		var words []string
		for _, node := range source.Nodes {
			words = append(words, string(node.State))
		}
		text := strings.Join(words, " ")
		for _, problem := range source.Problems {
			text += "; " + string(problem.Kind)
		}
		return text
	})
}

// keepProducing adds an empty block to a chain at a steady pace, until stop is called or the test ends.
func (n *network) keepProducing(c *chain, pace time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var producer sync.WaitGroup
	producer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(pace) {
			c.Add()
		}
	})
	return func() { cancel(); producer.Wait() }
}

func (v *node) sequencerOf(c *chain) *client.Client {
	key, err := v.admin.IssueKey(v.t.Context(), api.KeyRequest{Name: "sequencer-" + c.Name, ChainID: c.ID})
	must(v.t, err)
	sequencer, err := newClient([]string{"http://" + v.config.Listen.RPC}, client.Options{Timeout: patience, Key: key.Key})
	must(v.t, err)
	v.t.Cleanup(sequencer.Close)
	return sequencer
}

// rewind takes the sequencer's node back, and leaves the replicas where they are, as real ones stay.
func rewind(nodes []*chaintest.Endpoint, from, to *block) {
	nodes[1].Lag(from)
	nodes[2].Lag(from)
	to.Chain.Move(to)
}

// wentBack begins a story in which A has left A1 for a rival, and has gone back. A1 will return under its next block.
func wentBack(t *testing.T) (n *network, v *node, nodes []*chaintest.Endpoint, a1 *block, sequencer *client.Client) {
	n, v, nodes = replicated(t)
	a1, sequencer = n.A.Add(hello), v.sequencerOf(n.A)
	v.shows("cross-unsafe", a1)
	rival := replace(a1)
	v.shows("cross-unsafe", rival)
	n.A.Move(a1)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, rival.Block, rival.End()))
	v.told("rollback A1: A0", "rollback A1': A0")
	return n, v, nodes, a1, sequencer
}

// withLogsUnread begins a story in which no voter has read an old block of A.
func withLogsUnread(t *testing.T) (n *network, voters []*node, old *block) {
	n = newNetwork(t)
	old = grow(n.A, 2)[0]
	voters = n.found(3)
	for _, v := range voters {
		refusesAll(v.endpoints[n.A])
	}
	start(voters...)
	return n, voters, old
}

// consumesOnceAbandoned abandons an old block's chain, and publishes its consumer.
func (v *node) consumesOnceAbandoned(old *block) *block {
	waitFor(v.t, "the abandon", func() bool {
		_, err := v.admin.AbandonChain(v.t.Context(), api.AbandonRequest{ChainID: old.Chain.ID, Reason: "a story", Force: true})
		return err == nil || strings.Contains(err.Error(), "already abandoned")
	})
	return v.B.Move(v.B.Head().ChildAt(old.Time, consume(old.Message(0))))
}

// invalidatesNewBlock wants a block that has just been published invalid after 10 s. One that has risen fails in other words than one that is only late.
func (v *node) invalidatesNewBlock(b *block) {
	v.t.Helper()
	build := v.awaitedSourceBuilds(b)
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(lookPace) {
		build()
	}
	switch got := v.standing(b); got {
	case "invalid":
	case "cross-unsafe", "cross-safe", "finalized":
		v.t.Errorf("%v should fall, and is %s", b, got)
	default:
		v.t.Errorf("10 s after its publication, %v is not invalid, but %s", b, got)
	}
}

// notFound turns a reply into that of a node which lacks the block.
func notFound(reply string) string {
	envelope, _, _ := strings.Cut(reply, `"result"`)
	return envelope + `"result":null}`
}
