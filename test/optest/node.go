package optest

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
)

// ErrStopped is what [Node.Seal] returns while the node is not sequencing.
var ErrStopped = errors.New("sequencer not running")

// A reset takes two calls of optimism_syncStatus. They are counted down.
const (
	resetShowsOldHeads = iota + 1
	resetShowsZeros
)

// Node stands in for op-node. It drives an execution node through the Engine API, and knows nothing of Belay.
//
// It keeps its own unsafe head until it is reset, and so brings back a branch that the execution node has left.
// During a reset it reports zeros, and then the first block as safe. It starts only on the hash of its own head.
// As a replica it takes only blocks that extend its head. A posted block displaces any other.
type Node struct {
	*Server
	// Deposits begin each block, and Replicas get each by gossip. Set them before the first block.
	Deposits []hexutil.Bytes
	Replicas []*Node

	chain      uint64
	engine     *rpc.Client
	settlement func() api.Block

	mu                    sync.Mutex
	genesis, safe, unsafe api.Block
	finalized             api.Block
	active, verifiesLate  bool
	deposed               bool
	frozenHeadL1          *reference
	resetting             int
	gossip                map[common.Hash]Sealed
}

// NewNode starts the rollup node of a chain, as a replica. Its settlement is chain 900, whose head it is given.
func NewNode(t testing.TB, chain uint64, genesis api.Block, engine *rpc.Client, settlement func() api.Block) *Node {
	n := &Node{
		chain: chain, engine: engine, settlement: settlement, genesis: genesis, safe: genesis, unsafe: genesis,
		finalized: genesis, gossip: map[common.Hash]Sealed{},
	}
	n.Server = Serve(t, n.handle)
	return n
}

// SetActive starts or stops the sequencer, as its operator would.
func (n *Node) SetActive(active bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.active = active
}

// Active reports whether the node is sequencing.
func (n *Node) Active() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.active
}

// VerifyLate makes the node an op-supernode that is far behind. Only local_safe_l2 then shows what is posted.
func (n *Node) VerifyLate() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.verifiesLate = true
}

// SetLeader says whether the node's conductor leads. Conductors elect even while they are paused, and a node whose own
// does not lead refuses to start.
func (n *Node) SetLeader(leads bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.deposed = !leads
}

// Leads reports whether the node's conductor leads.
func (n *Node) Leads() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.deposed
}

// FreezeHeadL1 makes head_l1 stand still, while derivation goes on.
func (n *Node) FreezeHeadL1() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.frozenHeadL1 = new(reference(n.settlement()))
}

func (n *Node) verified() api.Block {
	if n.verifiesLate {
		return n.genesis
	}
	return n.safe
}

// Sealed is a block that a [Node] has sealed.
type Sealed struct {
	Payload
	whole json.RawMessage
}

// Seal builds the next block, and publishes it.
func (n *Node) Seal(timestamp uint64) (block Sealed, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.active || n.resetting > 0 {
		return block, ErrStopped
	}
	attributes := &Attributes{
		Timestamp: hexutil.Uint64(timestamp), FeeRecipient: common.Address{0x42}, Withdrawals: []any{},
		BeaconRoot: common.Hash{0xbe}, Transactions: n.Deposits, GasLimit: 60e6,
		EIP1559Params: hexutil.Bytes{0, 0, 0, 250, 0, 0, 0, 6}, MinBaseFee: 7,
	}
	rand.Read(attributes.PrevRandao[:])
	id, err := n.choose(n.unsafe, attributes)
	if err != nil {
		return block, err
	}
	var envelope struct{ ExecutionPayload json.RawMessage }
	if err := n.engine.Call(&envelope, "engine_getPayloadV5", id); err != nil {
		return block, err
	}
	block.whole, block.BeaconRoot = envelope.ExecutionPayload, attributes.BeaconRoot
	if err := json.Unmarshal(block.whole, &block.Payload); err != nil {
		return block, err
	}
	err = n.take(block)
	for _, replica := range n.Replicas {
		err = errors.Join(err, replica.hear(block))
	}
	return block, err
}

