package chain

import (
	"context"
	"encoding/binary"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/trie"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/traffic"
)

const (
	logsPerTransaction = 4
	// maxTransactions makes a busy block's transactions into bundles of many logs. A head is
	// polled thousands of times a second, and each reply lists every transaction's hash.
	maxTransactions = 32
	gasPerLog       = 3_000
	gasLimit        = 1 << 40
	// builders bounds the cores that one block takes, so that some are left to serve heads.
	builders = 4
)

// Contents is all that goes into a block. Its logs are the plain ones, then an ExecutingMessage
// for each of Consumed, then a BatchPosted for each of Batches.
type Contents struct {
	traffic.Block
	// Consumed begins with the message that takes the place of log 0, if the block Leads.
	Consumed []traffic.Log `json:"-"`
	Batches  []traffic.Batch
}

func (c *Contents) leading() int {
	if c.Leads {
		return 1
	}
	return 0
}

func (c *Contents) logCount() int { return c.Logs + len(c.Consumed) - c.leading() + len(c.Batches) }

func (c *Contents) transactionCount() int {
	return min(maxTransactions, (c.logCount()+logsPerTransaction-1)/logsPerTransaction)
}

// firstLog returns the index of a transaction's first log.
func (c *Contents) firstLog(transaction int) int {
	return transaction * c.logCount() / max(1, c.transactionCount())
}

// gasBefore returns the gas used by the transactions before one.
func (c *Contents) gasBefore(transaction int) uint64 {
	return uint64(transaction)*params.TxGas + uint64(c.firstLog(transaction))*gasPerLog
}

// Draft is a finished block that no node holds yet.
type Draft struct {
	Block *Block
	// Record is the block as the judge sees it.
	Record *history.Block

	body        *body
	rawReceipts []byte
}

// Build makes a block on a parent. It changes nothing in the node, and takes none of its locks.
func (n *Node) Build(ctx context.Context, parent common.Hash, c Contents) (*Draft, error) {
	receipts, err := expand(ctx, n.plan, &c)
	if err != nil {
		return nil, err
	}
	d := &Draft{body: &body{Contents: c}}
	var encoding errgroup.Group
	encoding.Go(func() error { d.rawReceipts = receipts.rawJSON(); return nil })
	transactions, err := n.transactions(&c)
	if err != nil {
		return nil, err
	}
	for _, tx := range transactions {
		d.body.Transactions = append(d.body.Transactions, tx.Hash())
	}
	d.body.Header = newHeader(parent, &c, transactions, receipts)
	hash := d.body.Header.Hash()
	d.Block = &Block{Block: feed.Block{Block: c.Block, Hash: hash, Batches: c.Batches}, Parent: parent}
	d.Record = &history.Block{
		Chain: c.Chain, Number: c.Number, Hash: hash, Parent: parent, Timestamp: c.Timestamp,
		Logs: receipts.tags, Consumed: receipts.consumed,
	}
	return d, encoding.Wait()
}

func newHeader(parent common.Hash, c *Contents, transactions types.Transactions, receipts *receipts) *types.Header {
	return &types.Header{
		ParentHash:       parent,
		UncleHash:        types.EmptyUncleHash,
		Root:             types.EmptyRootHash,
		TxHash:           types.DeriveSha(transactions, trie.NewStackTrie(nil)),
		ReceiptHash:      types.DeriveSha(receipts, trie.NewStackTrie(nil)),
		Bloom:            receipts.bloom(),
		Difficulty:       new(big.Int),
		Number:           new(big.Int).SetUint64(c.Number),
		GasLimit:         gasLimit,
		GasUsed:          c.gasBefore(len(transactions)),
		Time:             c.Timestamp,
		Extra:            c.seed(), // Even an empty block differs from the one that it replaces.
		BaseFee:          big.NewInt(params.GWei),
		WithdrawalsHash:  &types.EmptyWithdrawalsHash,
		BlobGasUsed:      new(uint64),
		ExcessBlobGas:    new(uint64),
		ParentBeaconRoot: new(common.Hash),
	}
}

func (c *Contents) seed() []byte { return binary.BigEndian.AppendUint64(nil, c.Layers[0].Seed) }

// bundler is the contract that every transaction calls.
var bundler = common.HexToAddress("0x00000000000000000000000000000000b0d1e000")

func (n *Node) signer() types.Signer {
	return types.LatestSignerForChainID(new(big.Int).SetBytes(n.pace.ID[:]))
}

// transactions signs a block's transactions. Signing is deterministic, so they need not be stored.
func (n *Node) transactions(c *Contents) (types.Transactions, error) {
	signer, transactions := n.signer(), make(types.Transactions, c.transactionCount())
	for i := range transactions {
		key, err := crypto.ToECDSA(crypto.Keccak256([]byte{byte(i)}))
		if err != nil {
			return nil, err
		}
		transactions[i], err = types.SignNewTx(key, signer, &types.DynamicFeeTx{
			ChainID: signer.ChainID(), Nonce: c.Number, To: &bundler, Data: c.seed(),
			Gas: c.gasBefore(i+1) - c.gasBefore(i), GasFeeCap: big.NewInt(params.GWei),
		})
		if err != nil {
			return nil, err
		}
	}
	return transactions, nil
}
