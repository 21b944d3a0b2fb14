package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

var flapping = message.ChainIDFromUint64(4)

func fallOf(chain message.ChainID, first uint64) api.Fall {
	return api.Fall{ChainID: chain, FirstReplaced: rpctest.Block(first), RebuildOn: rpctest.Block(first - 1)}
}

func TestASequencerGetsOnlyItsOwnPartOfEachNotice(t *testing.T) {
	cluster := startCluster(t, 2)
	cluster.Publish(fallOf(flapping, 7))
	cluster.Publish(fallOf(flapping, 7), fallOf(rpctest.Chain, 99))
	ctx, stop := context.WithCancel(t.Context())
	var got []api.Notice
	err := cluster.connect(t, client.Options{}).FollowChain(ctx, rpctest.Chain, 0, func(notice api.Notice) {
		if got = append(got, notice); len(got) == 2 {
			stop()
		}
	})
	if !errors.Is(err, context.Canceled) || len(got[0].Chains) != 0 || len(got[1].Chains) != 1 || got[1].Chains[0].ChainID != rpctest.Chain {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestARebuildIsHeardThoughAFlappingChainPushedOutItsNotice(t *testing.T) {
	cluster := startCluster(t, 1)
	cluster.Owe(&api.Rebuild{FirstReplaced: *rpctest.Block(99)})
	ctx, stop := context.WithCancel(t.Context())
	// Each rebuild is followed by the next: first among notices that are lost at once, then in one that is kept.
	err := cluster.connect(t, client.Options{}).FollowRebuilds(ctx, rpctest.Chain, func(rebuild api.Rebuild) {
		switch rebuild.FirstReplaced.Number {
		case 99:
			cluster.Publish(fallOf(rpctest.Chain, 98))
			cluster.Owe(&api.Rebuild{FirstReplaced: *rpctest.Block(98)})
			cluster.Publish(fallOf(flapping, 7))
			cluster.Forget(1)
		case 98:
			cluster.Publish(fallOf(flapping, 7), fallOf(rpctest.Chain, 97))
		case 97:
			stop()
		default:
			t.Errorf("told to do %+v", rebuild)
		}
	})
	if !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

func TestASequencerThatCannotSayWhatIsOnItsBranchIsToldToRebuildOnce(t *testing.T) {
	cluster := startCluster(t, 1)
	belay := cluster.connect(t, client.Options{})
	for _, first := range []uint64{99, 98} {
		cluster.Owe(&api.Rebuild{FirstReplaced: *rpctest.Block(first)})
		for _, want := range []client.Action{client.Rebuild, client.Seal} {
			if d := belay.BeforeSeal(t.Context(), client.Draft{ChainID: rpctest.Chain}); d.Action != want {
				t.Errorf("got %v, want %v", d.Action, want)
			}
		}
	}
}
