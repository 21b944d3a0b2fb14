// Package chaintest gives tests a chain that they move themselves, block by block, and
// endpoints that serve it well or badly. All encoding and hashing is go-ethereum's.
package chaintest

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Chain is a chain, or settlement. It is safe for concurrent use.
type Chain struct {
	Name string
	ID   message.ChainID

	// moving is held while the head is chosen and set, so that no block is replaced by chance.
	moving sync.Mutex

	mu                sync.Mutex
	rollupNodes       []*RollupNode
	head, safe, final *Block
	byHash            map[common.Hash]*Block
	byNumber          map[uint64][]*Block
	// named counts the blocks that the test has built, by [Block.height].
	named map[uint64]int
	// times has a rollup's timestamp for each number.
	times map[uint64]uint64
	// consumed has the messages that any of its blocks consume.
	consumed []message.Message
	mode     Mode

	paused atomic.Bool
}

// Block is a block that was built, whether or not it was ever published.
type Block struct {
	api.Block
	Chain  *Chain
	Parent *Block
	Time   uint64
	Logs   []Log

	name string
	// height is the number that the block would have if there were no fillers.
	height uint64
	lineage
	header  *types.Header
	receipt *types.Receipt
	// importedReceipt is kept as it came, since to decode a vast one would hold up its node.
	importedReceipt []byte
}

// New returns a chain that has only its genesis.
func New(name string, id, genesisTime uint64) *Chain {
	c := Empty(name, id)
	c.head = c.build(nil, genesisTime, nil, false)
	c.safe, c.final = c.head, c.head
	return c
}

// Empty returns a chain that gets all its blocks by [Chain.Import]. It has no head: each [View] names one.
func Empty(name string, id uint64) *Chain {
	return &Chain{
		Name: name, ID: message.ChainIDFromUint64(id), byHash: map[common.Hash]*Block{}, byNumber: map[uint64][]*Block{},
		named: map[uint64]int{}, times: map[uint64]uint64{},
	}
}

// Import adds a block that another process built, after its parent. Only [GethMethods] serve its one receipt.
func (c *Chain) Import(header *types.Header, receipt []byte) *Block {
	c.mu.Lock()
	defer c.mu.Unlock()
	id := api.Block{Number: header.Number.Uint64(), Hash: header.Hash()}
	b := &Block{
		Block: id, Chain: c, Parent: c.byHash[header.ParentHash], Time: header.Time,
		name: c.nextName(id.Number), height: id.Number, header: header, receipt: &types.Receipt{TxHash: id.Hash}, importedReceipt: receipt,
	}
	return c.keep(b)
}

// Find returns the block that has a hash, on any branch, or nil.
func (c *Chain) Find(hash common.Hash) *Block {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byHash[hash]
}

// Add publishes a child of the head.
func (c *Chain) Add(logs ...Log) *Block {
	return c.moveFrom(func(head *Block) *Block { return head.Child(logs...) })
}

// Move makes a block the head, in one step, and returns it.
func (c *Chain) Move(head *Block) *Block { return c.moveFrom(func(*Block) *Block { return head }) }

func (c *Chain) moveFrom(next func(head *Block) *Block) *Block {
	c.moving.Lock()
	defer c.moving.Unlock()
	head := next(c.Head())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.publish(head)
	return head
}

// Finalize moves the finalized tag.
func (c *Chain) Finalize(b *Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.final = b
}

// Forget makes blocks, and their fillers, unknown to every endpoint, as if lost or pruned.
func (c *Chain) Forget(blocks ...*Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, b := range blocks {
		for ; b != nil; b = b.filler {
			delete(c.byHash, b.Hash)
		}
	}
}

// Head returns the head.
func (c *Chain) Head() *Block {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.head
}

// NameOf names a block as [Block.String] does, even a forgotten one.
func (c *Chain) NameOf(b api.Block) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if k := slices.IndexFunc(c.byNumber[b.Number], func(built *Block) bool { return built.Block == b }); k >= 0 {
		return c.byNumber[b.Number][k].name
	}
	return c.Name + b.String()
}

