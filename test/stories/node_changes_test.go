package stories

import (
	"os"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

func TestNodesAreChangedWithNoRestart(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.says(a1.Message(0), "valid cross-unsafe")
	old := v.endpoints[n.A]
	old.Hold(chaintest.Everything)
	v.sees(n.A, "unreachable; silent")

	// Duplicates count once, so these are two nodes, of which both must agree.
	added := n.A.Serve(t)
	v.follows(n.A).Nodes = []string{added.URL, added.URL + "/", old.URL}
	v.writeConfig()
	v.sees(n.A, "unreachable healthy; silent")
	v.withholds(a1.Message(0))

	v.follows(n.A).Agree = 1
	v.writeConfig()
	v.logs("the changed configuration is ignored")

	v.follows(n.A).Agree = 0
	n.threeNodes(n.A, v)
	v.writeConfig()
	v.sees(n.A, "healthy healthy healthy")
	v.says(n.A.Add(hello).Message(0), "valid cross-unsafe")
	v.told()
}

// The new node has never shown the block, so it is behind, and has not come down from it. The chain makes no block meanwhile.
func TestNodeThatTakesTheSequencersPlaceBehindShowsNoRollback(t *testing.T) {
	for name, nodes := range map[string]int{"the only node": 1, "beside two healthy nodes": 3} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			n.threeNodes(n.A, v)
			a := v.follows(n.A)
			a.Nodes = a.Nodes[:nodes]
			source, consumer := n.pair()
			v.start().keeps("cross-unsafe", consumer)

			fresh := n.A.Serve(t)
			fresh.Lag(source.Parent)
			a.Nodes[0], a.Sequencer, v.endpoints[n.A] = fresh.URL, fresh.URL, fresh
			v.writeConfig() // as `belay nodes replace` does
			v.hears(n.A)
			time.Sleep(11 * time.Second) // A low head counts after 8 s.

			fresh.Lag(nil)
			v.keeps("cross-unsafe", consumer, source)
			v.told()

			// Once it has shown the block, its low head counts.
			fresh.Lag(source.Parent)
			v.told("rollback A1: A0 B0")
		})
	}
}

// replacesNode names a new node of a chain in the validator's file, and returns the old one.
func (v *node) replacesNode(c *chain) (old *chaintest.Endpoint) {
	old, v.endpoints[c] = v.endpoints[c], c.Serve(v.t)
	v.follows(c).RPC = v.endpoints[c].URL
	v.writeConfig()
	return old
}

func (v *node) wantNoPollOf(old *chaintest.Endpoint, c *chain, polls int64) {
	v.t.Helper()
	v.hears(c)
	if more := old.Polls() - polls; more > 0 {
		v.t.Errorf("the node that was replaced has been polled %d more times", more)
	}
}

// The file is spoilt as well, so the reader has only what it remembers.
func TestNode_AValidatorThatStartsAfreshAsksNoNodeThatWasReplaced(t *testing.T) {
	n, voters := threeVoters(t)
	reader := n.configure("reader").start()
	old := reader.replacesNode(n.A)
	reader.logs("nodes have changed")
	must(t, os.WriteFile(reader.configPath, []byte("{"), 0o600))
	reader.logs("the changed configuration is ignored")
	polls := old.Polls()
	recoverBesideAReader(voters, reader, func() { reader.shows("cross-unsafe", n.A.Add()) })
	reader.logs("starting afresh")
	reader.wantNoPollOf(old, n.A, polls)
}

func TestNodeThatIsReplacedWhileAVoterWaitsForAQuorumIsNotAsked(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	v := voters[0]
	v.launch()
	v.logs("listening")
	old := v.replacesNode(n.A)
	start(voters[1:]...)
	v.ready()
	v.wantNoPollOf(old, n.A, 0)
}
