package stories

import (
	"os"
	"testing"

	"github.com/meridian-network/belay/test/chaintest"
)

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
func TestAValidatorThatStartsAfreshAsksNoNodeThatWasReplaced(t *testing.T) {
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

func TestANodeThatIsReplacedWhileAVoterWaitsForAQuorumIsNotAsked(t *testing.T) {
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
