package main

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestTxFollowsALongTransactionPastADeadChain(t *testing.T) {
	n := newNetwork(t)
	path := n.shortFile(t)
	with := func(args ...string) []string { return append(args, "--config", path) }
	n.serve(t, with("serve")...)
	long := n.b.Add(slices.Repeat([]chaintest.Log{chaintest.Emit("hello")}, 250)...)
	hash := long.Hash.Hex()
	outcome{0, "Log 249 sent a message: cross-unsafe"}.eventuallyOf(t, with("tx", hash)...)
	outcome{0, message.AccessList(long.Message(249).Claim())[1].Hex()}.eventuallyOf(t, with("tx", "902", hash, "--json")...)
	outcome{0, "valid at cross-unsafe"}.eventuallyOf(t, with("check", "902", hash, "249")...)
	outcome{exitRetry, "was not found"}.eventuallyOf(t, with("tx", "901", hash)...)
	outcome{exitUsage, "not a transaction's hash"}.of(t, with("tx", "901")...)

	n.a.endpoint.Hold(chaintest.Everything)
	outcome{exitRetry, "The transaction stands"}.eventuallyOf(t, with("tx", hash)...)
	outcome{exitRetry, "there may be deliveries on chain 901"}.eventuallyOf(t, with("tx", "902", hash)...)
}

func TestTxAndUndoneFailOnceANodeHasDroppedAnUnrecordedBlock(t *testing.T) {
	n := newNetwork(t)
	path := n.shortFile(t)
	with := func(args ...string) []string { return append(args, "--config", path) }
	n.serve(t, with("serve")...)
	n.b.endpoint.SpoilTransactions()
	lost := n.b.Add(chaintest.Emit("hello"))
	outcome{0, "cross-unsafe"}.eventuallyOf(t, with("why", "902", lost.Hash.Hex())...)
	n.b.Move(lost.Parent.Child())
	n.b.Forget(lost)
	outcome{exitInvalid, "Notice 1"}.eventuallyOf(t, with("why", "902", lost.Hash.Hex())...)

	outcome{exitFailed, "notice 2 is not among those that are kept"}.eventuallyOf(t, with("undone", "2")...)
	outcome{exitFailed, "the answer is incomplete"}.eventuallyOf(t, with("undone", "1")...)
	outcome{exitFailed, `"incomplete":`}.eventuallyOf(t, with("undone", "1", "--json")...)
	outcome{exitRetry, "the answer is incomplete"}.eventuallyOf(t, with("tx", lost.Hash.Hex())...)
	outcome{exitRetry, `"incomplete":`}.eventuallyOf(t, with("tx", lost.Hash.Hex(), "--json")...)
}

func TestTxWaitsForALevelAndFollowsATransferUntilItIsUndone(t *testing.T) {
	n := newNetwork(t)
	path := n.shortFile(t)
	with := func(args ...string) []string { return append(args, "--config", path) }
	n.serve(t, with("serve")...)
	source := n.a.Add(chaintest.Emit("hello"))
	delivery := n.b.Add(chaintest.Consume(source.Message(0)))
	sent, delivered := source.Hash.Hex(), delivery.Hash.Hex()
	outcome{0, "by transaction " + delivered}.eventuallyOf(t, with("tx", sent, "--wait-for", "cross-unsafe")...)
	tooHigh := with("tx", "901", sent, "--wait-for", "cross-safe", "--timeout", "1s")
	outcome{exitRetry, "It did not become cross-safe in time"}.eventuallyOf(t, tooHigh...)
	outcome{exitUsage, "safest"}.of(t, with("tx", sent, "--wait-for", "safest")...)

	n.b.Move(delivery.Parent.Child())
	outcome{exitInvalid, "UNDONE"}.eventuallyOf(t, with("tx", "902", delivered, "--wait-for", "finalized")...)
	outcome{0, "To relay it"}.eventuallyOf(t, with("tx", "901", sent)...)
}

func TestTxSaysWhatIsTrueWhenItsWaitIsOver(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	with := func(args ...string) []string { return append(args, "--config", path) }
	validator := n.serve(t, with("serve")...)
	long := n.b.Add(slices.Repeat([]chaintest.Log{chaintest.Emit("hello")}, 187)...)
	outcome{0, "Log 186"}.eventuallyOf(t, with("tx", long.Hash.Hex(), "--timeout", "1d")...)
	outcome{exitRetry, "Log 186"}.eventuallyOf(t, with("tx", long.Hash.Hex(), "--wait-for", "finalized", "--timeout", "1s")...)

	pending := long.Child(chaintest.Emit("hello"))
	waiter := launch(t, with("tx", pending.Hash.Hex(), "--wait-for", "cross-unsafe", "--timeout", "10s")...)
	time.Sleep(2 * time.Second)
	_ = validator.Process.Signal(syscall.SIGTERM)
	if code := waiter.wait(); code == 0 || strings.Contains(waiter.said.String(), "was not found") {
		t.Errorf("in an outage it exited %d, having said:\n%s", code, waiter.said.String())
	}
}

func TestTxAwaitsAPendingTransactionBesideADeadChain(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	with := func(args ...string) []string { return append(args, "--config", path) }
	n.serve(t, with("serve")...)
	pending := n.b.Add().Child(chaintest.Emit("hello"))
	outcome{exitRetry, "was not found"}.eventuallyOf(t, with("tx", pending.Hash.Hex())...)
	n.a.endpoint.Tamper(chaintest.Everything, func(string) string { return "" })
	waiter := launch(t, with("tx", pending.Hash.Hex(), "--wait-for", "cross-unsafe", "--timeout", "30s")...)
	time.Sleep(2 * time.Second)
	n.b.Move(pending)
	if err := (outcome{exitRetry, "The transaction stands"}).mismatchOf(waiter); err != nil {
		t.Error(err)
	}
}
