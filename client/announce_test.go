package client_test

import (
	"context"
	"math"
	"sync"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

// announceAs announces a block, and demands that it falls under a given number.
func announceAs(t *testing.T, belay *client.Client, block, number uint64) {
	t.Helper()
	dropped := *rpctest.Block(block)
	reply, err := belay.Announce(t.Context(), rpctest.Chain, client.Rewind{First: dropped, Last: dropped, Unsent: true})
	if err != nil || reply.Outcome != api.OutcomeRolledBack || uint64(reply.LastAnnouncement) != number {
		t.Fatalf("got %+v, %v; want number %d", reply, err, number)
	}
}

func (v *validator) hearsAnother(t *testing.T, number uint64) {
	_, err := v.AnnounceRewind(t.Context(), rpctest.Chain, api.Announcement{Number: number})
	must(t, err)
}

func TestAnnouncementsAreNumberedAcrossRestartsAndRestores(t *testing.T) {
	cluster := startCluster(t, 1)
	v, options := cluster.validators[0], client.Options{Key: rpctest.SequencerKey}
	belay := cluster.connect(t, options)
	announceAs(t, belay, 90, 1)
	announceAs(t, belay, 90, 2)
	if !v.Announced().Unsent {
		t.Error("unsent was lost")
	}

	restarted := cluster.connect(t, options)
	announceAs(t, restarted, 90, 3)
	v.hearsAnother(t, 4) // A call that was given up arrives after all.
	announceAs(t, restarted, 91, 5)

	v.unknownGates.Store(1)
	withoutGate := cluster.connect(t, options)
	announceAs(t, withoutGate, 92, 6)

	v.ForgetAnnouncements()
	announceAs(t, withoutGate, 93, 7)

	v.hearsAnother(t, math.MaxUint64)
	if belay.AnnounceRewind(t.Context(), rpctest.Chain, *rpctest.Block(94), *rpctest.Block(94)) == nil {
		t.Error("an announcement succeeded with no number left")
	}
}

func TestAnnouncementsMadeTogetherEachCountOnce(t *testing.T) {
	cluster := startCluster(t, 3)
	belay := cluster.connect(t, client.Options{Key: rpctest.SequencerKey})
	var calls sync.WaitGroup
	for number := range uint64(8) {
		calls.Go(func() {
			dropped := *rpctest.Block(90 + number)
			if err := belay.AnnounceRewind(t.Context(), rpctest.Chain, dropped, dropped); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	if notices, _ := cluster.Notices(t.Context(), 0); len(notices) != 8 || cluster.Announced().Number != 8 {
		t.Errorf("there are %d notices, and the last announcement is %+v", len(notices), cluster.Announced())
	}
}

// AnnounceRewind is held up while the validator is paused.
func (v *validator) AnnounceRewind(
	ctx context.Context, chain message.ChainID, a api.Announcement,
) (api.AnnounceReply, error) {
	v.announcements.Add(1)
	v.wait()
	return v.Backend.AnnounceRewind(ctx, chain, a)
}

func TestAnAnnouncementGoesOnPastTwoPausedValidators(t *testing.T) {
	cluster := startCluster(t, 5)
	belay := cluster.connect(t, client.Options{Key: rpctest.SequencerKey})
	announceAs(t, belay, 90, 1)
	cluster.validators[0].pause(t)
	cluster.validators[1].pause(t)
	announceAs(t, belay, 91, 2)
}

func TestBlocksAreUnsentOnlyAboveAllThatTheBatcherMayHaveRead(t *testing.T) {
	sent := client.NewSentBlocks(5)
	unsentFrom := func(first uint64) bool { return sent.AfterDrop(*rpctest.Block(first), *rpctest.Block(9)).Unsent }
	if unsentFrom(5) || !unsentFrom(6) {
		t.Error("the head at the start is not the limit")
	}
	sent.BeforeRead(7)
	sent.BeforeRead(6)
	if unsentFrom(7) || !unsentFrom(8) {
		t.Error("the highest block read is not the limit")
	}
}

// The first validator answers at once, so nothing but a copy that went out with the call can reach a second.
func TestAnAnnouncementGoesToTwoValidatorsAtOnce(t *testing.T) {
	cluster := startCluster(t, 2)
	belay := cluster.connect(t, client.Options{Key: rpctest.SequencerKey})
	announceAs(t, belay, 90, 1)
	belay.Close()
	for k, v := range cluster.validators {
		if got := v.announcements.Load(); got != 1 {
			t.Errorf("validator %d got %d copies", k, got)
		}
	}
}
