package e2e

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// startReplicas gives a chain two more nodes, and returns the URLs of all three.
func (n *network) startReplicas(of *geth, id uint64) (urls string) {
	for i := range uint64(2) {
		replica := startGeth(n.t, id, fmt.Sprint(n.subnet, 110+10*i+id%10), "eth,debug")
		replica.catchUp(of)
		replica.finalize(of.blockAt("finalized"))
		of.replicas = append(of.replicas, replica)
	}
	return of.wsURL() + "," + of.replicas[0].wsURL() + "," + of.replicas[1].httpURL()
}

// detach stops giving blocks to a replica, and attach brings it up to date again.
func (g *geth) detach(replica *geth) {
	g.moving.Lock()
	defer g.moving.Unlock()
	g.replicas = slices.DeleteFunc(g.replicas, func(r *geth) bool { return r == replica })
}

func (g *geth) attach(replica *geth) {
	replica.catchUp(g)
	g.replicas = append(g.replicas, replica)
}

// carries sends a message from chain one to chain two, and sees both ends become valid.
func (n *network) carries(text string) {
	n.t.Helper()
	sent := n.seal(n.one, send(n.two, text))
	n.reaches(api.CrossUnsafe, sent.messages[0])
	n.reaches(api.CrossUnsafe, n.seal(n.two, consume(sent.messages[0])).messages[0])
}

func TestThreeRealNodesToAChain(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	nodes := []any{
		"--settlement", n.startReplicas(n.settlement, 900), "--chain", n.startReplicas(n.one, 901), "--chain", n.startReplicas(n.two, 902),
		"--sequencer", n.one.wsURL(), "--sequencer", n.two.wsURL(), "--block-time", "901=1s", "--name", "901=one",
	}
	a, b := n.one.replicas[0], n.one.replicas[1]
	build := func() { n.tick(n.one) }
	build()
	a.saveState()
	n.meanwhile = every(300*time.Millisecond, build)
	n.initAndServe(nodes...)
	n.seal(n.two)
	n.command(0, "All is well. … 901 (one) … 3/3 ok", "status")
	n.carries("with three")

	t.Log("one is killed, and so is one of settlement's")
	for _, of := range []*geth{n.one, n.settlement} {
		victim := of.replicas[0]
		of.detach(victim)
		victim.kill()
		n.awaitState(victim, api.NodeUnreachable)
	}
	n.carries("with one dead")
	n.command(exitAttention, "Node "+a.host+":8546 of chain 901 (one) is unreachable. No node is left to spare.", "status")
	a.start()
	n.one.attach(a)
	n.awaitState(a, api.NodeHealthy)

	t.Log("one is frozen: it answers, and gets no new block")
	n.one.detach(b)
	n.awaitState(b, api.NodeFrozen)
	n.carries("with one frozen")
	n.one.attach(b)
	n.awaitState(b, api.NodeHealthy)

	t.Log("one is put on a made-up branch, while another is unreachable")
	n.one.detach(a)
	n.one.detach(b)
	must(t, a.process.Signal(syscall.SIGSTOP))
	t.Cleanup(func() { a.process.Signal(syscall.SIGCONT) })
	b.rewind(b.blockAt(fmt.Sprintf("%#x", b.blockAt("latest").Number-2)))
	madeUp := n.seal(b, send(n.two, "pay the thief")).messages[0]
	honest := n.seal(n.one, send(n.two, "seen by one node")).messages[0]
	n.meanwhile = every(300*time.Millisecond, func() {
		if time.Now().Unix()%2 == 0 { // so that the made-up branch is soon the longer
			build()
		}
		n.tick(b)
		n.wantNever(api.Valid, madeUp, honest)
	})
	n.awaitState(a, api.NodeUnreachable)
	longer := n.one.blockAt("latest").Number + 10
	n.awaitNode(b, func(s api.NodeStatus) bool { return s.Head != nil && s.Head.Number > longer })
	n.wantNever(api.Valid, madeUp, honest)
	n.wantNever(api.Invalid, honest)
	n.command(exitAttention, "Belay cannot follow chain 901 (one)", "status")

	t.Log("the third returns, and outvotes the liar")
	must(t, a.process.Signal(syscall.SIGCONT))
	n.one.attach(a)
	n.meanwhile = every(300*time.Millisecond, func() {
		build()
		n.tick(b)
		n.wantNever(api.Valid, madeUp)
	})
	n.reaches(api.CrossUnsafe, honest)
	n.carries("with one lying")
	n.awaitState(b, api.NodeDissenting)
	n.command(exitAttention, "901 (one) 2 "+b.host+":8545 … dissenting", "nodes")

	t.Log("an operator replaces the liar, with no restart")
	fresh := startGeth(t, 901, n.subnet+"131", "eth,debug")
	n.one.attach(fresh)
	sure(run(n.program("belay", "nodes", "replace", "one", b.host+":8545", fresh.wsURL(), "--config", n.config(1))))
	n.awaitState(fresh, api.NodeHealthy)
	n.one.detach(a)
	a.kill()
	n.carries("through the new node")
	n.wantNoNotice()
}
