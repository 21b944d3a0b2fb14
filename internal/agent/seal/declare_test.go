package seal

import (
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/optest"
)

func sourceBlock(number uint64) api.Block {
	return api.Block{Number: number, Hash: common.Hash{byte(number)}}
}

// relayOf returns a transaction that names a message of each of some of the source's blocks.
func relayOf(numbers ...uint64) hexutil.Bytes {
	var claims []message.Claim
	for _, number := range numbers {
		claims = append(claims, messageOf(number).Claim())
	}
	return naming(message.AccessList(claims...))
}

// consumption has, by a transaction's bytes, the source blocks whose messages its receipt shows.
type consumption map[string][]uint64

// serveReceipts has the node give receipts in its head, and returns how many it has given. Belay knows the source's blocks.
func (r *rig) serveReceipts(consumed consumption) *atomic.Int64 {
	r.belay.With(func(s *script) {
		for number := range uint64(32) {
			s.Blocks[hexutil.EncodeUint64(number)] = api.BlockReport{Standing: api.Live, Block: sourceBlock(number)}
		}
	})
	served := new(atomic.Int64)
	r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if c.Method != "eth_getTransactionReceipt" {
			return next(c)
		}
		served.Add(1)
		logs := []any{}
		for encoded, numbers := range consumed {
			for _, number := range numbers {
				if topics, data := messageOf(number).Event(); crypto.Keccak256Hash([]byte(encoded)) == optest.Param[common.Hash](c, 0) {
					logs = append(logs, map[string]any{"address": message.Inbox, "topics": topics, "data": hexutil.Bytes(data)})
				}
			}
		}
		return map[string]any{"blockHash": r.execution.Head().Hash, "logs": logs}, nil
	})
	return served
}

// wantDeclared declares the oldest block that has been published. It must link to one of the source's, or to none for 0.
func (r *rig) wantDeclared(sealed api.Block, number uint64) {
	r.t.Helper()
	var want []api.Declaration
	if links := []api.ChainBlock{{ChainID: source, Block: sourceBlock(number)}}; number > 0 {
		want = []api.Declaration{{Block: sealed, Links: links, NextNotice: 1}}
	}
	must(r.t, r.guard.declare(r.t.Context(), <-r.guard.published))
	r.belay.With(func(s *script) {
		got := slices.CompactFunc(s.Declared, func(a, b api.Declaration) bool { return reflect.DeepEqual(a, b) })
		if !reflect.DeepEqual(got, want) {
			r.t.Errorf("the agent declared %+v, want %+v", got, want)
		}
	})
}

func TestALinkIsTheHighestBlockThatAReceiptShows(t *testing.T) {
	low, middle, high := relayOf(5), relayOf(8), consumer
	for name, c := range map[string]struct {
		consumed       consumption
		link, receipts uint64
	}{
		"all is consumed":               {consumption{string(low): {5}, string(middle): {8}, string(high): {10, 11}}, 11, 1},
		"the highest is only named":     {consumption{string(middle): {8}, string(high): {10}}, 10, 1},
		"the highest's relay reverts":   {consumption{string(low): {5}, string(middle): {8}}, 8, 2},
		"nothing is consumed":           {consumption{}, 0, 3},
		"a log that nobody has checked": {consumption{string(low): {5}, string(high): {20}}, 5, 3},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, time.Hour, low, high, middle)
			served := r.serveReceipts(c.consumed)
			if r.wantDeclared(r.wantSealed(low, high, middle), c.link); served.Load() != int64(c.receipts) {
				t.Errorf("it read %d receipts, want %d", served.Load(), c.receipts)
			}
		})
	}
}

func TestRelaysThatRevertCostOnlyAFewReceipts(t *testing.T) {
	var relays []hexutil.Bytes
	for number := range uint64(30) {
		relays = append(relays, relayOf(number))
	}
	r := newRig(t, time.Hour, relays...)
	served := r.serveReceipts(nil)
	if r.wantDeclared(r.wantSealed(relays...), 0); served.Load() != receiptsPerSource {
		t.Errorf("it read %d receipts", served.Load())
	}
}

func TestNothingIsDeclaredIfItsSourceFallsMeanwhile(t *testing.T) {
	r := newRig(t, time.Hour, consumer)
	r.serveReceipts(consumption{string(consumer): {10}})
	sealed := r.wantSealed(consumer)
	r.before("belay_block", func(s *script) { s.Notify() })
	r.wantDeclared(sealed, 0)
}

// A transaction that reverted in the block may have succeeded in one that has taken its place.
func TestAReceiptOfAnotherBlockBearsOutNoLink(t *testing.T) {
	r := newRig(t, time.Hour, consumer)
	r.serveReceipts(consumption{string(consumer): {10}})
	sealed := r.wantSealed(consumer)
	r.wantSealed(consumer)
	r.wantDeclared(sealed, 0)
}

func TestARevokedKeyShowsInTheStatus(t *testing.T) {
	r := newRig(t, time.Hour, consumer)
	r.serveReceipts(consumption{string(consumer): {10}})
	r.wantSealed(consumer)
	r.belay.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if c.Method == "belay_declareLinks" {
			return nil, &api.Error{Code: api.CodeUnauthorized, Message: "no"}
		}
		return next(c)
	})
	err := r.guard.declare(t.Context(), <-r.guard.published)
	var status agentlink.Status
	if r.guard.Report(&status); len(status.Troubles) != 1 {
		t.Errorf("after %v, the troubles are %q", err, status.Troubles)
	}
}
