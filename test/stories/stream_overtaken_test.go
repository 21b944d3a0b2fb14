package stories

import (
	"testing"

	"github.com/meridian-network/belay/api"
)

func TestStream_AnApplyThatANoticeOvertakesIsFollowedByItsUndo(t *testing.T) {
	n, voters := threeVoters(t)
	a0, slowed, other := n.A.Head(), voters[0], voters[1]
	f, thawed := &blockFollower{t: t}, make(chan struct{})
	a1, a2 := n.A.Add(hello), n.A.Add(hello)
	slowed.shows("cross-unsafe", a2)
	go clientOf(t, slowed).FollowBlocks(t.Context(), streamAfter(a0, api.CrossUnsafe), func(event api.BlockEvent) error { //nolint:errcheck // It ends with the story.
		f.note(eventsInWords(n.A, event)...)
		if event.Block == a1.Block {
			select {
			case <-thawed:
			case <-t.Context().Done():
			}
		}
		return nil
	})
	f.gets(a1)

	other.voids(a1)
	close(thawed)
	f.gets(a2, undoTo(a0, 1))
}

func TestStream_AFollowerThatComesAfterANoticeAppliesNothingThatItUndid(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	start(voters...)
	voters = leaderFirst(voters)
	a0, leader, behind := n.A.Head(), voters[0], voters[2]
	early := followBlocks(t, a0, api.CrossUnsafe, behind) // It keeps that validator's view fresh.
	a1 := n.A.Add(hello)
	early.gets(a1)

	between.sever(behind, leader)
	between.sever(behind, voters[1])
	leader.voids(a1)
	late := followBlocks(t, a0, api.CrossUnsafe, behind)
	eventually(t, "the page of the validator that is behind", "retry", func() string { return behind.page(streamAfter(a0, api.CrossUnsafe)) })
	between.mend(behind, leader)
	between.mend(behind, voters[1])
	early.gets(undoTo(a0, 1))
	rival := replace(a1)
	late.gets(rival)
}

// voids returns once the validator shows the block invalid.
func (v *node) voids(b *block) {
	v.t.Helper()
	succeeds(v.t, "the void", func() error {
		_, err := v.admin.VoidBlock(v.t.Context(), api.VoidRequest{ChainID: b.Chain.ID, Hash: b.Hash, Reason: "a story"})
		return err
	})
	v.shows("invalid", b)
}
