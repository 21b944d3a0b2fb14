package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Stock geth keeps its recent state in memory. After SIGKILL it comes back on a far older
// head, and returns to the same blocks as its consensus client gives them to it again.
func TestRealNodeIsKilledAndComesBackBehind(t *testing.T) {
	t.Parallel()
	n := startChains(t)
	settled := []block{n.seal(n.one, send(n.two, "old"))}
	n.one.saveState()
	n.startValidators()
	settled = append(settled, n.seal(n.one))
	n.settlement.finalize(n.seal(n.settlement, post(n.one, n.one.genesis, settled...)).Block)
	n.reaches(api.Finalized, settled[0].messages[0])
	first, second := n.relay("first"), n.relay("second")
	var branch []*types.Block
	for number := range second.sent.Number {
		branch = append(branch, n.one.wholeBlock(number+1))
	}
	// All along, the other chains consume its messages, and no validator may call one invalid.
	var consumer block
	n.meanwhile = every(200*time.Millisecond, func() {
		consumer = n.seal(n.two, consume(second.sent.messages[1]))
		n.seal(n.three, consume(consumer.messages[0]))
		n.wantNever(api.Invalid, first.sent.messages[1], second.sent.messages[1], second.arrived.messages[0])
	})
	n.meanwhile()

	n.one.kill()
	n.command(exitAttention, "", "status")
	n.one.start()
	back := n.one.blockAt("latest")
	if back.Number >= first.sent.Number {
		t.Fatalf("geth came back at %v, and lost none of the blocks consumed", back)
	}
	t.Logf("geth was at %v, and is back at %v", second.sent.Block, back)
	n.awaitHead(n.one)
	for _, b := range branch[back.Number:] {
		n.one.take(b)
		n.awaitHead(n.one)
	}

	n.reaches(api.CrossUnsafe, consumer.messages[0])
	n.relay("after")
	n.wantNoNotice()
}

// The OP Stack rewinds by making a made-up sibling of its target the head, and then the
// target. For those few milliseconds, the target itself seems to have been rolled back.
func TestRealNodeRewindsByWayOfASibling(t *testing.T) {
	t.Parallel()
	n := startChains(t)
	n.startValidators()
	for range 5 {
		target := n.seal(n.two, send(n.three, "innocent"))
		n.reaches(api.CrossUnsafe, target.messages[0])
		innocent := n.seal(n.three, consume(target.messages[0]))
		dropped := n.seal(n.two, send(n.one, "dropped"))
		n.reaches(api.CrossUnsafe, innocent.messages[0])
		n.reaches(api.CrossUnsafe, dropped.messages[0])
		before := uint64(sure(n.belay.Status(t.Context())).Notice)

		n.two.rewindByWayOfASibling(target.Block)
		instead := n.seal(n.two, send(n.three, "instead"))
		n.seal(n.two)
		n.reaches(api.CrossUnsafe, instead.messages[0])
		wantNotice(t, n.notice(before+1), api.CauseRollback, fall(n.two, dropped, target))
		n.reaches(api.CrossUnsafe, innocent.messages[0])
		if latest := uint64(sure(n.belay.Status(t.Context())).Notice); latest != before+1 {
			t.Fatalf("one rewind gave %d notices", latest-before)
		}
	}
}

func (g *geth) rewindByWayOfASibling(target api.Block) {
	original := g.wholeBlock(target.Number)
	header := original.Header()
	header.Extra = []byte("a sibling")
	sibling := g.execute(original.WithSeal(header))
	g.forkchoice(sibling, api.Block{})
	time.Sleep(3 * time.Millisecond) // the least that the OP Stack takes
	g.forkchoice(target, api.Block{})
}

// every returns a function that does something, unless it has within a while.
func every(while time.Duration, do func()) func() {
	var last time.Time
	return func() {
		if time.Since(last) >= while {
			do()
			last = time.Now()
		}
	}
}

// wantNever asks every validator once about each message.
func (n *network) wantNever(verdict api.Verdict, messages ...message.Message) {
	n.t.Helper()
	for i, validator := range n.each {
		for _, m := range messages {
			if answer, _ := validator.Check(n.t.Context(), n.question(m, api.LocalUnsafe)); answer.Verdict == verdict {
				n.t.Fatalf("validator %d says %+v of %+v", i, answer, m.Identifier)
			}
		}
	}
}

func (n *network) wantNoNotice() {
	n.t.Helper()
	n.until(func() error {
		notices, err := n.belay.Notices(n.t.Context(), 0)
		if len(notices) > 0 {
			n.t.Fatalf("there is a notice: %s", sure(json.Marshal(notices[0])))
		}
		return err
	})
}

// awaitNode waits until what every validator says of a node is as wanted. No notice may come meanwhile.
func (n *network) awaitNode(node *geth, wanted func(api.NodeStatus) bool) {
	n.t.Helper()
	for i, validator := range n.each {
		n.until(func() error {
			status, err := validator.Status(n.t.Context())
			if status.Notice != 0 {
				n.wantNoNotice()
			}
			nodes := status.Settlement.Nodes
			for _, chain := range status.Chains {
				nodes = append(nodes, chain.Nodes...)
			}
			if !slices.ContainsFunc(nodes, func(s api.NodeStatus) bool { return strings.HasPrefix(s.Name, node.host+":") && wanted(s) }) {
				return fmt.Errorf("validator %d does not see %s as wanted: %s, %v", i, node.host, sure(json.Marshal(nodes)), err)
			}
			return nil
		})
	}
}

// awaitHead waits until every validator has seen a node's present head.
func (n *network) awaitHead(node *geth) {
	n.t.Helper()
	head := node.blockAt("latest")
	n.awaitNode(node, func(s api.NodeStatus) bool { return s.Head != nil && *s.Head == head })
}

func (n *network) awaitState(node *geth, state api.NodeState) {
	n.t.Helper()
	n.awaitNode(node, func(s api.NodeStatus) bool { return s.State == state })
}
