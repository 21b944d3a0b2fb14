package ethrpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/config"
)

// twins returns nodes with the same blocks, each of which has the same logs.
func twins(t *testing.T, count, blocks int) (nodes []*node, headers []Header, want *Logs) {
	receipts, want := traffic(20, 2)
	for range count {
		nodes, headers = append(nodes, newNode(t)), nil
		for range blocks {
			headers = append(headers, nodes[len(nodes)-1].add(receipts...))
		}
	}
	return nodes, headers, want
}

// intercept returns a node like n, but for the requests that hold some text, which it counts.
func (n *node) intercept(t *testing.T, text string, serve http.HandlerFunc) (*node, *atomic.Int64) {
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(request)); !strings.Contains(string(request), text) {
			n.ServeHTTP(w, r)
			return
		}
		calls.Add(1)
		serve(w, r)
	}))
	t.Cleanup(server.Close)
	return &node{server: server, branch: n.branch}, &calls
}

// limited is c again, under other limits.
func limited(t *testing.T, c *Chain, tuning config.Tuning) *Chain {
	c = NewLimits(tuning, config.Limits{}.NodeBytes()).New(c.Nodes().Config, c.logger)
	t.Cleanup(c.Close)
	return c
}

func TestReadsAreSpreadOverTheNodes(t *testing.T) {
	nodes, headers, want := twins(t, 3, 9)
	c := follow(t, "http", nodes[0], nodes[1:]...)
	c.receiptsTime.Store(int64(time.Hour)) // or a busy machine might have a node overtaken
	for _, header := range headers[:3] {
		wantLogs(t, c, header, want)
	}
	for k, n := range nodes {
		if n.count(rawReceipts.name) == 0 {
			t.Errorf("node %d was never asked", k)
		}
	}
}

// Each bad node would keep a read for ever. It is asked first once, and then no more.
func TestABadNodeCostsTheOthersNothing(t *testing.T) {
	for name, test := range map[string]struct {
		serve func(honest *node, w http.ResponseWriter, r *http.Request)
		lies  bool
	}{
		"it is paused": {serve: func(_ *node, _ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }},
		"it drips": {serve: func(_ *node, w http.ResponseWriter, _ *http.Request) {
			for _, err := io.WriteString(w, `{"result":["0x`); err == nil; _, err = io.WriteString(w, "00") {
				w.(http.Flusher).Flush()
				time.Sleep(time.Millisecond)
			}
		}},
		"it pours out blanks": {serve: func(_ *node, w http.ResponseWriter, _ *http.Request) { pour(w, `{"result":[`, " ") }},
		"it lies": {lies: true, serve: func(honest *node, w http.ResponseWriter, r *http.Request) {
			request, _ := io.ReadAll(r.Body)
			_, _ = w.Write(bytes.Replace(bytes.Join(*honest.answer(request, nil), nil), []byte("5208"), []byte("5209"), 1))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes, headers, want := twins(t, 2, 10)
			bad, asked := nodes[0].intercept(t, "Receipts", func(w http.ResponseWriter, r *http.Request) { test.serve(nodes[0], w, r) })
			c := follow(t, "http", bad, nodes[1])
			// The bad node comes first in turn, and gets every chance to answer.
			c.turn.Store(1)
			c.receiptsTime.Store(int64(time.Hour))
			began := time.Now()
			wantLogs(t, c, headers[0], want)
			if took := time.Since(began); took >= stallTimeout || asked.Load() == 0 {
				t.Errorf("the read took %v, and the bad node was asked %d times", took, asked.Load())
			}
			before := asked.Load()
			for _, header := range headers[1:] {
				wantLogs(t, c, header, want)
			}
			if again := asked.Load() - before; again > 1 { // A liar's second request may still have been on its way.
				t.Errorf("the bad node was asked %d more times", again)
			}
			for k, n := range c.Nodes().Nodes {
				if accused := !n.LastFalseReply().IsZero(); accused != (test.lies && k == 0) {
					t.Errorf("node %d is taken for a liar: %v", k, accused)
				}
			}
		})
	}
}

