package cluster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// publishNotice has a validator apply all that is committed, as if that had a notice.
func (v *simulated) publishNotice() {
	v.apply(v.committed)
	v.replica.Notice.Store(Published{Number: 1, Index: v.committed, At: time.Now()})
	synctest.Wait()
}

func (v *simulated) mayPush() bool {
	ctx, cancel := context.WithTimeout(v.life, time.Millisecond)
	defer cancel()
	_, err := v.AwaitSpread(ctx, v.replica.Notice.Load())
	return err == nil
}

// acquainted returns voters that have just answered each other, and have then committed one more record.
func acquainted(t *testing.T, count int) []*simulated {
	w := newWorld(t, count)
	voters := w.validators[:count]
	for _, v := range voters {
		v.rejoin()
	}
	for _, v := range voters {
		v.Demand()
	}
	talk(voters...)
	w.committed++
	return voters
}

func TestAFollowerPushesANoticeWithNoRoundTripOfItsOwn(t *testing.T) {
	for _, count := range []int{3, 5} {
		synctest.Test(t, func(t *testing.T) {
			voters := acquainted(t, count)
			follower := voters[0]
			follower.publishNotice()
			for k, other := range voters[1 : count/2+1] {
				if follower.mayPush() {
					t.Fatalf("it pushes a notice that only %d of %d voters know of", k+1, count)
				}
				other.publishNotice()
				follower.hear(other.name)
			}
			if !follower.mayPush() {
				t.Errorf("it does not push a notice that most of %d voters have told it of", count)
			}
		})
	}
}

func TestAVoterThatIsRejoiningSpreadsNoNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := acquainted(t, 3)
		voters[1].admittedAt.Store(0)
		voters[0].publishNotice()
		voters[1].publishNotice()
		voters[1].Demand()
		voters[0].hear(voters[1].name)
		if voters[0].mayPush() {
			t.Error("a voter that has no mark was counted")
		}
	})
}

func TestAValidatorThatNoMajorityHasLatelyAnsweredPushesNoNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := acquainted(t, 3)
		voters[1].publishNotice()
		time.Sleep(2 * spreadAge)
		voters[0].publishNotice()
		voters[0].hear(voters[1].name)
		if voters[0].mayPush() {
			t.Error("it pushes on the word of a request that was held up")
		}
	})
}
