package ethrpc

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
)

// readsEverything tries each way in which a header is read.
func readsEverything(t *testing.T, n *node) {
	t.Helper()
	receipts, logs := traffic(3, 2)
	n.grow(40)
	want, c := n.add(receipts...), follow(t, "http", n)
	node := c.Nodes().Nodes[0]
	if err := c.Verify(t.Context()); err != nil {
		t.Fatal(err)
	}
	if head, err := node.Head(t.Context()); err != nil || head != want || node.HasUnknownField() {
		t.Fatalf("the head is %v, %v", head, err)
	}
	if raw, _, err := c.RawHeader(t.Context(), want.Block()); err != nil || raw == nil {
		t.Errorf("no raw header: %v", err)
	}
	if below, err := node.Ancestors(t.Context(), want, 40); err != nil || below[39] != n.branch[1].want() {
		t.Errorf("%d ancestors, %v", len(below), err)
	}
	var written bytes.Buffer
	if err := c.Copy(t.Context(), want.Hash, func() io.Writer { return &written }); err != nil {
		t.Fatal(err)
	}
	if header, got, err := c.ReadCopy(&written); err != nil || header != want || len(got.Hashes) != len(logs.Hashes) {
		t.Errorf("the copy is of %v, %v", header, err)
	}
}

func TestAHeaderWithAnUnknownFieldIsReadRaw(t *testing.T) {
	n := newNode(t, "known names")
	readsEverything(t, n)
	if byHash := n.count("eth_getHeaderByHash"); byHash > 2 {
		t.Errorf("%d headers were read singly, and not in batches", byHash)
	}
}

// HAProxy does that with "option httpclose". Each of these reads takes more than one request.
func TestANodeMayCloseEachConnectionAfterOneReply(t *testing.T) {
	readsEverything(t, newNode(t,
		"keep-alive", "websocket", "known names", "eth_getHeaderByNumber", "eth_getHeaderByHash", "debug_getRawReceipts"))
}

func TestAHeaderThatIsVerifiedInNeitherFormNamesTheCause(t *testing.T) {
	lacking, lying := newNode(t, "known names", "debug_getRawHeader"), newNode(t, "known names")
	lying.tamper = func(method string, reply []byte) []byte {
		if method == "debug_getRawHeader" {
			return bytes.Replace(reply, []byte("0000"), []byte("0001"), 1)
		}
		return reply
	}
	for _, n := range []*node{lacking, lying} {
		node := follow(t, "http", n).Nodes().Nodes[0]
		_, err := node.Head(t.Context())
		if !errors.Is(err, ErrBadReply) || !strings.Contains(err.Error(), "debug_getRawHeader") || !node.HasUnknownField() {
			t.Errorf("got %v", err)
		}
		n.with(func() { delete(n.lacks, "known names") })
		if _, err := node.Head(t.Context()); err != nil || node.HasUnknownField() {
			t.Errorf("with known names again, got %v", err)
		}
	}
}