func TestANodeThatIsBehindIsNotAskedAndIsNoLiar(t *testing.T) {
	nodes, headers, want := twins(t, 2, 4)
	nodes[0].rewind(0)
	behind, asked := nodes[0].intercept(t, "Receipts", func(w http.ResponseWriter, r *http.Request) {
		request, _ := io.ReadAll(r.Body)
		_, _ = w.Write(append(request[:bytes.Index(request, []byte(`"method"`))], `"result":[]}`...)) // as geth does
	})
	c := follow(t, "http", behind, nodes[1])
	c.turn.Store(1)
	c.receiptsTime.Store(int64(time.Hour))
	wantLogs(t, c, headers[0], want)
	n := c.Nodes().Nodes[0]
	if n.lastSlow.Store(nil); asked.Load() == 0 || !n.LastFalseReply().IsZero() {
		t.Errorf("it was asked %d times, and last lied at %v", asked.Load(), n.LastFalseReply())
	}
	wantHead(t, c, nodes[0].branch[0].want())
	if order := [2]*Node{c.inOrder(1)[1], c.inOrder(1)[1]}; order != [2]*Node{n, n} {
		t.Error("it is not asked last for a block above its head")
	}
}

func TestANodeThatTrailedIsAskedAgainWhileAnotherDrips(t *testing.T) {
	testAskedAgain(t, func(w http.ResponseWriter, request []byte) {
		_, _ = w.Write(append(request[:bytes.Index(request, []byte(`"method"`))], `"result":null}`...))
	})
}

func TestANodeThatHadNoReceiptsYetIsAskedAgainWhileAnotherDrips(t *testing.T) {
	testAskedAgain(t, func(w http.ResponseWriter, request []byte) {
		_, _ = w.Write(append(request[:bytes.Index(request, []byte(`"method"`))], `"result":[]}`...)) // as geth does
	})
}

// A liar has taught the reader that a gigabyte, at a megabyte a second, is usual.
func TestTheNextNodeIsAskedHoweverUsualASlowReplyLooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, askedNext := &Chain{limits: NewLimits(config.Tuning{}, 0)}, false
		c.megabyteTime.Store(int64(time.Second))
		c.receiptsBytes.Store(1 << 30)
		f := c.newFlow(time.Second, func(d time.Duration) { askedNext = askedNext || d <= 0 }, func(int) {})
		reply := f.of(metered{bytes.NewReader(make([]byte, 4<<20)), func(int) error { time.Sleep(maxReadAlone / 3); return nil }})
		for began := time.Now(); time.Since(began) < 2*maxReadAlone; {
			waited := time.Since(began)
			if _, err := reply.Read(make([]byte, 512<<10)); err != nil || askedNext != (waited > maxReadAlone) {
				t.Fatalf("after %v the read gives %v, and that the next node has been asked is %v", waited, err, askedNext)
			}
		}
	})
}

// In a burst the reader waits for the workers. A second reply would only add to their work.
func TestTheNextNodeIsNotAskedBecauseTheReaderIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Chain{limits: NewLimits(config.Tuning{}, 0)}
		f := c.newFlow(time.Second, func(d time.Duration) {
			if d <= 0 {
				t.Error("the next node is asked")
			}
		}, func(int) {})
		reply := f.of(bytes.NewReader(make([]byte, 4<<20)))
		for range 3 {
			time.Sleep(maxReadAlone)
			_, _ = reply.Read(make([]byte, 512<<10))
		}
	})
}

// The first reply comes while the call that races it is still connecting.
func TestADistantNodeKeepsItsConnection(t *testing.T) {
	t.Parallel()
	nodes, _, _ := twins(t, 1, 1)
	var away atomic.Bool
	distant, _ := nodes[0].intercept(t, "", func(w http.ResponseWriter, r *http.Request) {
		if away.Load() {
			time.Sleep(2 * patience)
		}
		nodes[0].ServeHTTP(w, r)
	})
	n := follow(t, "http", distant).Nodes().Nodes[0]
	for range 2 {
		if _, err := n.HeaderAt(t.Context(), 0); err != nil || len(n.headers.idle) == 0 {
			t.Fatalf("the call gave %v, and left %d connections", err, len(n.headers.idle))
		}
		away.Store(true)
	}
}

func TestANodeThatWasCutOffIsAskedAgainWhileAnotherDrips(t *testing.T) {
	testAskedAgain(t, func(http.ResponseWriter, []byte) { panic(http.ErrAbortHandler) })
}

