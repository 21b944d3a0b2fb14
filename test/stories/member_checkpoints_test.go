package stories

import (
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestMember_ADivergedReplicaFallsSilentAndTheOthersGoOn(t *testing.T) {
	n := newNetwork(t)
	diverged := n.found(1)[0].start()
	others := []*node{n.configure("reader-0").start(), n.configure("reader-1").start()}
	a1 := n.A.Add(hello)
	for _, v := range append(others, diverged) {
		v.says(a1.Message(0), "valid cross-unsafe")
	}

	// Only a validator that starts from this checkpoint believes in the halt. The others are past it.
	diverged.kill()
	diverged.checkpoint(func(entries []*raftpb.Entry) int {
		return 1 + slices.IndexFunc(entries, func(e *raftpb.Entry) bool {
			record, _ := safety.Decode(protocol.RecordIn(e)) // Some entries have none.
			if dated, is := record.(*safety.Dated); is {
				record = dated.Record
			}
			_, isNetwork := record.(*safety.Network)
			return isNetwork
		})
	}, func(state *safety.State) *safety.State {
		halted, err := state.Apply(&safety.Halt{Key: "imagined", ChainID: n.C.ID})
		must(t, err)
		return halted
	})
	diverged.launch()
	diverged.logs("has diverged")
	diverged.says(a1.Message(0), "retry no-quorum")

	_, b1 := n.pair()
	for _, v := range others {
		v.says(b1.Message(0), "valid cross-unsafe")
	}
	diverged.withholds(a1.Message(0), b1.Message(0))
	if node, err := diverged.client.Node(t.Context()); err != nil || node.Ready {
		t.Errorf("it describes itself as %+v, %v", node, err)
	}
}

func TestMember_FinalityLearnedFromACheckpointCanBeChecked(t *testing.T) {
	n := newNetwork(t)
	voter := n.found(1)[0].start()
	sleeper := n.configure("reader").start()
	sleeper.endpoints[n.A].Hold(chaintest.Everything)
	sleeper.pause()
	// Or else the entries would wait for it in its connection.
	voter.kill()
	voter.start()

	a := grow(n.A, 3)
	n.S.Finalize(n.S.Add(post(a...)))
	voter.shows("finalized", a[2])
	voter.kill()
	voter.checkpoint(func(entries []*raftpb.Entry) int { return len(entries) }, func(state *safety.State) *safety.State { return state })
	voter.start()

	sleeper.wake()
	sleeper.says(a[0].Message(0), "valid finalized")
}

// Every stop demands it. This one comes while fetches, a subscription and a waiting block are under way.
func TestMember_AShutdownLeavesNoGoroutine(t *testing.T) {
	n, voters := threeVoters(t)
	reader := n.configure("reader").start()
	all := append([]*node{reader}, voters...)
	for _, v := range all {
		v.endpoints[n.A].Hold(chaintest.Receipts)
		v.subscribe()
	}
	_, b1 := n.pair()
	reader.shows("needs source A1", b1)
	for _, v := range all {
		v.stop()
	}
}

func TestMember_AVoterThatWasDownForLongKnowsWhatFell(t *testing.T) {
	n, voters := threeVoters(heavy(t))
	a1, b1 := n.pair()
	for _, v := range voters {
		v.says(a1.Message(0), "valid cross-unsafe")
		v.says(b1.Message(0), "valid cross-unsafe")
	}
	voters[2].pause()
	later := append([]*block{replace(a1)}, grow(n.A, pastWhatIsKept)...)
	voters[0].shows("invalid", b1)
	n.S.Finalize(n.S.Add(post(later...)))
	voters[0].shows("finalized", later[pastWhatIsKept])
	voters[2].wakeInto(func() { voters[2].says(a1.Message(0), "invalid no-such-log") })
	voters[2].says(later[5].Message(0), "valid finalized")
	for _, v := range voters[:2] {
		v.endpoints[n.C].Tamper(chaintest.Receipts, half)
	}
	voters[2].shows("invalid", b1, n.C.Add(consume(a1.Message(0))))
	if standing := voters[2].standing(a1); !strings.Contains("unknown rolled-back", standing) {
		t.Errorf("A1 is %s", standing)
	}
}
