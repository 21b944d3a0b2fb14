package ethrpc

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

// eachTransport runs a test over a WebSocket, a WebSocket found at an http URL, and plain HTTP.
func eachTransport(t *testing.T, test func(*testing.T, *node, *Chain)) {
	for _, with := range [][2]string{{"ws", "nothing"}, {"http", "nothing"}, {"http", "websocket"}} {
		t.Run(with[0]+" lacking "+with[1], func(t *testing.T) {
			t.Parallel()
			n := newNode(t, with[1])
			test(t, n, follow(t, with[0], n))
		})
	}
}

func wantHead(t *testing.T, c *Chain, want Header) {
	t.Helper()
	if got, err := c.Nodes().Nodes[0].Head(t.Context()); err != nil || got != want {
		t.Errorf("head is %v, %v; want %v", got.Block(), err, want.Block())
	}
}

func TestHeadFollowsGrowthAndRollbacks(t *testing.T) {
	eachTransport(t, func(t *testing.T, n *node, c *Chain) {
		head := n.grow(4)
		var pollers sync.WaitGroup
		for range 20 {
			pollers.Go(func() { wantHead(t, c, head); wantHead(t, c, head) })
		}
		pollers.Wait()
		n.rewind(3)
		wantHead(t, c, n.branch[3].want())
		wantHead(t, c, n.add())
		if got, err := c.Nodes().Nodes[0].Finalized(t.Context()); err != nil || got != n.branch[2].want() {
			t.Errorf("finalized is %v, %v", got, err)
		}
	})
}

func TestChainIDIsCheckedOnEveryConnection(t *testing.T) {
	eachTransport(t, func(t *testing.T, n *node, c *Chain) {
		wantHead(t, c, n.add())
		n.hangUp()
		wantHead(t, c, n.add())
		n.with(func() { n.chainID = message.ChainIDFromUint64(1) })
		eventually(t, func() bool {
			n.hangUp()
			_, err := c.Nodes().Nodes[0].Head(t.Context())
			return errors.Is(err, ErrWrongChain)
		})
	})
}

func eventually(t *testing.T, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never happened")
		}
	}
}

