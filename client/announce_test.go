package client_test

import (
	"math"
	"sync"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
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
