package ethrpc

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// nodes takes the place of JSON-RPC, and of checking each reply against its hash. A false one is an ErrBadReply.
type nodes interface {
	AskHeader(ctx context.Context, url, key string, again time.Duration) (Header, error)
	AskReceipts(ctx context.Context, url string, block common.Hash, arrived func(bytes int)) (*Logs, []Batch, error)
	AskSyncStatus(ctx context.Context, url string, again time.Duration) (SafeHead, error)
	AskRollupConfig(ctx context.Context, url string, again time.Duration) (RollupConfig, error)
	AskSuperRoot(ctx context.Context, url string, timestamp uint64, again time.Duration) (Derivation, error)
	RawHeader(common.Hash) []byte
	TakeoversIn(block common.Hash) [][]byte
	Subscribe(url string, pushed func())
}

// header, like the real call, races a request that gets no reply by another, on a new connection.
func (n *Node) header(ctx context.Context, key string) (Header, error) {
	header, err := sched.Host[nodes]().AskHeader(ctx, n.heads.url, key, max(patience, redialInterval))
	if err == nil && n.chain.rawHeaders.byBlock[header.Block()] == nil {
		n.chain.rawHeaders.Add(sched.Host[nodes]().RawHeader(header.Hash))
	}
	return header, err
}

func (n *Node) SafeHead(ctx context.Context) (SafeHead, error) {
	return sched.Host[nodes]().AskSyncStatus(ctx, n.heads.url, max(patience, redialInterval))
}

func (n *Node) RollupConfig(ctx context.Context) (RollupConfig, error) {
	return sched.Host[nodes]().AskRollupConfig(ctx, n.heads.url, max(patience, redialInterval))
}

func (n *Node) DerivedAt(ctx context.Context, timestamp uint64) (Derivation, error) {
	return sched.Host[nodes]().AskSuperRoot(ctx, n.heads.url, timestamp, max(patience, redialInterval))
}

func (n *Node) headerAt(ctx context.Context, number uint64) (Header, error) {
	return n.header(ctx, hexutil.EncodeUint64(number))
}

func (n *Node) Head(ctx context.Context) (Header, error) {
	header, err := n.header(ctx, "latest")
	if last := n.lastHead.Load(); err == nil && (last == nil || last.header != header) {
		n.lastHead.Store(&decodedHead{header: header})
		n.chain.headers.Add(header.Hash, header)
		if tell := n.chain.onHead.Load(); tell != nil {
			(*tell)(header)
		}
	}
	return header, err
}

func (n *Node) Poll(ctx context.Context, timeout time.Duration) (Header, error) {
	ctx, cancel := sched.WithTimeout(ctx, timeout)
	defer cancel()
	return n.Head(ctx)
}

func (n *Node) Probe(ctx context.Context, patience time.Duration) error {
	_, err := n.Poll(ctx, patience)
	return err
}

func (n *Node) Prompts(context.Context) <-chan struct{} {
	prompts := latest.NewPrompt()
	sched.Host[nodes]().Subscribe(n.heads.url, prompts.Send)
	return prompts
}

func (n *Node) guessBelow(context.Context, uint64, int) []Header { return nil }

func (c *Chain) FinalHeader(ctx context.Context, number uint64, final api.Block) (Header, error) {
	header, err := c.Header(ctx, final.Hash)
	for err == nil && header.Number > number {
		header, err = c.Header(ctx, header.Parent)
	}
	return header, err
}

type simulatedReceipts struct {
	logs    *Logs
	batches []Batch
}

func (c *Chain) simulatedReceipts(ctx context.Context, header Header) (_ simulatedReceipts, err error) {
	ctx, end := WithTimeFor(ctx, receiptsTimeout)
	defer end(&err)
	transfer := c.limits.Link.Begin()
	return transferFromAny(ctx, c, transfer, header.Number, minReceiptsPatience, func(ctx context.Context, n *Node, wait func(time.Duration)) (r simulatedReceipts, err error) {
		// As in a flow, bytes put off asking the next node, but not for ever.
		reply, asked := transfer.On(ctx, nil), sched.Now()
		arrived := func(bytes int) {
			reply.Count(bytes)
			wait(min(minReceiptsPatience, maxReadAlone-sched.Since(asked)))
		}
		if r.logs, r.batches, err = sched.Host[nodes]().AskReceipts(ctx, n.heads.url, header.Hash, arrived); errors.Is(err, ErrBadReply) {
			err = errFalse
		}
		return r, err
	})
}

func (c *Chain) Logs(ctx context.Context, header Header) (*Logs, error) {
	r, err := c.simulatedReceipts(ctx, header)
	return r.logs, err
}

// simulatedCopy takes the place of a block's bytes.
type simulatedCopy struct {
	Header Header
	Logs   *Logs
}

func (c *Chain) Copy(ctx context.Context, hash common.Hash, open func() io.Writer) error {
	header, err := fromAny(ctx, c, 0, c.headerTime.patience(minHeaderPatience), func(ctx context.Context, n *Node, _ func(time.Duration)) (Header, error) {
		return n.header(ctx, hash.Hex())
	})
	if err != nil {
		return err
	}
	logs, err := c.Logs(ctx, header)
	if err != nil {
		return err
	}
	return rlp.Encode(open(), &simulatedCopy{header, logs})
}

func (c *Chain) ReadCopy(from io.Reader) (Header, *Logs, error) {
	var copied simulatedCopy
	err := rlp.Decode(from, &copied)
	return copied.Header, copied.Logs, err
}

func (c *Chain) BatchesAndLogs(ctx context.Context, header Header, _ common.Address, wanted func(message.ChainID) int, search *LogSearch) ([]Batch, [][]byte, error) {
	r, err := c.simulatedReceipts(ctx, header)
	all := &batchesPart{wanted: wanted, counted: map[message.ChainID]int{}, kept: map[message.ChainID]int{}}
	for _, batch := range r.batches {
		batch.Hashes = batch.Hashes[:min(len(batch.Hashes), all.room(batch.ChainID))]
		all.keep(batch)
	}
	var logs [][]byte
	for _, data := range sched.Host[nodes]().TakeoversIn(header.Hash) {
		if search != nil && search.Accepts(data) {
			logs = append(logs, data)
		}
	}
	return all.batches, logs, err
}

func (d dialer) dial(context.Context) (*conn, error) {
	panic("a request to a node has no stand-in")
}

var cachedHeaders int

func init() {
	sched.Horizon(&cachedHeaders, originalcachedHeaders, 8)
}
