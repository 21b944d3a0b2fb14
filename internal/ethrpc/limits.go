package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/time/rate"

	"github.com/meridian-network/belay/internal/base/budget"
	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/base/machine"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

// Limits bound what nodes can cost a validator, and what its clients can cost the nodes.
// All of a validator's chains share one Limits.
type Limits struct {
	// SpoolDir is the folder for a reply that is too large for memory. The default is the system's temporary one.
	SpoolDir string
	// Machine connects to the nodes. The default is the one that each caller's context names.
	Machine machine.Machine
	// Link is what all replies share. The validator's other bulk is counted in it too.
	Link *intake.Link

	maxBlockLogs int64
	// replies is the memory for replies that are being read. Each node has an
	// account for each kind of call, so its receipts cannot crowd out its heads.
	replies                      *budget.Budget
	clientReads, clientReadBytes int
	// flows counts the large replies that are arriving, and so share the validator's link.
	flows atomic.Int64
	// besideAgents counts the blocks that the nodes are asked for while their agents may yet serve them.
	besideAgents atomic.Int64
	// latePolls pays for the second requests of polls, and lateReads for those of other small calls. Clients cause some
	// of those, and must not be able to spend what polls need. Nor must nodes that hang, for whose polls silentPolls pays.
	latePolls, lateReads, silentPolls repeats

	spare spareConnections
	// chains counts those that are being read.
	chains atomic.Int64
	// spooledBytes is what all spools together take of the disk.
	spooledBytes atomic.Int64
	freeDisk     func(beside *os.File) (uint64, error)
	// lists and receipts remember what clients have lately asked about transactions.
	lists    *hashLists
	receipts *lru.Cache[receiptKey, Receipt]
}

// blockKey names a block in the caches that all chains share. A hash alone
// will not do, as a node can serve another chain's block as its own, or deny it.
type blockKey struct {
	chain message.ChainID
	hash  common.Hash
}

func (c *Chain) keyOf(block common.Hash) blockKey { return blockKey{c.Nodes().Config.ID, block} }

// NewLimits returns the limits that a configuration asks for.
func NewLimits(t config.Tuning, replyBytes int64) *Limits {
	return &Limits{
		Link:            new(intake.Link),
		lists:           newHashLists(),
		receipts:        lru.NewCache[receiptKey, Receipt](cachedReceipts),
		freeDisk:        freeBytesBeside,
		maxBlockLogs:    cmp.Or(t.MaxBlockLogs, 1_000_000),
		replies:         budget.New(replyBytes),
		clientReads:     int(cmp.Or(t.ClientReadsPerSecond, 20)),
		clientReadBytes: int(cmp.Or(t.ClientReadMBPerSecond, 8) << 20),
	}
}

// HeldBytes returns the memory that nodes' replies hold now.
func (l *Limits) HeldBytes() int64 { return l.replies.HeldBytes() }

// ErrRationed is wrapped when a read for a client is not sent, because the node has had its ration of those.
var ErrRationed = errors.New("it has been asked enough on behalf of clients")

type forClientKey struct{}

// ForClient marks the reads made with a context as caused by a client, and so by anyone.
// Each node gets only a set rate of those. Other reads are neither counted nor held up.
func ForClient(ctx context.Context) context.Context {
	return context.WithValue(ctx, forClientKey{}, anyone)
}

// ForKeys is [ForClient] for the checks that come with a key. They share a second ration, which strangers cannot spend.
func ForKeys(ctx context.Context) context.Context {
	return context.WithValue(ctx, forClientKey{}, withKeys)
}

// IsForClient reports whether the reads made with a context are rationed.
func IsForClient(ctx context.Context) bool { return ctx.Value(forClientKey{}) != nil }

// clients are those who share a ration.
type clients int

const (
	anyone clients = iota
	withKeys
)

// rations are a node's, by their clients.
type rations [2]*ration

// ration is what one node may still be asked on behalf of clients. The size of a reply is
// not known beforehand, so bytes are paid for afterwards, and nothing is sent while any are owed.
type ration struct{ reads, bytes *rate.Limiter }

func (l *Limits) newRation() *ration {
	perSecond := func(n int) *rate.Limiter { return rate.NewLimiter(rate.Limit(n), n) }
	return &ration{perSecond(l.clientReads), perSecond(l.clientReadBytes)}
}

// admit is called before a node is sent the requests of one read, which are at most three.
func (r *ration) admit() error {
	if r.bytes.Tokens() <= 0 || !r.reads.Allow() {
		rationedTotal.Inc()
		return ErrRationed
	}
	return nil
}

// AdmitPoll takes a poll of the head from the ration for clients with no key, and reports whether there was one.
// Polls leave half of the ration's burst to other reads, which have no regular poll to fall back on.
func (n *Node) AdmitPoll() bool {
	r := n.heads.rations[anyone]
	halfSpent := func(l *rate.Limiter) bool { return l.Tokens() <= float64(l.Burst())/2 }
	if halfSpent(r.bytes) || halfSpent(r.reads) || !r.reads.Allow() {
		return false
	}
	return r.payBytes(n.HeadBytes()) == nil
}

// payRequest counts a request beyond a read's first.
func (r *ration) payRequest() { r.reads.Reserve() }

func (r *ration) payBytes(n int) error {
	for now := time.Now(); n > 0; n -= r.bytes.Burst() {
		r.bytes.ReserveN(now, min(n, r.bytes.Burst()))
	}
	return nil
}

// metered is a reader that says how much it reads, and fails if that is refused.
type metered struct {
	io.Reader
	pay func(bytes int) error
}

func (m metered) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p)
	if refused := m.pay(n); refused != nil {
		return 0, refused // The JSON decoder ignores an error that comes with bytes.
	}
	return n, err
}

// freeBytes of each reply need no loan. Callers bound their number of reads, and
// nearly every reply but receipts is smaller, so no want of memory can hide a head.
const freeBytes = 64 << 10

// holding keeps a loan as large as what its holder needs, less what is free.
type holding struct {
	loan      *budget.Loan
	paidBytes int64
}

func (h *holding) resize(bytes int64) error {
	owed := max(0, bytes-freeBytes)
	if owed == h.paidBytes {
		return nil
	}
	if h.loan == nil {
		return budget.ErrSpent
	}
	if err := h.loan.Grow(owed - h.paidBytes); err != nil {
		return err
	}
	h.paidBytes = owed
	return nil
}
