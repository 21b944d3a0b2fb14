package chain

import (
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/traffic"
)

// The blocks below the anchor may be millions, so they have no bodies and are not in the journal. Their
// contents follow from the plan, and one file has the rest of each header, which is costly to work out:
//
//	| hash 32 | transactions' root 32 | receipts' root 32 | bloom 256 |   for each block, from genesis
const (
	historyFile   = "history"
	historicBytes = 3*common.HashLength + types.BloomByteLength
	// historyLot is how many blocks are built side by side, before they are linked in order.
	historyLot = 512
	// historicBundle is the logs in one of their transactions. It is large, as each transaction costs as much as a log does.
	historicBundle = 1024
)

// MakeHistory makes the blocks below a chain's anchor on all cores, unless the node has them, and
// returns the hash of the highest. It writes each to record, which may be nil.
func (n *Node) MakeHistory(ctx context.Context, record *history.Writer) (common.Hash, error) {
	if n.pace.Anchor == 0 {
		return common.Hash{}, nil
	}
	if n.history == nil {
		path := filepath.Join(n.disk.dir, historyFile)
		if err := n.writeHistory(ctx, path+".new", record); err != nil {
			return common.Hash{}, err
		}
		if err := errors.Join(os.Rename(path+".new", path), n.loadHistory(n.disk.dir)); err != nil {
			return common.Hash{}, err
		}
	}
	return n.At(n.pace.Anchor - 1).Hash, nil
}

func (n *Node) writeHistory(ctx context.Context, path string, record *history.Writer) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	out, parent := bufio.NewWriter(file), common.Hash{}
	for first := uint64(0); first < n.pace.Anchor; first += historyLot {
		drafts := make([]*Draft, min(historyLot, n.pace.Anchor-first))
		var building errgroup.Group
		building.SetLimit(runtime.GOMAXPROCS(0))
		for i := range drafts {
			building.Go(func() (err error) {
				drafts[i], err = n.draft(ctx, n.historic(first+uint64(i)))
				return err
			})
		}
		if err := building.Wait(); err != nil {
			return err
		}
		for _, d := range drafts {
			d.link(parent)
			record.Write(d.Record)
			h := d.body.Header
			for _, field := range [][]byte{d.Block.Hash[:], h.TxHash[:], h.ReceiptHash[:], h.Bloom[:]} {
				_, _ = out.Write(field) // Flush reports any error.
			}
			parent = d.Block.Hash
		}
	}
	return out.Flush()
}

// historic returns the contents of a block below the anchor. The genesis block has no logs.
func (n *Node) historic(number uint64) Contents {
	if number == 0 {
		return Contents{Block: traffic.Block{Chain: n.pace.Index, Timestamp: n.pace.Timestamp(0), Layers: make([]traffic.Layer, 1)}}
	}
	return Contents{Block: n.plan.Historic(n.pace.Index, number), LogsPerTransaction: historicBundle}
}

// loadHistory takes in the blocks below the anchor, if they have been made. It comes before any other block.
func (n *Node) loadHistory(dir string) error {
	file, err := os.Open(filepath.Join(dir, historyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	n.history, n.historicBlocks = file, make(map[common.Hash]*Block, n.pace.Anchor)
	var stored [historicBytes]byte
	in, parent := bufio.NewReaderSize(file, 1<<20), common.Hash{}
	for number := range n.pace.Anchor {
		if _, err := io.ReadFull(in, stored[:]); err != nil {
			return err
		}
		c := n.historic(number)
		b := c.block()
		b.Hash, b.Parent = common.Hash(stored[:]), parent
		n.historicBlocks[b.Hash] = b
		n.canonical, n.attempts, parent = append(n.canonical, b), append(n.attempts, 1), b.Hash
	}
	return nil
}

func (n *Node) historicBody(b *Block) (*body, error) {
	var stored [historicBytes]byte
	if _, err := n.history.ReadAt(stored[:], int64(b.Number)*historicBytes); err != nil {
		return nil, err
	}
	c := n.historic(b.Number)
	header := newHeader(&c, types.Bloom(stored[3*common.HashLength:]))
	header.ParentHash, header.TxHash, header.ReceiptHash = b.Parent, common.Hash(stored[common.HashLength:]), common.Hash(stored[2*common.HashLength:])
	return &body{Header: header, Contents: c}, nil
}
