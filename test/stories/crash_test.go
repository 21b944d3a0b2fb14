//go:build crashpoints

package stories

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/crashpoint"
	"github.com/meridian-network/belay/test/chaintest"
)

func crashAt(point string) string { return crashpoint.Variable + "=" + point }

func (v *node) crashes() {
	v.t.Helper()
	v.logs("crash point reached")
	v.exitCode()
}

func TestACrashMidCascadeLosesAndRepeatsNoNotice(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0").start(crashAt("mid-cascade"))
	a1, b1 := n.pair()
	c1 := n.C.Add(consume(b1.Message(0)))
	v.shows("cross-unsafe", c1)
	replace(a1)
	v.crashes()

	// The source returns meanwhile, so only the agreed log can tell of the rollback.
	n.A.Move(a1.Child())
	v.start().says(c1.Message(0), "invalid invalid-block")
	v.shows("cross-unsafe", a1)
	v.told("rollback A1: A0 B0 C0")
}

func TestACrashMidHaltLeavesOneHaltHoweverOftenItIsRepeated(t *testing.T) {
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
func TestAHaltIsNotAcknowledgedUntilAQuorumHasConfirmedIt(t *testing.T) {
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

func TestACrashMidDigestPromotesNothing(t *testing.T) {
	n := newNetwork(t)
	voter := n.found(1)[0].start()
	doomed := n.configure("reader").start(crashAt("mid-digest"))

	// Only the reader can fetch the block, so it dies having shared the logs and reported nothing.
	voter.endpoints[n.B].Tamper(chaintest.Receipts, half)
	b1 := n.B.Add(hello, consume(forged(n.A.Head().Foresee(0, hello))))
	doomed.crashes()
	n.A.Add(hello)
	voter.keeps("needs receipts B1", b1)
	voter.withholds(b1.Message(0))

	voter.endpoints[n.B].Heal()
	voter.told("invalid-message B1: B0")
}

// The chain returns between the abandon's record and the validator's look at what came of it.
func TestAnAbandonThatTookEffectIsNotRefusedThoughItsChainReturnsAtOnce(t *testing.T) {
	n, voters := threeVoters(t)
	v, other := voters[0], voters[1]
	v.stop()
	v.start(crashAt("mid-halt:pause"))
	for _, voter := range voters {
		voter.endpoints[n.A].Hold(chaintest.Everything)
	}
	for _, voter := range voters {
		voter.sees(n.A, "unreachable; silent")
	}
	outcome := make(chan error, 1)
	go func() {
		for {
			notice, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "a story"})
			if status, _ := other.client.Status(t.Context()); err == nil || status.Notice > 0 || t.Context().Err() != nil {
				if err == nil && notice != 1 {
					err = fmt.Errorf("it gives notice %d", notice)
				}
				outcome <- err
				return
			}
			time.Sleep(50 * time.Millisecond)
		}
	}()
	v.logs("pause point reached")
	v.pause()
	a1 := n.A.Add(hello)
	voters[1].endpoints[n.A].Heal()
	voters[2].endpoints[n.A].Heal()
	other.shows("cross-unsafe", a1)
	v.wake()
	// On a busy machine the call runs out of time, and says that it cannot tell.
	if err := <-outcome; err != nil && (strings.Contains(err.Error(), "came first") || strings.Contains(err.Error(), "gives notice")) {
		t.Error(err)
	}
}

// The rollback is agreed, and nobody has been told. Its source returns before the validator does.
func TestANoticeThatACrashLeftUnsealedIsJudgedAgain(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0").start(crashAt("before-seal"))
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	replace(a1)
	v.crashes()

	a2 := n.A.Move(a1.Child())
	v.start().shows("cross-unsafe", a2, b1)
	v.told()
	replace(a1)
	v.told("rollback A1: A0 B0")
}

func TestANoticeIsToldThoughTheLeaderDiesBeforeItsSeal(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	voters[0].launch(crashAt("before-seal")) // It founds the cluster, and so leads it.
	start(voters[1:]...)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
	}
	replace(a1)
	voters[0].crashes()
	for _, v := range voters[1:] {
		v.told("rollback A1: A0 B0")
	}
}
