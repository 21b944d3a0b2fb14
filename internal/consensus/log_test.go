package consensus

import (
	"testing"
)

func TestEveryValidatorSeesOneOrder(t *testing.T) {
	nodes := startCluster(t, 3)
	reader := newNode(t, newVoter(t, "r"), nodes[0].cfg.Voters)
	start(reader)
	nodes[0].append("a")
	reader.append("b")
	nodes[1].saveCheckpoint(300000)
	nodes[2].append("c")
	wantRecords("a b c", append(nodes, reader)...)
	stop(nodes[0])
	reader.append("d")
	start(nodes[0])
	wantRecords("a b c d", append(nodes, reader)...)
	stop(nodes...)
	start(nodes...)
	reader.append("e")
	wantRecords("a b c d e", append(nodes, reader)...)
}
