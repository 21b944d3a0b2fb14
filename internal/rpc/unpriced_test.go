package rpc_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

// These attacks cost the validator far more than their requests and replies are long.

// laborious takes a while over each exposure, and adds up those whiles.
type laborious struct {
	rpctest.Backend
	worked atomic.Int64
}

func (b *laborious) Exposure(context.Context, message.ChainID, uint64) (api.Exposure, error) {
	const takes = 10 * time.Millisecond
	time.Sleep(takes)
	b.worked.Add(int64(takes))
	return api.Exposure{}, nil
}

func TestExposuresTakeNoMoreThanThePublicsCores(t *testing.T) {
	t.Parallel()
	takeNoMoreThanThePublicsCores(t, callOf("belay_exposure", `"901","0x1"`))
}

func TestLookupsTakeNoMoreThanThePublicsCores(t *testing.T) {
	t.Parallel()
	takeNoMoreThanThePublicsCores(t, callOf("belay_transaction", `"901","`+common.Hash{}.Hex()+`"`))
}

func takeNoMoreThanThePublicsCores(t *testing.T, call string) {
	const cores, allowedAhead = 0.25, 20 * time.Millisecond
	backend := new(laborious)
	door, began := open(t, rpc.New(backend, rpc.Options{Limits: rpc.Limits{PublicCores: cores}})), time.Now()
	var clients sync.WaitGroup
	for range 32 {
		clients.Go(func() { overHTTP(t, door.URL, nil, call) })
	}
	clients.Wait()
	worked, allowed := time.Duration(backend.worked.Load()), time.Duration(cores*float64(time.Since(began)))+allowedAhead
	if worked == 0 || worked > allowed {
		t.Errorf("they took %v, where %v is allowed", worked, allowed)
	}
}

// Transaction takes as long, to read from a node.
func (b *laborious) Transaction(ctx context.Context, _ message.ChainID, _ common.Hash, _ api.TransactionOptions) (api.TransactionReport, error) {
	return api.TransactionReport{}, admit.Lookup(ctx, b, func() { _, _ = b.Exposure(ctx, message.ChainID{}, 0) })
}

func TestASequencerCannotFillTheAgreedLogWithAnnouncements(t *testing.T) {
	t.Parallel()
	const perSecond = 50
	const block = `{"number":"0x9","hash":"0x0000000000000000000000000000000000000000000000000000000000000009"}`
	door, began := open(t, rpctest.NewServer(new(rpctest.Backend))), time.Now()
	reply := overHTTP(t, door.URL, keyed(rpctest.SequencerKey), batchOf(1000, callOf("belay_announceRewind", `"901",`+block+","+block+`,{"number":"0x1"}`)))
	taken, allowed := strings.Count(reply, `"outcome"`), perSecond*(1+time.Since(began).Seconds())
	if taken < perSecond || float64(taken) > allowed || taken+strings.Count(reply, "-321401") != 1000 {
		t.Errorf("%d were taken, where %.0f are allowed, and the rest should get retry: %.200s", taken, allowed, reply)
	}
}