func (n *Node) choose(head api.Block, attributes *Attributes) (payloadID string, err error) {
	var reply struct{ PayloadID string }
	choice := forkchoice{head.Hash, n.verified().Hash, n.finalized.Hash}
	if err = n.engine.Call(&reply, "engine_forkchoiceUpdatedV3", choice, attributes); err == nil {
		n.unsafe = head
	}
	return reply.PayloadID, err
}

func (n *Node) take(block Sealed) error {
	if err := n.engine.Call(nil, "engine_newPayloadV4", block.whole, []any{}, block.BeaconRoot, []any{}); err != nil {
		return err
	}
	_, err := n.choose(block.Block(), nil)
	return err
}

func (n *Node) hear(block Sealed) (err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.gossip[block.Parent] = block
	for n.resetting == 0 && err == nil {
		next, heard := n.gossip[n.unsafe.Hash]
		if !heard {
			break
		}
		err = n.take(next)
	}
	return err
}

// MoveTo makes a block the head, as a failover to another sequencer or late gossip would.
func (n *Node) MoveTo(head api.Block) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	_, err := n.choose(head, nil)
	return err
}

// Derive takes in a batch that has landed, given its last block.
func (n *Node) Derive(posted api.Block) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	var ours api.Block
	if err := n.engine.Call(&ours, "eth_getBlockByNumber", hexutil.Uint64(posted.Number), false); err != nil {
		return err
	}
	if n.safe = posted; ours != posted {
		n.unsafe = posted
	}
	_, err := n.choose(n.unsafe, nil)
	return err
}

// Finalize has the node call its safe head finalized, as it does once settlement has finalized that batch.
func (n *Node) Finalize() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.finalized = n.verified()
	_, err := n.choose(n.unsafe, nil)
	return err
}

func (n *Node) handle(c Call) (any, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch c.Method {
	case "optimism_rollupConfig":
		return map[string]any{"l1_chain_id": 900, "l2_chain_id": n.chain}, nil
	case "optimism_syncStatus":
		return n.syncStatus()
	case "admin_sequencerActive":
		return n.active, nil
	case "admin_resetDerivationPipeline":
		n.resetting = resetShowsZeros
		return nil, nil
	case "admin_stopSequencer":
		if !n.active {
			return nil, ErrStopped
		}
		n.active = false
		return n.unsafe.Hash, nil
	case "admin_startSequencer":
		if n.deposed {
			return nil, errors.New("sequencer is not the leader")
		}
		if n.active || Param[common.Hash](c, 0) != n.unsafe.Hash {
			return nil, errors.New("the sequencer runs already, or that is not its head")
		}
		n.active = true
		return nil, nil
	}
	return nil, ErrNoMethod
}

// reference is a block as op-node names it.
type reference struct {
	Number uint64      `json:"number"`
	Hash   common.Hash `json:"hash"`
}

func (n *Node) syncStatus() (status map[string]reference, err error) {
	head := reference(n.settlement())
	status = map[string]reference{
		"current_l1": head, "head_l1": *cmp.Or(n.frozenHeadL1, &head),
		"unsafe_l2": reference(n.unsafe), "local_safe_l2": reference(n.safe), "safe_l2": reference(n.verified()),
	}
	switch n.resetting {
	case resetShowsZeros:
		for field := range status {
			status[field] = reference{}
		}
	case resetShowsOldHeads:
		status["current_l1"] = reference{}
		status["local_safe_l2"], status["safe_l2"] = reference(n.genesis), reference(n.genesis)
		err = n.engine.Call(&n.unsafe, "eth_getBlockByNumber", "latest", false)
	}
	if err == nil {
		n.resetting = max(0, n.resetting-1)
	}
	return status, err
}
