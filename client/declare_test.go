package client_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

func TestADraftDeclaresOnlyABlockThatHasAllItsHighestMessages(t *testing.T) {
	belay := startCluster(t, 1).connect(t, client.Options{})
	from := func(number uint64, hash byte) api.ChainBlock {
		return api.ChainBlock{ChainID: message.ChainIDFromUint64(2), Block: api.Block{Number: number, Hash: common.Hash{hash}}}
	}
	for _, c := range []struct{ sources, want []api.ChainBlock }{
		{[]api.ChainBlock{from(7, 1), from(7, 2), from(7, 1)}, nil},
		{[]api.ChainBlock{from(7, 1), from(8, 0)}, nil},
		{[]api.ChainBlock{from(7, 1), from(7, 2), from(8, 3), from(8, 3), from(7, 4)}, []api.ChainBlock{from(8, 3)}},
	} {
		draft := client.Draft{ChainID: rpctest.Chain}
		for _, source := range c.sources {
			draft.Add(source, api.Answer{})
		}
		got := belay.BeforeSeal(t.Context(), draft).Declaration(*rpctest.Block(9))
		if !slices.Equal(got.Links, c.want) || int(got.Messages) != len(c.sources) {
			t.Errorf("%v gives %+v, want the links %v", c.sources, got, c.want)
		}
	}
}
