package stories

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

func haltsAtTwoBlocks(v *node) { v.config.AutoHalt.CascadeBlocks = 2 }

// The voters are far apart, so that the halt's record follows the notice by some time.
func TestHalt_NoCheckIsValidBetweenANoticeAndItsAutomaticHalt(t *testing.T) {
	wantNoneValidBeforeTheHalt(t, 3)
}

func TestHalt_AVoterWithLaxerLimitsSaysNoValidBeforeTheAutomaticHalt(t *testing.T) {
	wantNoneValidBeforeTheHalt(t, 1)
}

func TestHalt_TheLimitsAreLoosenedOnceNoVoterHasThem(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	strict, v := voters[0], voters[1]
	haltsAtTwoBlocks(strict)
	start(voters...)
	differ := func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool { return t.Kind == api.TroubleSettingsDiffer })
	}
	waitFor(t, "the difference", differ)
	strict.stop()
	if time.Sleep(3 * time.Second); !differ() {
		t.Error("the limits were loosened while their voter was down")
	}
	strict.config.AutoHalt = config.AutoHalt{}
	strict.start()
	waitFor(t, "the limits to go", func() bool { return !differ() })
	a, b := n.pair()
	v.shows("cross-unsafe", b)
	replace(a)
	v.shows("invalid", b)
	v.says(n.C.Add(hello).Message(0), "valid cross-unsafe")
}

// wantNoneValidBeforeTheHalt gives the limits to some of three voters.
func wantNoneValidBeforeTheHalt(t *testing.T, strict int) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	for _, v := range voters[:strict] {
		haltsAtTwoBlocks(v)
	}
	start(voters...)
	between.slow(20*time.Millisecond, voters[0], voters[1:]...)
	between.slow(20*time.Millisecond, voters[1], voters[2])
	v, c1 := voters[0], n.C.Add(hello)
	for round := range uint64(20) {
		a, b := n.pair()
		v.shows("cross-unsafe", b)
		v.says(c1.Message(0), "valid cross-unsafe")
		replace(a)
		var asking sync.WaitGroup
		for _, v := range slices.Repeat(voters, 2) {
			asking.Go(func() {
				for began := time.Now(); time.Since(began) < patience; {
					answer, _ := v.client.Check(t.Context(), checkOf(c1.Message(0), api.CrossUnsafe))
					if answer.Verdict == api.Valid && uint64(answer.Notice) > round {
						t.Error("a check is valid after the notice that calls for a halt")
					} else if answer.Reason == api.ReasonHalted {
						return
					}
				}
			})
		}
		if asking.Wait(); t.Failed() {
			return
		}
		v.shows("cross-unsafe", replace(b))
		waitFor(t, "the halt", func() bool { return len(v.status().Halts) > 0 })
		v.resumeEveryHalt()
	}
}

// The credential halts an idle route, under a key such as the automatic halts have.
func TestHalt_NoCallersKeyTurnsTheAutomaticHaltOff(t *testing.T) {
	eachCase(t, []string{"control", "auto-halt-notice-", "auto-halt-notice-1"}, func(t *testing.T, key string) {
		n, v := alone(t, haltsAtTwoBlocks, withOnCall)
		request := api.HaltRequest{Reason: "a story", From: n.C.ID, To: n.C.ID, Key: key}
		if halt, err := v.adminWith(onCallSecret).Halt(t.Context(), request); err == nil && strings.HasSuffix(key, "1") {
			v.resume(api.ResumeRequest{Halt: hexutil.Uint64(halt)})
		}
		kept := n.A.Add(hello)
		a2, b1 := n.pair()
		v.shows("cross-unsafe", b1)
		replace(a2)
		check := checkOf(kept.Message(0), api.CrossUnsafe)
		check.Executing.ChainID = n.B.ID
		inTime(t, "a cascade has reached the limit", func() (string, bool) {
			got := v.ask(check)
			return "a check gets " + got, got == "retry halted"
		})
	})
}

func TestHalt_EachTurnBetweenTwoBranchesCountsAsARollback(t *testing.T) {
	n, v := alone(t, func(v *node) { v.config.AutoHalt = config.AutoHalt{Rollbacks: 3, Within: time.Hour} })
	one := n.A.Add(hello)
	other := one.Parent.Child(hello)
	for _, head := range []*block{one, other, one, other} {
		v.shows("cross-unsafe", n.A.Move(head.Child()))
	}
	inTime(t, "three rollbacks", func() (string, bool) { return "there is no halt", len(v.status().Halts) == 1 })
}

func TestHalt_ALateConsumerOfARollbackHaltsNoSecondTime(t *testing.T) {
	n, v := alone(t, func(v *node) { v.config.AutoHalt = config.AutoHalt{Rollbacks: 1, Within: time.Hour} })
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	replace(a1)
	waitFor(t, "the halt", func() bool { return len(v.status().Halts) == 1 })
	v.resumeEveryHalt()
	v.shows("invalid", n.B.Add(consume(a1.Message(0))))
	neverFor(t, time.Second, "the count of halts", "1", func() string { return strconv.Itoa(len(v.status().Halts)) })
}

// dropsInTwoNotices has A drop three blocks for a rival that gets its child only once the upper two have fallen.
func (v *node) dropsInTwoNotices() {
	blocks := grow(v.A, 3)
	v.shows("cross-unsafe", blocks[2])
	v.A.Pause()
	rival := replace(blocks[0])
	v.told("rollback A2: A1")
	v.A.Move(rival.Child())
	v.told("rollback A2: A1", "rollback A1: A0")
}

func TestHalt_ARollbackThatComesInTwoNoticesCountsOnce(t *testing.T) {
	n, v := alone(t, func(v *node) { v.config.AutoHalt = config.AutoHalt{Rollbacks: 2, Within: time.Hour} })
	v.dropsInTwoNotices()
	v.says(n.C.Add(hello).Message(0), "valid cross-unsafe")
}

func TestHalt_ACascadeThatComesInTwoNoticesIsAddedUp(t *testing.T) {
	n, v := alone(t, func(v *node) { v.config.AutoHalt.CascadeBlocks = 3 })
	v.dropsInTwoNotices()
	v.says(n.C.Add(hello).Message(0), "retry halted")
}
