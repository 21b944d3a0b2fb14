package e2e

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

// It runs alone. A low head gets no notice if its node is unheard for a second, as when many programs start at once.
func TestRealClients(t *testing.T) {
	n := startChains(t)
	n.startValidators()
	h := n.relay("hello")
	m := h.relayed.messages[1]

	// Nothing listens at the first address, so the TypeScript client must turn to the others.
	validators := fmt.Sprintf("http://%s,http://%s,http://%s", n.validator(98), n.validator(0), n.validator(1))
	viem := start(t, exec.Command("node", moduleRoot+"/examples/viem/check.js", validators, n.two.httpURL(), h.relayed.transactions[0].Hex()))
	overHTTP, overWebSocket := sure(rpc.Dial("http://"+n.validator(1))), sure(rpc.Dial("ws://"+n.validator(2)))
	defer overWebSocket.Close()
	notices := make(chan api.Notice, 1)
	subscription := sure(overWebSocket.Subscribe(t.Context(), "belay", notices, "notices", "0x0"))
	defer subscription.Unsubscribe()

	viem.says(t, "valid cross-unsafe a sequencer would seal")
	n.wantVerdict(overHTTP, m, api.Valid, 0)
	n.wantVerdict(overWebSocket, m, api.Valid, 0)

	n.one.rewind(n.one.genesis)

	viem.says(t, "notice 1: rollback touches chains 901 902 903 invalid invalid-block a sequencer would rebuild")
	select {
	case notice := <-notices:
		wantNotice(t, notice, api.CauseRollback, fall(n.one, h.sent, block{Block: n.one.genesis}),
			fall(n.two, h.relayed, block{Block: n.two.genesis}), fall(n.three, h.arrived, block{Block: n.three.genesis}))
	case err := <-subscription.Err():
		t.Fatal(err)
	case <-time.After(time.Minute):
		t.Fatal("go-ethereum's client got no notice")
	}
	n.wantVerdict(overHTTP, m, api.Invalid, api.CodeInvalid)
	n.wantVerdict(overWebSocket, m, api.Invalid, api.CodeInvalid)
}

// wantVerdict asks in one batch by Belay's method and by the OP Stack's, whose verdict is an error's code.
func (n *network) wantVerdict(c *rpc.Client, m message.Message, verdict api.Verdict, code int) {
	n.t.Helper()
	eventually.Succeeds(n.t, func() error {
		var answer api.Answer
		question, gotCode := n.question(m, api.CrossUnsafe), 0
		batch := []rpc.BatchElem{
			{Method: "belay_check", Args: []any{question}, Result: &answer},
			{Method: "interop_checkAccessList", Args: []any{message.AccessList(m.Claim()), "cross-unsafe", question.Executing}, Result: new(any)},
		}
		must(n.t, errors.Join(c.BatchCall(batch), batch[0].Error))
		if refusal, ok := errors.AsType[rpc.Error](batch[1].Error); ok {
			gotCode = refusal.ErrorCode()
		} else {
			must(n.t, batch[1].Error)
		}
		if answer.Verdict == api.Retry || gotCode == api.CodeRetry {
			return fmt.Errorf("got %+v and %v", answer, batch[1].Error)
		}
		if answer.Verdict != verdict || gotCode != code {
			n.t.Fatalf("got %+v and code %d, want %s and %d", answer, gotCode, verdict, code)
		}
		return nil
	})
}
