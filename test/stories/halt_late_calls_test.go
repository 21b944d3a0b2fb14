package stories

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

func TestHalt_ADelayedResumeLeavesANewerHaltInForce(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	first := v.halt("first")
	v.resume(first)
	v.says(a1.Message(0), "valid cross-unsafe")

	v.halt("second")
	v.resume(first)
	v.says(a1.Message(0), "retry halted")
}

// The client asks the next validator by itself, and reports nothing wrong.
func TestHaltThatWasHedgedDoesNotComeBackAfterItsResume(t *testing.T) {
	_, voters := threeVoters(t)
	sleeper, awake := follower(voters)
	admin := adminOf(sleeper, awake[0], awake[1])
	sleeper.pause()
	number, err := admin.Halt(t.Context(), api.HaltRequest{Reason: "a drill"})
	must(t, err)
	awake[0].resume(api.ResumeRequest{Halt: hexutil.Uint64(number)})
	sleeper.wakeAndSettle()
	if halts := awake[0].status().Halts; len(halts) > 0 {
		t.Fatalf("halt %d was resumed, and the one call has now begun %+v", number, halts)
	}
}

// In these stories an operator's request arrives long after it was sent.

// The key is the operator's own, and has been used before.
func TestHalt_AHedgedHaltWithAnOldKeyDoesNotComeBackAfterItsResume(t *testing.T) {
	_, voters := threeVoters(t)
	sleeper, awake := follower(voters)
	awake[0].resume(awake[0].halt("drill"))
	sleeper.pause()
	number, err := adminOf(sleeper, awake[0], awake[1]).Halt(t.Context(), api.HaltRequest{Key: "drill"})
	must(t, err)
	awake[0].resume(api.ResumeRequest{Halt: hexutil.Uint64(number)})
	sleeper.wakeAndSettle()
	if halts := awake[0].status().Halts; len(halts) > 0 {
		t.Fatalf("every halt was resumed, and now there is %+v", halts)
	}
}

// A proxy keeps a copy of each request for as long as it likes.
func TestHalt_ACopyOfAHaltOrARevocationDoesNothing(t *testing.T) {
	n, v := alone(t)
	halt := api.HaltRequest{Reason: "a drill", Key: "drill", After: new(hexutil.Uint64(0))}
	var first, second hexutil.Uint64
	must(t, v.admin.Call(t.Context(), &first, "admin_halt", halt))
	if must(t, v.admin.Call(t.Context(), &second, "admin_halt", halt)); second != first {
		t.Errorf("halt %d is in force, and a copy began halt %d", first, second)
	}
	v.resume(api.ResumeRequest{Halt: first})
	wantCode(t, v.admin.Call(t.Context(), nil, "admin_halt", halt), api.CodeRefused)
	if halts := v.status().Halts; len(halts) > 0 {
		t.Errorf("a copy began %+v", halts)
	}

	v.issueKey("sequencer", n.A.ID)
	keys, err := v.admin.Keys(t.Context())
	must(t, err)
	revocation := api.KeyRequest{Name: "sequencer", Hash: keys[0].Hash}
	must(t, v.admin.Call(t.Context(), nil, "admin_revokeKey", revocation))
	v.issueKey("sequencer", n.A.ID)
	must(t, v.admin.Call(t.Context(), nil, "admin_revokeKey", revocation))
	keys, err = v.admin.Keys(t.Context())
	if must(t, err); keys[0].Revoked == nil || keys[1].Revoked != nil {
		t.Errorf("only the first key was to be revoked, of %+v", keys)
	}
}

// The operator is told that the validator did not answer, and so has every reason to go on without it.
func TestHalt_AChangeThatWasGivenUpIsNotMadeWhenItsValidatorWakes(t *testing.T) {
	n, v := alone(t)
	v.shows("cross-unsafe", n.A.Add(hello))
	v.halt("an incident")
	v.pause()
	giveUp := func(method string, params ...any) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		if v.admin.Call(ctx, nil, method, params...) == nil {
			t.Fatalf("a paused validator answered %s", method)
		}
	}
	for range 20 {
		giveUp("admin_setFailsafeEnabled", false)
		giveUp("admin_issueKey", api.KeyRequest{Name: "gateway"})
		giveUp("admin_abandonChain", api.AbandonRequest{ChainID: n.A.ID, Reason: "too late", Force: true})
	}
	v.wakeAndSettle()
	keys, err := v.admin.Keys(t.Context())
	must(t, err)
	if status := v.status(); len(status.Halts) != 1 || status.Notice != 0 || len(keys) > 0 {
		t.Errorf("there are now %d halts, %d notices and %d keys", len(status.Halts), status.Notice, len(keys))
	}
}

