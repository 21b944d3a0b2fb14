package main

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/message"
)

// stock stands in for B's pool, Engine API and rollup node. Unlike those of test/optest, its blocks are the world's, so
// validators read them and the history has them.
type stock struct {
	*operator

	// The world's lock guards these.
	pool      []message.Message
	builtFrom map[*built]attributes // from which each block was built
	crashAt   string                // the step of a rebuild at which the agent is to be killed

	sequencing sync.Mutex // is held while a block is sealed, and guards the rest
	active     bool
	unsafe     *built // the rollup node keeps its own head until it is reset
}

// These are its namespaces, in the shape that go-ethereum's server wants.
type (
	stockEngine struct{ s *stock }
	stockRollup struct{ s *stock }
)

func (s *stock) serve(address string) {
	s.builtFrom = map[*built]attributes{}
	server, listener := rpc.NewServer(), must(net.Listen("tcp", address))
	engine, rollup := stockEngine{s}, stockRollup{s}
	for name, service := range map[string]any{"eth": engine, "engine": engine, "admin": rollup, "optimism": rollup} {
		must(0, server.RegisterName(name, service))
	}
	go func() { panic(http.Serve(listener, server)) }()
}

// reach kills the agent, if that is due, after a step has taken effect and before its reply.
func (s *stock) reach(step string) {
	var due bool
	if s.do(func() { due = s.crashAt == step }); due {
		s.down(agentOfB, wait(300*ms))
		s.do(func() { s.crashAt = "" })
	}
}

type forkchoice struct {
	HeadBlockHash      common.Hash `json:"headBlockHash"`
	FinalizedBlockHash common.Hash `json:"finalizedBlockHash"` // Only the sequencer gives one.
}

type attributes struct {
	Timestamp    hexutil.Uint64  `json:"timestamp"`
	PrevRandao   common.Hash     `json:"prevRandao"`
	FeeRecipient common.Address  `json:"suggestedFeeRecipient"`
	BeaconRoot   common.Hash     `json:"parentBeaconBlockRoot"`
	GasLimit     hexutil.Uint64  `json:"gasLimit"`
	Deposits     []hexutil.Bytes `json:"transactions"`
	NoTxPool     bool            `json:"noTxPool"`
}

// attributesOf returns what the sequencer asks of a block's child.
func attributesOf(parent *built, timestamp uint64) attributes {
	return attributes{
		Timestamp: hexutil.Uint64(timestamp), PrevRandao: parent.Hash, FeeRecipient: common.Address{0x42},
		BeaconRoot: common.Hash{0xbe}, GasLimit: 60e6, Deposits: []hexutil.Bytes{append([]byte{0x7e}, parent.Hash[:]...)},
	}
}

type payload struct {
	BlockHash    common.Hash     `json:"blockHash"`
	ParentHash   common.Hash     `json:"parentHash"`
	BlockNumber  hexutil.Uint64  `json:"blockNumber"`
	Timestamp    hexutil.Uint64  `json:"timestamp"`
	Transactions []hexutil.Bytes `json:"transactions"`
}

func payloadOf(b *built) payload {
	p := payload{b.Hash, b.parent.Hash, hexutil.Uint64(b.Number), hexutil.Uint64(b.time), attributesOf(b.parent, b.time).Deposits}
	for _, m := range b.consumed {
		list := types.AccessList{{Address: message.Inbox, StorageKeys: message.AccessList(m.Claim())}}
		p.Transactions = append(p.Transactions, must(types.NewTx(&types.AccessListTx{AccessList: list}).MarshalBinary()))
	}
	return p
}

// expectOnlyDeposits compares a block that the agent had built with the one that the sequencer had asked for.
func (s *stock) expectOnlyDeposits(rule string, b, parent *built, timestamp uint64) {
	want := attributesOf(parent, timestamp)
	want.NoTxPool = true
	got := fmt.Sprint(b.parent.Block, s.builtFrom[b])
	s.expect(rule, fmt.Sprint("the making of ", b.Block), got, fmt.Sprint(parent.Block, want))
}

func (s *stock) find(hash common.Hash) (b *built) {
	s.do(func() { b = s.blocks[hash] })
	return b
}

// dress gives a header the fields of its attributes, and those that come before them since Cancun.
func (s *stock) dress(h *types.Header) {
	a := attributesOf(s.blocks[h.ParentHash], h.Time)
	h.MixDigest, h.Coinbase, h.GasLimit, h.ParentBeaconRoot = a.PrevRandao, a.FeeRecipient, uint64(a.GasLimit), &a.BeaconRoot
	h.BaseFee, h.WithdrawalsHash, h.BlobGasUsed, h.ExcessBlobGas = common.Big0, &types.EmptyWithdrawalsHash, new(uint64), new(uint64)
	h.Extra = h.Extra[max(0, len(h.Extra)-8):] // Any more would be read as fee parameters.
}

