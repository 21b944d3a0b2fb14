package stories

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

func TestHaltOutlivesARestartOfEveryValidator(t *testing.T) {
	n, voters := threeVoters(t)
	a1 := n.A.Add(hello)
	halt := voters[0].halt("through a restart")
	for _, v := range voters {
		v.kill()
	}
	b1 := n.B.Add(consume(a1.Message(0)))
	start(voters...)
	for _, v := range voters {
		v.shows("cross-unsafe", b1) // Following goes on.
		v.says(a1.Message(0), "retry halted")
	}

	voters[2].resume(halt)
	_, b2 := n.pair()
	for _, v := range voters {
		v.says(b2.Message(0), "valid cross-unsafe")
	}
}

func TestHaltOfOneChainCoversMessagesFromAndToIt(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	_, err := v.admin.Halt(t.Context(), api.HaltRequest{Reason: "only A", ChainID: n.A.ID})
	must(t, err)
	to := func(c *chain, source *block) api.Check {
		check := checkOf(source.Message(0), api.CrossUnsafe)
		check.Executing.ChainID = c.ID
		return check
	}
	v.answers(to(n.C, b1), "valid cross-unsafe")
	v.answers(to(n.C, a1), "retry halted")
	v.answers(to(n.A, b1), "retry halted")
}

// A checkpoint is saved after each megabyte of the log, which at the target load is far more often than every ten minutes.
func TestHalt_RollbacksBeforeACheckpointCountTowardsAnAutomaticHalt(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.AutoHalt = config.AutoHalt{Rollbacks: 3, Within: 10 * time.Minute}
	v.start()
	v.cascadeOnB()
	v.cascadeOnB()
	v.kill()
	v.checkpoint(func(entries []*raftpb.Entry) int { return len(entries) }, func(state *safety.State) *safety.State { return state })
	v.start()
	v.cascadeOnB()
	for limit := time.Now().Add(10 * time.Second); len(v.status().Halts) == 0; time.Sleep(lookPace) {
		if time.Now().After(limit) {
			t.Fatal("three rollbacks within seconds began no halt")
		}
	}
}

func TestHaltIsInForceWhateverItsKeyDidBefore(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	check := checkOf(a1.Message(0), api.CrossUnsafe)
	check.Executing.ChainID = n.B.ID
	v.answers(check, "valid cross-unsafe")
	_, err := v.admin.Halt(t.Context(), api.HaltRequest{Reason: "C only", Key: "incident-7", ChainID: n.C.ID})
	must(t, err)

	for _, before := range []string{"a halt of one chain", "a resume"} {
		halt := v.halt("incident-7")
		if got := v.ask(check); got != "retry halted" {
			t.Fatalf("after %s, the same key was acknowledged as halt %d, and a check is %s", before, halt.Halt, got)
		}
		if again := v.halt("incident-7"); again != halt {
			t.Fatalf("repeating halt %d began halt %d", halt.Halt, again.Halt)
		}
		v.resume(halt)
		v.answers(check, "valid cross-unsafe")
	}
}

// A sequencer may take LeaveOut to mean that the other messages are sound.
func TestHalt_LeavingOutAHaltedSourceKeepsNoMessageThatANoticeWithdrew(t *testing.T) {
	n, v := alone(t)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.says(a1.Message(0), "valid cross-unsafe")
	v.says(c1.Message(0), "valid cross-unsafe")
	draft := client.Draft{ChainID: n.B.ID, Sources: []message.ChainID{n.A.ID, n.C.ID}, OnBranch: func(api.Block) bool { return true }}

	replace(a1)
	v.told("rollback A1: A0")
	_, err := v.admin.Halt(t.Context(), api.HaltRequest{Reason: "only C", ChainID: n.C.ID})
	must(t, err)
	if d := v.client.BeforeSeal(t.Context(), draft); d.Action == client.LeaveOut && !slices.Contains(d.Halted, n.A.ID) {
		t.Errorf("B is told to seal without the messages of %v alone, and so with that of %v, which a notice has undone", d.Halted, a1)
	}
}
