package main

import (
	"encoding/json"
	"errors"
	"math/big"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/meridian-network/belay/message"
)

var (
	inbox       = common.Address{19: 0xb0}
	genesisTime = uint64(time.Now().Unix()) - 100
)

// chain is moved by hand, and served by go-ethereum's server and encoders. It
// offers the least that Belay needs: HTTP, and receipts in JSON.
type chain struct {
	id  uint64
	url string

	mu     sync.Mutex
	branch []*types.Header
	final  int
	// receipts has one for each block ever built, whose transaction has the block's hash.
	receipts map[common.Hash]*types.Receipt
	headers  map[common.Hash]*types.Header
}

func newChain(t *testing.T, id uint64) *chain {
	c := &chain{id: id, receipts: map[common.Hash]*types.Receipt{}, headers: map[common.Hash]*types.Header{}}
	c.add()
	service := rpc.NewServer()
	if err := service.RegisterName("eth", c); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(service)
	t.Cleanup(server.Close)
	c.url = server.URL
	return c
}

func (c *chain) add(logs ...*types.Log) *types.Header {
	c.mu.Lock()
	defer c.mu.Unlock()
	receipt := &types.Receipt{Type: types.DynamicFeeTxType, Status: 1, Logs: logs}
	header := &types.Header{
		Number: big.NewInt(int64(len(c.branch))), Time: genesisTime + uint64(len(c.branch)), Difficulty: new(big.Int),
		GasLimit: c.id, GasUsed: uint64(len(c.headers)), ReceiptHash: types.DeriveSha(types.Receipts{receipt}, trie.NewStackTrie(nil)),
	}
	if len(c.branch) > 0 {
		header.ParentHash = c.branch[len(c.branch)-1].Hash()
	}
	for i, log := range logs {
		log.Index, log.BlockHash = uint(i), header.Hash()
	}
	c.branch, c.headers[header.Hash()], c.receipts[header.Hash()] = append(c.branch, header), header, receipt
	return header
}

// emit adds a block with one log, and returns the block and the log's message.
func (c *chain) emit() (*types.Header, message.Message) {
	log := &types.Log{Address: common.Address{1}, Topics: []common.Hash{{2}}, Data: []byte("hello")}
	header := c.add(log)
	at := message.Position{ChainID: message.ChainIDFromUint64(c.id), BlockNumber: header.Number.Uint64(), Timestamp: header.Time}
	return header, message.Message{Identifier: message.Identifier{Origin: log.Address, Position: at}, PayloadHash: message.PayloadHash(log.Topics, log.Data)}
}

func (c *chain) consume(m message.Message) *types.Header {
	topics, data := m.Event()
	return c.add(&types.Log{Address: message.Inbox, Topics: topics, Data: data})
}

// post adds a settlement block with a batch of another chain's blocks.
func (c *chain) post(of *chain, blocks ...*types.Header) {
	word := func(n uint64) []byte { return common.BigToHash(new(big.Int).SetUint64(n)).Bytes() }
	data := slices.Concat(word(blocks[0].Number.Uint64()), blocks[0].ParentHash[:], word(0x60), word(uint64(len(blocks))))
	for _, block := range blocks {
		data = append(data, block.Hash().Bytes()...)
	}
	event := crypto.Keccak256Hash([]byte("BatchPosted(uint256,uint64,bytes32,bytes32[])"))
	c.add(&types.Log{Address: inbox, Topics: []common.Hash{event, common.Hash(word(of.id))}, Data: data})
}

func (c *chain) finalize() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.final = len(c.branch) - 1
}

func (c *chain) rewind(to int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.branch = c.branch[:to+1]
}

// withhold makes a block's receipts unavailable for a while.
func (c *chain) withhold(block *types.Header) (giveBack func()) {
	swap := func(receipt *types.Receipt) (old *types.Receipt) {
		c.mu.Lock()
		defer c.mu.Unlock()
		old, c.receipts[block.Hash()] = c.receipts[block.Hash()], receipt
		return old
	}
	receipt := swap(nil)
	return func() { swap(receipt) }
}

func (c *chain) ChainId() hexutil.Uint64 { return hexutil.Uint64(c.id) }

func (c *chain) GetBlockByNumber(number rpc.BlockNumber, _ bool) (json.RawMessage, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case number == rpc.LatestBlockNumber:
		return json.Marshal(c.branch[len(c.branch)-1])
	case number == rpc.FinalizedBlockNumber:
		return json.Marshal(c.branch[c.final])
	case number < 0:
		return nil, errors.New("unknown tag")
	case int(number) < len(c.branch):
		return json.Marshal(c.branch[number])
	}
	return json.Marshal(nil)
}

func (c *chain) GetBlockByHash(hash common.Hash, _ bool) *types.Header {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.headers[hash]
}

func (c *chain) GetBlockReceipts(hash common.Hash) []*types.Receipt {
	return []*types.Receipt{c.GetTransactionReceipt(hash)}
}

func (c *chain) GetTransactionReceipt(hash common.Hash) *types.Receipt {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.receipts[hash]
}
