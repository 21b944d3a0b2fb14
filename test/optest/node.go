package optest

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
)

// ErrStopped is what [Node.Seal] returns while the node is not sequencing.
var ErrStopped = errors.New("sequencer not running")

// codeInvalidForkchoice is the error of the Engine API at which a [Node] resets.
const codeInvalidForkchoice = -38002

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
	// Commit, unless nil, stands for the conductor. It gets each block before the execution node does, so the block is
	// published even if that then fails. Set it before the first block.
	Commit func(Sealed)

	chain      uint64
	engine     *rpc.Client
	settlement func() api.Block

	driving               sync.Mutex
	mu                    sync.Mutex
	genesis, safe, unsafe api.Block
	finalized             api.Block
	active, verifiesLate  bool
	deposed, follows      bool
	frozenHeadL1          *reference
	resetting             int
	gossip                map[common.Hash]Sealed
	batches               []batch
	safeTime              uint64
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

// FollowSource has the node ignore admin_resetDerivationPipeline, as one that derives nothing may. It still leaves its
// own branch for a posted block.
func (n *Node) FollowSource() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.follows = true
}

// SetLeader says whether the node's conductor leads. Conductors elect even while they are paused, and a node whose own
// does not lead refuses to start, and publishes no block.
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
	defer n.drive()()
	if !n.active || n.deposed || n.resetting > 0 {
		return block, ErrStopped
	}
	if n.Commit != nil {
		if err := n.takeGossip(); err != nil { // That may be its own last block.
			return block, err
		}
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
	if err := n.call(&envelope, "engine_getPayloadV5", id); err != nil {
		return block, err
	}
	block.whole, block.BeaconRoot = envelope.ExecutionPayload, attributes.BeaconRoot
	if err := json.Unmarshal(block.whole, &block.Payload); err != nil {
		return block, err
	}
	if n.Commit != nil {
		if n.deposed {
			return block, ErrStopped
		}
		n.mu.Unlock()
		n.Commit(block)
		n.mu.Lock()
	}
	err = n.take(block)
	for _, replica := range n.Replicas {
		replica.Hear(block)
		err = errors.Join(err, replica.CatchUp())
	}
	return block, err
}

// drive begins a piece of work on the execution node. The node does one at a time, and answers questions meanwhile.
func (n *Node) drive() (end func()) {
	n.driving.Lock()
	n.mu.Lock()
	return func() { n.mu.Unlock(); n.driving.Unlock() }
}

// call is for use within [Node.drive].
func (n *Node) call(result any, method string, params ...any) error {
	n.mu.Unlock()
	defer n.mu.Lock()
	return n.engine.Call(result, method, params...)
}

func (n *Node) choose(head api.Block, attributes *Attributes) (payloadID string, err error) {
	var reply struct {
		PayloadID     string
		PayloadStatus struct{ Status string }
	}
	choice := forkchoice{head.Hash, n.verified().Hash, n.finalized.Hash}
	if err := n.call(&reply, "engine_forkchoiceUpdatedV3", choice, attributes); err != nil {
		if refusal, refused := errors.AsType[rpc.Error](err); refused && refusal.ErrorCode() == codeInvalidForkchoice {
			n.resetting = resetShowsZeros
		}
		return "", err
	}
	if reply.PayloadStatus.Status != "VALID" {
		return "", errors.New("the execution node says " + reply.PayloadStatus.Status)
	}
	n.unsafe = head
	return reply.PayloadID, nil
}

func (n *Node) take(block Sealed) error {
	if err := n.call(nil, "engine_newPayloadV4", block.whole, []any{}, block.BeaconRoot, []any{}); err != nil {
		return err
	}
	_, err := n.choose(block.Block(), nil)
	return err
}

// Hear gives the node a block by gossip. It takes that in at [Node.CatchUp], or before it starts to sequence.
func (n *Node) Hear(block Sealed) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.gossip[block.Parent] = block
}

// CatchUp takes the blocks that gossip has brought, and that now extend the head.
func (n *Node) CatchUp() error {
	defer n.drive()()
	return n.takeGossip()
}

func (n *Node) takeGossip() (err error) {
	for n.resetting == 0 && err == nil {
		next, heard := n.gossip[n.unsafe.Hash]
		if !heard {
			break
		}
		err = n.take(next)
	}
	return err
}

// Restart has the node come back stopped, on its execution node's head.
func (n *Node) Restart() {
	defer n.drive()()
	n.active, n.resetting = false, resetShowsZeros
}

// MoveTo makes a block the head, as a failover to another sequencer or late gossip would.
func (n *Node) MoveTo(head api.Block) error {
	defer n.drive()()
	_, err := n.choose(head, nil)
	return err
}

// Derive takes in a batch that has landed, given its last block.
func (n *Node) Derive(posted api.Block) error {
	defer n.drive()()
	return n.derive(posted)
}

func (n *Node) derive(posted api.Block) error {
	var ours api.Block
	if err := n.engine.Call(&ours, "eth_getBlockByNumber", hexutil.Uint64(posted.Number), false); err != nil {
		return err
	}
	if n.safe = posted; ours != posted {
		n.unsafe = posted
	}
	n.batches = append(n.batches, batch{posted.Number, n.settlement()})
	if _, err := n.choose(n.unsafe, nil); err != nil {
		return err
	}
	header, err := n.headerAt(posted.Number)
	n.safeTime = uint64(header.Timestamp)
	return err
}

// DeriveIfHeld is [Node.Derive] for a block above the safe head, which the execution node has on its branch.
func (n *Node) DeriveIfHeld(posted api.Block) error {
	defer n.drive()()
	if n.resetting > 0 || n.safe.Number >= posted.Number {
		return nil
	}
	var ours, unsafe api.Block
	err := errors.Join(n.call(&ours, "eth_getBlockByNumber", hexutil.Uint64(posted.Number), false),
		n.call(&unsafe, "eth_getBlockByNumber", hexutil.Uint64(n.unsafe.Number), false))
	if err != nil || ours != posted {
		return err
	}
	if isStale := unsafe != n.unsafe || unsafe.Number < posted.Number; isStale && !n.follows {
		return nil
	} else if isStale {
		n.unsafe = posted
	}
	return n.derive(posted)
}

// Finalize has the node call its safe head finalized, as it does once settlement has finalized that batch.
func (n *Node) Finalize() error {
	defer n.drive()()
	n.finalized = n.verified()
	_, err := n.choose(n.unsafe, nil)
	return err
}

func (n *Node) handle(c Call) (any, error) {
	if strings.HasPrefix(c.Method, "admin_") && c.Method != "admin_sequencerActive" {
		n.driving.Lock()
		defer n.driving.Unlock()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	switch c.Method {
	case "optimism_rollupConfig":
		return map[string]any{"l1_chain_id": 900, "l2_chain_id": n.chain, "lagoon_time": 0}, nil
	case "superroot_atTimestamp":
		return n.superRoot(uint64(Param[hexutil.Uint64](c, 0)))
	case "optimism_syncStatus":
		status, err := n.syncStatus()
		return n.dated(status), err
	case "admin_sequencerActive":
		return n.active, nil
	case "admin_resetDerivationPipeline":
		if !n.follows {
			n.resetting = resetShowsZeros
		}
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
		if err := n.takeGossip(); err != nil {
			return nil, err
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
		"finalized_l2": reference(n.finalized),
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

// Progress takes any reset one step further, and returns the node's own head.
func (n *Node) Progress() api.Block {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.resetting > 0 {
		_, _ = n.syncStatus() // After an error the reset goes on.
	}
	return n.unsafe
}