// testAskedAgain has one node drip its receipts for ever, and the other fail for a moment.
func testAskedAgain(t *testing.T, fail func(w http.ResponseWriter, request []byte)) {
	t.Parallel()
	nodes, headers, want := twins(t, 2, 1)
	dripping, _ := nodes[0].intercept(t, "Receipts", func(w http.ResponseWriter, _ *http.Request) {
		for _, err := io.WriteString(w, `{"result":["0x`); err == nil; _, err = io.WriteString(w, "00") {
			w.(http.Flusher).Flush()
			time.Sleep(10 * time.Millisecond)
		}
	})
	var caughtUp atomic.Bool
	trailing, _ := nodes[1].intercept(t, "Receipts", func(w http.ResponseWriter, r *http.Request) {
		if caughtUp.Load() {
			nodes[1].ServeHTTP(w, r)
			return
		}
		request, _ := io.ReadAll(r.Body)
		time.AfterFunc(askAgainAfter/2, func() { caughtUp.Store(true) })
		fail(w, request)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	logs, err := follow(t, "http", dripping, trailing).Logs(ctx, headers[0])
	if err != nil || len(logs.Hashes) != len(want.Hashes) {
		t.Errorf("the read gave %v", err)
	}
}

func TestHeadersComeAloneWhereOfferedAndElseInBlocks(t *testing.T) {
	for lacks, wantBlocks := range map[string]int{"nothing": 0, "eth_getHeaderByNumber": 3} {
		n := newNode(t, lacks)
		c := follow(t, "http", n)
		for range 3 {
			wantHead(t, c, n.add())
		}
		if blocks, headers := n.count("eth_getBlockByNumber"), n.count("eth_getHeaderByNumber"); blocks < wantBlocks || min(blocks, headers) > 1 {
			t.Errorf("lacking %s, the node was asked for %d blocks and %d headers", lacks, blocks, headers)
		}
	}
}

func TestClientsGetARationOfANodeAndStarveNobody(t *testing.T) {
	n := newNode(t)
	receipts, want := traffic(5000, 1) // 5 MB
	header := n.add(receipts...)
	for name, test := range map[string]struct {
		read         func(*Chain) error
		method       string
		most, perSec float64
	}{
		"requests": {method: "eth_getHeaderByHash", most: 5, perSec: 5, read: func(c *Chain) error {
			_, err := c.Header(ForClient(t.Context()), common.Hash{9})
			return err
		}},
		"bytes": {method: rawReceipts.name, most: 1, perSec: 0.25, read: func(c *Chain) error {
			_, err := c.Logs(ForClient(t.Context()), header)
			return err
		}},
	} {
		c := limited(t, follow(t, "http", n), config.Tuning{ClientReadsPerSecond: 5, ClientReadMBPerSecond: 1})
		began, before, rationed := time.Now(), n.count(test.method), 0
		for range 1000 {
			if errors.Is(test.read(c), ErrRationed) {
				rationed++
			}
		}
		sent := n.count(test.method) - before
		if allowed := test.most + test.perSec*time.Since(began).Seconds(); sent == 0 || float64(sent) > allowed || rationed == 0 {
			t.Errorf("%s: %d were sent, %.1f allowed, and %d rationed", name, sent, allowed, rationed)
		}
		wantLogs(t, c, header, want)
	}
}

func TestNoErrorShowsAPassword(t *testing.T) {
	n := newNode(t, "websocket")
	refusing, _ := n.intercept(t, "", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	host := strings.TrimPrefix(refusing.server.URL, "http://")
	for _, url := range []string{
		"http://user:secret@" + host, "ws://user:secret@" + host + "/secret?key=secret", "wss://user:secret@" + host,
		"http://user:secret@127.0.0.1:1", "http://user:secret/x@" + host, "http://user:%secret@" + host, "ftp://user:secret@" + host,
		"user:secret@" + host,
	} {
		c := New(config.Chain{ID: testChainID, Nodes: []string{url}}, follow(t, "http", n).logger)
		_, headErr := c.Nodes().Nodes[0].Head(t.Context())
		_, logsErr := c.Logs(t.Context(), Header{})
		err := errors.Join(headErr, logsErr, c.Verify(t.Context()), errors.New(c.Nodes().Nodes[0].Name()))
		if c.Close(); headErr == nil || logsErr == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gives %v", url, err)
		}
	}
}

func TestStrangersCannotSpendTheRationOfKeys(t *testing.T) {
	n := newNode(t)
	receipts, _ := traffic(5000, 1) // 5 MB, which takes seconds to pay for
	header := n.add(receipts...)
	c := limited(t, follow(t, "http", n), config.Tuning{ClientReadMBPerSecond: 1})
	for _, mark := range []func(context.Context) context.Context{ForClient, ForKeys} {
		if _, err := c.Logs(mark(t.Context()), header); err != nil {
			t.Errorf("the first read on a ration: %v", err)
		}
	}
}
