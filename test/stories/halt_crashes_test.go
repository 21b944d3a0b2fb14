//go:build crashpoints

package stories

import (
	"context"
	"testing"

	"github.com/meridian-network/belay/api"
)

func TestHalt_ACrashMidHaltLeavesOneHaltHoweverOftenItIsRepeated(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	voters[0].launch(crashAt("mid-halt"))
	start(voters[1:]...)
	a1 := n.A.Add(hello)
	voters[0].says(a1.Message(0), "valid cross-unsafe")

	ctx, giveUp := context.WithCancel(t.Context())
	go func() { <-voters[0].exited; giveUp() }()
	for ctx.Err() == nil {
		if _, err := voters[0].admin.Halt(ctx, api.HaltRequest{Reason: "a story", Key: "once"}); err == nil {
			t.Fatal("the halt was acknowledged")
		}
	}
	voters[0].crashes()

	halt := voters[1].halt("once")
	voters[2].says(a1.Message(0), "retry halted")
	voters[2].resume(halt)
	voters[1].says(a1.Message(0), "valid cross-unsafe")
}

// Being in the log is not enough: a majority must know of a halt, or another validator might still answer without it.
func TestHaltIsNotAcknowledgedUntilAQuorumHasConfirmedIt(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	voters[0].launch(crashAt("mid-halt:pause"))
	start(voters[1:]...)
	voters[0].ready()
	acknowledged := make(chan error, 1)
	go func() {
		_, err := voters[0].admin.Halt(t.Context(), api.HaltRequest{Reason: "a story"})
		acknowledged <- err
	}()
	voters[0].logs("pause point reached")
	voters[0].pause()

	voters[1].kill()
	voters[2].kill()
	voters[0].wake()
	if <-acknowledged == nil {
		t.Error("the halt was acknowledged")
	}
}
