package sequencer

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/chain"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/message"
)

// A stock sequencer fetches each block from its node by the Engine API, and so through the chain's real agent. That
// checks the block's messages, may have it built again without some, and declares its links once it is the head.
//
//	sequencer ──▶ agent ──▶ engine, among the node's methods
//
// The node's own transactions have no access lists. So a payload lists one for each ordinary bundle, as its relayer
// would have sent it, and only the engine knows those. Only blocks with messages go this way.

// keptPayloads is how many a chain remembers. The agent asks for receipts just after a block is published.
const keptPayloads = 32

// engine is both ends of that: the sequencer's client of the agent, and the node's methods.
type engine struct {
	*sequencer
	agent *rpc.Client
	// payloads has them by their IDs, which are their blocks' hashes.
	payloads *lru.Cache[common.Hash, *payload]
	// rebuilds takes the agent's requests to the round, while that waits for the agent.
	rebuilds chan rebuild
}

// payload is a block, with the transaction of each of its ordinary bundles.
type payload struct {
	block   *chain.Block
	relays  []hexutil.Bytes
	bundles map[common.Hash]bundle
}

// rebuild asks for a block with only some of its transactions. built gets nil on a failure.
type rebuild struct {
	of     common.Hash
	relays []hexutil.Bytes
	built  chan *payload
}

type (
	forkchoice struct {
		Head common.Hash `json:"headBlockHash"`
	}
	// attributes name a block that the sequencer has built already, unless the agent gives the transactions.
	attributes struct {
		Block        common.Hash     `json:"prevRandao"`
		NoTxPool     bool            `json:"noTxPool"`
		Transactions []hexutil.Bytes `json:"transactions"`
	}
	chosen struct {
		PayloadStatus map[string]string `json:"payloadStatus"`
		PayloadID     *common.Hash      `json:"payloadId"`
	}
	envelope struct {
		ExecutionPayload executionPayload `json:"executionPayload"`
	}
	executionPayload struct {
		BlockNumber  hexutil.Uint64  `json:"blockNumber"`
		Timestamp    hexutil.Uint64  `json:"timestamp"`
		BlockHash    common.Hash     `json:"blockHash"`
		ParentHash   common.Hash     `json:"parentHash"`
		Transactions []hexutil.Bytes `json:"transactions"`
	}
)

const forkchoiceMethod, getPayloadMethod = "engine_forkchoiceUpdatedV3", "engine_getPayloadV3"

func newEngine(s *sequencer, agentURL string) (*engine, error) {
	agent, err := rpc.DialHTTP(agentURL)
	return &engine{s, agent, lru.NewCache[common.Hash, *payload](keptPayloads), make(chan rebuild)}, err
}

// passAgent returns the block that the agent lets the round seal in place of one. That may have fewer bundles.
func (r *round) passAgent(ctx context.Context, b *chain.Block) (*chain.Block, error) {
	if r.engine == nil || len(r.bundles) == 0 {
		return b, nil
	}
	offered, all := r.offer(b), r.bundles
	var got struct {
		ExecutionPayload struct{ BlockHash common.Hash }
	}
	fetched := make(chan error, 1)
	go func() { fetched <- r.engine.fetch(ctx, b, &got) }()
	for {
		select {
		case asked := <-r.engine.rebuilds:
			if asked.of != offered.block.Hash { // It comes from the call of a round that has ended.
				asked.built <- nil
				continue
			}
			r.bundles = offered.only(all, asked.relays)
			var err error
			if b, err = r.assemble(ctx); err != nil {
				asked.built <- nil
				return nil, err
			}
			asked.built <- r.offer(b)
		case err := <-fetched:
			if err == nil && got.ExecutionPayload.BlockHash == b.Hash {
				return b, nil
			}
			slog.Debug("the agent gave no block", "number", b.Number, "err", err)
			r.bundles = nil
			return r.assemble(ctx)
		}
	}
}

// only returns the ordinary bundles of some transactions, and all the other bundles.
func (p *payload) only(all []bundle, relays []hexutil.Bytes) []bundle {
	kept := slices.DeleteFunc(slices.Clone(all), bundle.isRelayed)
	for _, relay := range relays {
		kept = append(kept, p.bundles[crypto.Keccak256Hash(relay)])
	}
	return kept
}

func (b bundle) isRelayed() bool { return b.kind == ordinary }