// A runbook, a script or a shell's history may still hold `belay resume 2`.
func TestHalt_AResumeOfALostHaltLiftsNoHaltOfARestoredCluster(t *testing.T) {
	_, v := alone(t)
	v.resume(v.halt("a drill"))
	restore := v.backUp()
	lost := []api.ResumeRequest{v.halt("one"), v.halt("another")}
	for range 2 { // The halts of the first restore are lost in the second.
		restore()
		v.confirm()
		v.halt("after the restore")
		for _, saved := range lost {
			wantCode(t, v.admin.Resume(t.Context(), saved), api.CodeRefused)
		}
		halts := v.status().Halts
		if len(halts) != 2 {
			t.Fatalf("the restore's halt and one more are to be in force, and not %+v", halts)
		}
		for _, halt := range halts {
			lost = append(lost, api.ResumeRequest{Halt: halt.Number})
		}
	}
	v.resume(lost[len(lost)-1])
	v.resume(lost[len(lost)-2])
	if halts := v.status().Halts; len(halts) > 0 {
		t.Errorf("%+v cannot be resumed", halts)
	}
}

// No disk remembers the first halt, so the second must not be given the next number.
func TestHalt_AResumeOfALostHaltLiftsNoOtherAfterEveryDiskWentBack(t *testing.T) {
	_, v := alone(t)
	v.status()
	v.kill()
	putBack := keepDisks(t, v)
	saved := v.start().halt("a drill")
	v.kill()
	putBack()
	v.start().halt("an incident")
	err := v.admin.Resume(t.Context(), saved)
	if len(v.status().Halts) == 0 {
		t.Errorf("the resume of a lost halt lifted another, and gave %v", err)
	}
}

// The machine is as it was before its first start, so this is a new cluster.
func TestHalt_AResumeOfALostHaltLiftsNoOtherThoughNothingShowsThatTheClusterHasRun(t *testing.T) {
	_, v := alone(t)
	saved := v.halt("a drill")
	v.kill()
	for _, path := range []string{v.config.DataDir, v.configPath + ".memory", v.configPath + ".memory.counts"} {
		must(t, os.RemoveAll(path))
	}
	v.start().halt("an incident")
	err := v.admin.Resume(t.Context(), saved)
	if len(v.status().Halts) == 0 {
		t.Errorf("the resume of a lost halt lifted another, and gave %v", err)
	}
}

// A call that lifts the failsafe has read its halt, and that resume is held up. The failsafe is set again before it arrives.
func TestHalt_AFailsafeThatWasSetAgainIsNotLiftedByAnEarlierCall(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.says(a1.Message(0), "valid cross-unsafe")
	must(t, v.admin.Call(t.Context(), nil, "admin_setFailsafeEnabled", true))
	late := api.ResumeRequest{Halt: v.status().Halt.Number}
	must(t, v.admin.Call(t.Context(), nil, "admin_setFailsafeEnabled", true))
	v.resume(late)
	if got := v.ask(checkOf(a1.Message(0), api.CrossUnsafe)); got != "retry halted" {
		t.Fatalf("after the failsafe was acknowledged, a check is %s", got)
	}
	v.resumeEveryHalt()
	v.says(a1.Message(0), "valid cross-unsafe")
}

// The client sends a halt to a second validator if the first is slow. Admin.Halt says that it begins at most one.
func TestHaltThatWaitedAtAPausedValidatorDoesNotUndoItsResume(t *testing.T) {
	n, voters := threeVoters(t)
	a1 := n.A.Add(hello)
	voters[0].says(a1.Message(0), "valid cross-unsafe")
	secret, err := client.ReadSecret(voters[0].config.JWTSecretFile)
	must(t, err)
	admin, err := newAdmin([]string{"http://" + voters[0].config.Listen.Admin, "http://" + voters[1].config.Listen.Admin}, secret)
	must(t, err)
	defer admin.Close()

	voters[0].pause()
	number, err := admin.Halt(t.Context(), api.HaltRequest{Reason: "a drill"})
	must(t, err)
	voters[1].resume(api.ResumeRequest{Halt: hexutil.Uint64(number)})
	voters[0].wake()
	voters[0].ready()
	time.Sleep(3 * time.Second)
	if halts := voters[1].status().Halts; len(halts) > 0 {
		t.Errorf("halt %d was acknowledged and resumed, and now halt %d is in force: %q", number, halts[0].Number, halts[0].Reason)
	}
}