func headerOf(b *built) *types.Header {
	if b == nil {
		return nil
	}
	return b.header
}

func (stockEngine) ExchangeCapabilities(methods []string) []string { return methods }

var accepted = map[string]string{"status": "VALID"}

func (e stockEngine) GetBlockByHash(hash common.Hash, _ bool) any { return headerOf(e.s.find(hash)) }

func (e stockEngine) GetBlockByNumber(number rpc.BlockNumber, _ bool) any {
	var head, posted *built
	e.s.do(func() { head, posted = e.s.B.head, e.s.B.posted })
	switch {
	case number == rpc.LatestBlockNumber:
		return headerOf(head)
	case number == rpc.FinalizedBlockNumber:
		return nil
	case number < 0:
		return headerOf(posted)
	case uint64(number) > head.Number:
		return nil
	}
	return headerOf(head.below(int(head.Number) - int(number)))
}

func (e stockEngine) GetPayloadBodiesByHashV1(hashes []common.Hash) []payload {
	return []payload{payloadOf(e.s.find(hashes[0]))}
}

// GetPayloadV3 takes a payload's ID, which is its block's hash.
func (e stockEngine) GetPayloadV3(id common.Hash) any {
	return map[string]payload{"executionPayload": payloadOf(e.s.find(id))}
}

func (stockEngine) NewPayloadV3(payload, []common.Hash, common.Hash) any { return accepted }

func (e stockEngine) ForkchoiceUpdatedV3(choice forkchoice, a *attributes) any {
	s, head, reply := e.s, e.s.find(choice.HeadBlockHash), map[string]any{"payloadStatus": accepted}
	step := "none"
	s.do(func() {
		byAgent := choice.FinalizedBlockHash == common.Hash{}
		if a != nil {
			if reply["payloadId"] = s.buildOn(head, *a).Hash; head != s.B.head {
				step = "build"
			}
		} else if byAgent && !s.B.head.covers(head) {
			s.adopt(head)
			step = "adopt"
		}
	})
	s.reach(step)
	return reply
}

func (s *stock) buildOn(parent *built, a attributes) *built {
	pooled := s.pool
	if a.NoTxPool {
		pooled = nil
	}
	s.B.like, _ = s.B.draft(uint64(a.Timestamp))
	b := s.build(s.B, parent, pooled)
	s.builtFrom[b] = a
	return b
}

func (s *stock) adopt(b *built) {
	first := s.B.head.below(int(s.B.head.Number) - int(b.Number))
	s.expectOnlyDeposits(ruleObeys, b, first.parent, first.time)
	s.write(deed{Do: replaced, Sent: history.Now(), Block: &first.Block})
	s.rewind(s.B, first, b.parent)
	s.move(s.B, b, history.Publish)
}

// change makes one of the agent's changes to the rollup node, between two blocks.
func (r stockRollup) change(step string, f func()) {
	r.s.sequencing.Lock()
	f()
	r.s.sequencing.Unlock()
	r.s.reach(step)
}

func (r stockRollup) SequencerActive() (active bool) {
	r.change("none", func() { active = r.s.active })
	return active
}

func (r stockRollup) StopSequencer() (head common.Hash, err error) {
	r.change("stop", func() {
		if !r.s.active {
			err = errors.New("sequencer not running")
		}
		r.s.active, head = false, r.s.unsafe.Hash
	})
	return head, err
}

func (r stockRollup) StartSequencer(head common.Hash) (err error) {
	r.change("start", func() {
		if r.s.active || head != r.s.unsafe.Hash {
			err = errors.New("the sequencer runs already, or that is not its head")
		} else {
			r.s.active = true
		}
	})
	return err
}

func (r stockRollup) ResetDerivationPipeline() {
	r.change("reset", func() { r.s.do(func() { r.s.unsafe = r.s.B.head }) })
}

func (r stockRollup) SyncStatus() (status map[string]any) {
	name := func(b *built) any { return map[string]any{"number": b.Number, "hash": b.Hash} }
	r.change("none", func() {
		r.s.do(func() {
			settled := name(r.s.S.head)
			status = map[string]any{
				"current_l1": settled, "head_l1": settled, "unsafe_l2": name(r.s.unsafe), "safe_l2": name(r.s.B.posted),
			}
		})
	})
	return status
}