// Child builds on a block, and publishes nothing. The timestamp goes by the chain's [Mode], but is never before that of
// a message that the block consumes.
func (b *Block) Child(logs ...Log) *Block {
	var earliest uint64
	for _, m := range consumedBy(logs) {
		earliest = max(earliest, m.Identifier.Timestamp)
	}
	b.Chain.mu.Lock()
	defer b.Chain.mu.Unlock()
	parent := b.last()
	return b.Chain.build(parent, max(earliest, parent.childTime(now())), logs, false)
}

// ChildAt is [Block.Child] with a given timestamp.
func (b *Block) ChildAt(time uint64, logs ...Log) *Block {
	b.Chain.mu.Lock()
	defer b.Chain.mu.Unlock()
	parent := b.last()
	if parent.isFiller {
		time = max(time, parent.Time)
	}
	return b.Chain.build(parent, time, logs, false)
}

func consumedBy(logs []Log) (messages []message.Message) {
	for _, log := range logs {
		if m, consumes, _ := message.ParseEvent(log.Address, log.Topics, log.Data); consumes {
			messages = append(messages, m)
		}
	}
	return messages
}

// ChildRepeating is [Block.Child] with the transaction of another block, as when one that was undone is included again.
func (b *Block) ChildRepeating(undone *Block) *Block {
	child := b.Child(undone.Logs...)
	child.receipt.TxHash = undone.receipt.TxHash
	return child
}

func (c *Chain) build(parent *Block, time uint64, logs []Log, filler bool) *Block {
	b := &Block{Chain: c, Parent: parent, Time: time, Logs: logs, receipt: &types.Receipt{Type: types.DynamicFeeTxType, Status: 1}}
	c.consumed = append(c.consumed, consumedBy(logs)...)
	for i, log := range logs {
		b.receipt.Logs = append(b.receipt.Logs, &types.Log{Address: log.Address, Topics: log.Topics, Data: log.Data, Index: uint(i)})
	}
	b.header = &types.Header{Time: time, Difficulty: new(big.Int), ReceiptHash: types.DeriveSha(types.Receipts{b.receipt}, trie.NewStackTrie(nil))}
	if parent != nil {
		b.Number, b.header.ParentHash = parent.Number+1, parent.Hash
		b.height, parent.closed = parent.height+1, true
	}
	if b.isFiller = filler; filler {
		b.name, b.height, parent.filler = strings.TrimSuffix(parent.name, "+")+"+", parent.height, b
	} else {
		b.name = c.nextName(b.height)
	}
	b.header.Number, b.header.Extra = new(big.Int).SetUint64(b.Number), []byte(b.name)
	b.Hash = b.header.Hash()
	b.receipt.TxHash, b.receipt.BlockHash = b.Hash, b.Hash
	for _, log := range b.receipt.Logs {
		log.BlockHash = b.Hash
	}
	return c.keep(b)
}

func (c *Chain) nextName(height uint64) string {
	c.named[height]++
	return fmt.Sprintf("%s%d%s", c.Name, height, strings.Repeat("'", c.named[height]-1))
}

func (c *Chain) keep(b *Block) *Block {
	c.byHash[b.Hash], c.byNumber[b.Number] = b, append(c.byNumber[b.Number], b)
	return b
}

// String gives the chain's name and the block's number, with a prime for each earlier block of that number.
// Fillers are not counted, and each has its parent's name with a plus: A1, A1+, A1+, A2.
func (b *Block) String() string { return b.name }

// Message returns the message that one of the block's logs makes.
func (b *Block) Message(index uint32) message.Message {
	return b.Logs[index].at(message.Position{ChainID: b.Chain.ID, BlockNumber: b.Number, LogIndex: index, Timestamp: b.Time})
}

// Foresee returns the message that a log will make in a child of the block, one second later.
func (b *Block) Foresee(index uint32, log Log) message.Message {
	b.Chain.mu.Lock()
	defer b.Chain.mu.Unlock()
	b = b.last()
	b.closed = true
	return log.at(message.Position{ChainID: b.Chain.ID, BlockNumber: b.Number + 1, LogIndex: index, Timestamp: b.childTime(b.Time + 1)})
}