// offer makes the payload of a block that has the round's bundles.
func (r *round) offer(b *chain.Block) *payload {
	p := &payload{block: b, relays: []hexutil.Bytes{}, bundles: map[common.Hash]bundle{}}
	// This signature is valid for any transaction, and gives each a sender of its own.
	onCurve, id := crypto.S256().Params().Gx, new(big.Int).SetBytes(r.pace.ID[:])
	for k := range r.bundles {
		one := &r.bundles[k]
		if !one.isRelayed() {
			continue
		}
		if one.relay == nil {
			one.relay, _ = types.NewTx(&types.DynamicFeeTx{ // Plain values cannot fail.
				ChainID: id, Nonce: uint64(k), V: new(big.Int), R: onCurve, S: onCurve,
				AccessList: types.AccessList{{Address: message.Inbox, StorageKeys: one.accessList}},
			}).MarshalBinary()
		}
		p.relays, p.bundles[crypto.Keccak256Hash(one.relay)] = append(p.relays, one.relay), *one
	}
	r.engine.payloads.Add(b.Hash, p)
	return p
}

func (e *engine) fetch(ctx context.Context, b *chain.Block, into any) error {
	var begun chosen
	if err := e.agent.CallContext(ctx, &begun, forkchoiceMethod, forkchoice{b.Parent}, attributes{Block: b.Hash}); err != nil {
		return err
	}
	return e.agent.CallContext(ctx, into, getPayloadMethod, begun.PayloadID)
}

// tellAgent follows a block's publication.
func (r *round) tellAgent(ctx context.Context, b *chain.Block) {
	if r.engine == nil || len(r.bundles) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.patience())
	defer cancel()
	if err := r.engine.agent.CallContext(ctx, nil, forkchoiceMethod, forkchoice{b.Hash}, nil); err != nil {
		slog.Debug("the agent refused the new head", "number", b.Number, "err", err)
	}
}

func (e *engine) addMethods(methods map[string]chain.Method) {
	methods[forkchoiceMethod], methods[getPayloadMethod] = chain.NewMethodOfTwo(e.choose), chain.NewMethod(e.getPayload)
	methods["eth_getTransactionReceipt"] = chain.NewMethod(e.getReceipt)
}

var errNoPayload = &api.Error{Code: -38001, Message: "unknown payload"}

// choose moves no head. The sequencer does that itself.
func (e *engine) choose(ctx context.Context, choice forkchoice, wanted *attributes) (chosen, error) {
	valid := chosen{PayloadStatus: map[string]string{"status": "VALID"}}
	switch {
	case choice.Head != e.node.Head().Hash:
		return chosen{PayloadStatus: map[string]string{"status": "SYNCING"}}, nil
	case wanted == nil:
		return valid, nil
	case !wanted.NoTxPool:
		valid.PayloadID = &wanted.Block
		return valid, nil
	}
	asked := rebuild{wanted.Block, wanted.Transactions, make(chan *payload, 1)}
	select {
	case e.rebuilds <- asked:
	case <-ctx.Done():
		return chosen{}, ctx.Err()
	}
	built := <-asked.built
	if built == nil {
		return chosen{}, errors.New("the sequencer has given the block up")
	}
	valid.PayloadID = &built.block.Hash
	return valid, nil
}

func (e *engine) getPayload(_ context.Context, id common.Hash) (envelope, error) {
	p, known := e.payloads.Peek(id)
	if !known {
		return envelope{}, errNoPayload
	}
	b := p.block
	return envelope{executionPayload{hexutil.Uint64(b.Number), hexutil.Uint64(b.Timestamp), b.Hash, b.Parent, p.relays}}, nil
}

// getReceipt gives only the block and the logs of a relayer's transaction.
func (e *engine) getReceipt(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	for _, id := range e.payloads.Keys() {
		p, _ := e.payloads.Peek(id)
		if p == nil || p.bundles[hash].logs == nil || !e.node.Holds(p.block.Ref()) {
			continue
		}
		var logs []any
		for _, m := range e.plan.AppendMessages(nil, p.bundles[hash].logs) {
			topics, data := m.Event()
			logs = append(logs, map[string]any{"address": message.Inbox, "topics": topics, "data": hexutil.Bytes(data)})
		}
		sleep.For(ctx, time.Duration(e.plan.Workload.Network.MicrosPerLog*float64(len(logs)))*time.Microsecond)
		return json.Marshal(map[string]any{"blockHash": id, "logs": logs})
	}
	return e.node.TransactionReceipt(ctx, hash)
}