func TestVerifyTellsWrongFromUnreachable(t *testing.T) {
	for name, test := range map[string]struct {
		spoil     func(anchor *config.Anchor, a, b *node)
		ok, wrong bool
	}{
		"all is well":         {func(*config.Anchor, *node, *node) {}, true, false},
		"one is down":         {func(_ *config.Anchor, a, _ *node) { a.server.Close() }, true, false},
		"two are down":        {func(_ *config.Anchor, a, b *node) { a.server.Close(); b.server.Close() }, false, false},
		"all are behind":      {func(anchor *config.Anchor, _, _ *node) { anchor.Number = 5 }, false, false},
		"one has another ID":  {func(_ *config.Anchor, a, _ *node) { a.chainID[0]++ }, true, false},
		"two have another ID": {func(_ *config.Anchor, a, b *node) { a.chainID[0]++; b.chainID[0]++ }, false, true},
		"another anchor":      {func(anchor *config.Anchor, _, _ *node) { anchor.Hash[0]++ }, false, true},
		"another timestamp":   {func(anchor *config.Anchor, _, _ *node) { anchor.Timestamp++ }, false, true},
	} {
		a, b := newNode(t), newNode(t)
		c := follow(t, "http", a, b, newNode(t))
		test.spoil(&c.Nodes().Config.Anchor, a, b)
		if err := c.Verify(t.Context()); (err == nil) != test.ok || errors.Is(err, ErrWrongChain) != test.wrong {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestErrorsDoNotShowTheURLsSecrets(t *testing.T) {
	n := newNode(t, "websocket")
	chain := follow(t, "ws", n).Nodes().Config
	chain.RPC += "/secret-key"
	c := New(chain, follow(t, "ws", n).logger)
	defer c.Close()
	if _, err := c.Nodes().Nodes[0].Head(t.Context()); err == nil || strings.Contains(err.Error(), "secret") {
		t.Fatalf("got %v", err)
	}
}

func TestBadHeadsGiveErrors(t *testing.T) {
	var earlier []byte
	for name, spoil := range map[string]func([]byte) []byte{
		"a field that the hash denies": func(r []byte) []byte { return bytes.Replace(r, []byte(`"0x3e8"`), []byte(`"0x3e9"`), 1) },
		"half a reply":                 func(r []byte) []byte { return r[:len(r)/2] },
		"the previous reply again":     func([]byte) []byte { return earlier },
	} {
		n := newNode(t)
		c := follow(t, "ws", n)
		n.tamper = func(_ string, reply []byte) []byte { earlier = reply; return reply }
		wantHead(t, c, n.branch[0].want())
		n.with(func() { n.tamper = func(_ string, reply []byte) []byte { return spoil(reply) } })
		if _, err := c.Nodes().Nodes[0].Head(t.Context()); !errors.Is(err, ErrBadReply) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestALostRequestIsRescuedByANewConnection(t *testing.T) {
	eachTransport(t, func(t *testing.T, n *node, c *Chain) {
		wantHead(t, c, n.add())
		n.with(func() { n.tamper = func(string, []byte) []byte { n.tamper = nil; return nil } })
		wantHead(t, c, n.add())
	})
}

func TestSilenceForEverGivesErrors(t *testing.T) {
	eachTransport(t, func(t *testing.T, n *node, c *Chain) {
		header := n.add(testReceipt{})
		n.tamper = func(method string, reply []byte) []byte {
			if method == "eth_chainId" {
				return reply
			}
			return nil
		}
		hasty, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		if _, err := c.Nodes().Nodes[0].Head(hasty); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a hasty caller got %v", err)
		}
		errs := make(chan error)
		go func() { _, err := c.Nodes().Nodes[0].Head(t.Context()); errs <- err }()
		go func() { _, err := c.Logs(t.Context(), header); errs <- err }()
		if <-errs == nil || <-errs == nil { //nolint:staticcheck // Each call takes effect.
			t.Error("silence was taken for an answer")
		}
	})
}

func TestPromptsSurviveReconnection(t *testing.T) {
	n := newNode(t)
	prompts := follow(t, "http", n).Nodes().Nodes[0].Prompts(t.Context())
	for range 3 {
		<-prompts // for whatever was missed
		n.add()
		<-prompts
		n.hangUp()
	}
	if calls := n.count("eth_subscribe"); calls < 3 {
		t.Errorf("subscribed %d times", calls)
	}
}

func TestAncestors(t *testing.T) {
	for name, test := range map[string]struct {
		lacks      string
		abandonAt  int
		wantByHash int
	}{
		"by number":            {"nothing", 120, 0},
		"without batches":      {"batches", 120, 120},
		"of a branch now left": {"nothing", 109, 10},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, test.lacks)
			tip := n.grow(120)
			var want []Header
			for _, b := range slices.Backward(n.branch[:120]) {
				want = append(want, b.want())
			}
			n.rewind(test.abandonAt)
			n.grow(5)
			c := follow(t, "http", n)
			if got, err := c.Ancestors(t.Context(), tip, 1000); err != nil || !slices.Equal(got, want) {
				t.Fatalf("got %d ancestors, %v", len(got), err)
			}
			if calls := n.count("eth_getHeaderByHash"); calls < test.wantByHash || calls > test.wantByHash+20 {
				t.Errorf("asked by hash %d times, want %d", calls, test.wantByHash)
			}
			if got, err := c.Ancestors(t.Context(), tip, 3); err != nil || !slices.Equal(got, want[:3]) {
				t.Fatalf("got %v, %v", got, err)
			}
		})
	}
}

func TestHeaderComesFromWhicheverEndpointHasIt(t *testing.T) {
	lagging, spare := newNode(t), newNode(t)
	want := spare.grow(2)
	c := follow(t, "http", lagging, spare)
	if got, err := c.Header(t.Context(), want.Hash); err != nil || got != want {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := c.Header(t.Context(), common.Hash{9}); !errors.Is(err, ErrNotFound) {
		t.Errorf("an unknown hash: got %v", err)
	}
	spare.with(func() { spare.blocks[common.Hash{9}] = spare.branch[1] })
	if _, err := c.Header(t.Context(), common.Hash{9}); !errors.Is(err, ErrBadReply) {
		t.Errorf("another block than asked: got %v", err)
	}
}

func TestFinalHeaderNeedsTheFinalBlockBeforeAndAfter(t *testing.T) {
	n := newNode(t)
	n.grow(5)
	other := slices.Clone(n.branch)
	n.rewind(1)
	final := n.grow(4).Block()
	own, c := slices.Clone(n.branch), follow(t, "http", n)
	if got, err := c.FinalHeader(t.Context(), 3, final); err != nil || got != own[3].want() {
		t.Fatalf("got %v, %v", got, err)
	}
	n.with(func() {
		n.tamper = func(_ string, reply []byte) []byte { n.branch = other; return reply }
	})
	for _, when := range []string{"after the first look", "before it"} {
		if got, err := c.FinalHeader(t.Context(), 3, final); !errors.Is(err, ErrNotFound) {
			t.Errorf("the node left the branch %s: got %v, %v", when, got, err)
		}
	}
}

// FuzzHeader checks that nothing but the true header passes under its hash.
func FuzzHeader(f *testing.F) {
	genesis := newNode(f).branch[0]
	f.Add(mustJSON(genesis.header))
	f.Fuzz(func(t *testing.T, reply []byte) {
		var got verified
		if json.Unmarshal(reply, &got) == nil && got.Hash == genesis.header.Hash() && got.Header != genesis.want() {
			t.Fatalf("got %+v", got)
		}
	})
}
